# A dump shortened the largest expiry time

**Found by** an independent model tester of backups.

**Symptom.** After `SET key value PX 72057594037927935`, a dump and a restore, `PEXPIRETIME` was 57 years earlier, in two million.

**Cause.** The limit applied to the time to live, so the sum could exceed the latest time that a write may state, and the dump clamped it.

**Fix.** A node clamps the sum when it accepts the write, in both protocols. Refusing it would break a program that passes the documented maximum.
The dump still clamps a time that 0.2.0 has stored.

**Cost.** None.

**Test.** `test_largest_time_to_live_survives_a_restore` in `tests/integration/test_restored_tables.py`.
