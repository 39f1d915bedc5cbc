# The progress line overwrote a dump's header

**Found by** an independent model tester of the data tools.

**Symptom.** Started with descriptors 0 to 2 closed, `dump` exited 0, and the file began with "Wrote 50". Other combinations aborted.

**Cause.** The partial file became descriptor 2. The abort was `fmt::print` throwing inside the handler of `main`.

**Fix.** `main` opens `/dev/null` for each closed descriptor, write-only, so that `put` does not take a closed input for an empty value.
Progress and error messages cannot throw. A failure to flush standard output is now exit code 1.

**Cost.** None.

**Tests.** `test_closed_standard_descriptors_are_not_reused` and `test_full_standard_output_is_an_error` in `tests/integration/test_bulk_files.py`.
