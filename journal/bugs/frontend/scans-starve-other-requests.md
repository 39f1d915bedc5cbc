# Many scanning connections starved other clients

**Found by** an independent model tester who retried earlier bugs on new paths.

**Symptom.** Beside 400 connections that pipelined `SCAN`, a `GET` of 16 kB, `DBSIZE` and `SCAN` got no reply within 20 s.

**Cause.** Each query reserved 64 KiB at high priority, so about 200 used up the budget. At that priority a request ignored the waiters, so
a connection that had just released memory took it again.

**Fix.** A query reserves 4 KiB, or 1.5 times its connection's recent pages. No request above the guaranteed size overtakes a waiter of high
priority.

**Cost.** The first large page of a connection is built twice.

**Test.** `test_scans_of_many_connections_do_not_starve_other_commands`.
