# One HTTP request crashed a node

**Found by** an independent model tester of the input guards.

**Symptom.** `GET /health` with a `Range` header of 8,000 digits ended the node with SIGSEGV if its stack limit was `unlimited`,
where glibc gives threads 2 MiB. With 8 MiB stacks it cost 19 MiB of memory instead. It needed no password.

**Cause.** cpp-httplib matches `Range` with a recursive `std::regex`. The server cleared the ranges, but in a callback that runs
after that match.

**Fix.** The library gets only the request line. The handlers use no header, so this removes its header parsers as a whole
instead of one of them.

**Cost.** None.

**Test.** `test_long_range_header_does_not_overflow_the_stack` in `tests/integration/test_unauthenticated_input.py`.
