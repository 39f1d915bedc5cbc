# A reload of a deeply dotted TOML key crashed the node

**Found by** an independent model tester of the input guards.

**How it showed.** SIGHUP with a key of 60,000 parts in the credentials file ended every node that had the file.

**Cause.** toml++ limits nested values to 256, but not the parts of a key, and visits the resulting tables recursively.

**Fix.** `ParseToml()` refuses a header, or a key with its value, that has over 256 dots outside of strings and comments. The configuration, the credentials and the load generator's workloads use it.
A limit for each line would not do: arrays span lines, and can nest 128 inline tables with a dotted key each.

**Tests.** `test_reload_of_a_deeply_dotted_key_fails`, `NestedTextTest` and the fuzzer `nested_text`, which checks the depth of what is accepted. Its inputs are too short to overflow a stack.
