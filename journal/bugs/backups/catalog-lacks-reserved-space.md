# The catalog's file had no reserved space after a copy or an upgrade

**Found by** independent model testers of storage and of upgrades.

**Symptoms.** After `cp` of the data directories, a full file system failed every `drop_table`. An upgrade from 0.3.0 with 1 MiB free left every table unavailable.

**Cause.** Only a new snapshot reserved space. `cp` turns unwritten extents into holes. In an upgrade, the first snapshot needs every slot, and by then the partitions had grown into all free space.

**Fix.** Each start reserves both regions, also before the first table. The conversion of a directory of 0.2.0 or 0.3.0 writes 266 KiB of zeros to the file before the partitions open.

**A regression of the first fix.** It reserved the space at once, also after 0.1.0, and so took the last blocks from the new `slot_maps`. No slot served, which
`test_upgrade_from_the_first_release_needs_only_a_few_blocks` showed. A start now reserves it once it has a slot map, and the conversion from 0.1.0 reserves nothing.

**Remainder.** That conversion cannot know the count of tables, which are still in keys. Its reserve holds a catalog of 128 KiB, about 900 tables with the longest names. A larger one still competes with the partitions.

**Cost.** 266 KiB on a node without tables.

**Tests.** `test_start_reserves_the_space_that_a_copy_of_the_catalog_lacks`, `StoresTheFirstTableOnAFullFileSystem` and `ReservesSpaceForTheCatalogUnlessTheMapFileIsNew`.
