# The cleaner gave a corrupt record of an unfinished copy another record's expiry time

**Found by** an independent model tester of the storage engine, by reading. A simulated partition confirmed it.

**Cause.** The cleaner moves a corrupt record as zeros, and takes its expiry time from the index. It always asked the slot's live table,
also for a record of the staging table. After the installation and a restart, the key had the time of its former value, or none. A leader
would have deleted it at that time on every replica, unless the record had been repaired first.

**Fix.** It asks the table of the record's generation. There is no cost.

**Test.** `DamageTest.CorruptRecordOfACopyKeepsItsExpiryTime`.
