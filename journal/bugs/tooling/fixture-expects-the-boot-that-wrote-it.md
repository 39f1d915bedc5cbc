# The fixture of 0.4.0 passed only in the boot that wrote it

**Found by** a model developer of imports, in a run of the compatibility tests.

**How it showed.** `test_released_cluster_opens_and_accepts_writes[0.4.0]` always failed on another machine: each `PEXPIRETIME` was later by the age of the fixture.

**Cause.** The test was wrong. That archive is the first with slot clocks, and a start in another boot is a reboot of all replicas, whose downtime [does not count](../clocks/limits-of-clocks.md).

**Fix.** For such an archive, an expiry time may be later by whole seconds, up to the archive's age. That of a rewritten key may differ by one second, since the slot's lag is rounded to those. It stays exact for the older archives and for all dumps.
