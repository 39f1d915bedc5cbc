# Puts of catalog keys used up the space for deletes

**Found by** an independent model tester of the fix that lets a table be dropped on a full disk. About 585 puts of 16 KiB to catalog
keys filled a 64 MiB partition to 121%. Deletes then got `TRYAGAIN`, and most slots stayed unavailable after a restart.

**Cause.** Every put of a catalog shard was admitted like a delete. The catalog's size is bounded, but by 16 MiB, and the reserve has 4.

**Fix.** Only a put that enlarges an existing record by at most 8 bytes is admitted like a delete, since a drop turns `live` into
`dropped`. Once only a quarter of the reserve can be freed, it may not enlarge it at all.

**Cost.** A table cannot be created on a full disk, as before that fix.

**Test.** `PartitionTest.FullDiskAdmitsAnUpdateOfTheTableCatalogThatBarelyGrows`.

**Replaced.** The [catalog has left the keys](../../decisions/tables/node-catalog.md), and a full disk refuses these puts like any other
(`PartitionTest.FullDiskRefusesPutsOfFormerCatalogKeys`).
