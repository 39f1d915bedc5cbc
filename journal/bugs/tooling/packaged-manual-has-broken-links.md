# The packaged manual's links had no target

**Found by** an independent model tester of the operator's manual.

**Symptom.** In the Debian package, the upgrade section's link to the changelog, and the links to the README and the journal, led nowhere.

**Cause.** The package put the pages of `docs/` and the changelog into one directory, and omitted the rest.

**Fix.** It keeps the repository's layout under `share/doc/slotkv`, with the README and the journal. The pages therefore moved into `docs/`.

**Test.** `test_links_of_the_manual_have_targets`.
