# `put` stored a truncated value after a read error

**Found by** an independent model tester of the data tools.

**Symptom.** After `ECONNRESET`, `EAGAIN` or `EISDIR` on standard input, the key had a prefix of the value, and the exit code was 0.
`put KEY ++` stored standard input instead of `++`.

**Cause.** `std::cin` reports a failed read as the end of the file. CLI11 takes `++` for the end of a subcommand.

**Fix.** `ReadFile` uses `read`, waits on `EAGAIN`, and throws on any other error. A bare `++` is refused unless it follows `--`.

**Cost.** None.

**Tests.** `test_put_*` in `tests/integration/test_bulk_files.py`.
