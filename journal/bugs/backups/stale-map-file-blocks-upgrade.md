# No node started after an upgrade from 0.1.0, if a later release had been tried before

**Found by** an independent model tester of upgrades.

**Symptom.** Each node said that its partition file and its slot map "come from different data directories or times".

**Cause.** 0.1.0 updates only `slot_map`, and leaves a later release's `slot_maps` behind. The conversion preferred the latter whenever it had a map, and the logs had later epochs than that.

**Fix.** It uses the map with the higher version. A directory that 0.4.0 has refused for this reason opens too, because its conversion is unfinished and is repeated.

**Test.** `UsesTheLaterOfTwoMapFiles` in `tests/unit/server/directory_migration_test.cc`.
