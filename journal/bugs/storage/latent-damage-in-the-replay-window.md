# Damage that no scrub looked at discarded the partition at the next restart

**Found by** an independent model tester of the storage engine. One flipped bit per node, each repaired before the next, and then a clean
restart left 0 keys on release 0.2.0.

**Cause.** Recovery needs every byte of the replay window, and gives up the partition otherwise. A repair replaced the record in the
index and left its batch in the window. An earlier change already moved the window past a corrupt *live* record, and the tester's
script passed. The rest of the kind remained: the scrubber never read dead records, frame headers, marks or manifests, and catch-up
told nobody about a frame that it could not parse. On an idle cluster such faults accumulate for ever, until a restart meets two.
On a full disk the window did not move at all, because ending a segment early needed a segment of headroom.

**Fix.** The scrubber runs recovery's own scanner over each segment of the window, and rewrites the manifests once per pass. Every
reader reports any bytes that fail, live or not, and the window then moves past them. For that it may borrow the space of deletes.

**Rejected on paper.** Retiring the whole window at each pass needs no reads, but makes an idle log consume a segment per pass.

**Cost.** Per pass and partition: one read of the window, a buffer of 1 MiB meanwhile, and two manifest writes.

**Tests.** `DamageTest.NoSectorThatWasCorruptDuringAScrubDiscardsThePartition` and `RecoverySkipsAFrameThatCatchUpHasFoundCorrupt`.
