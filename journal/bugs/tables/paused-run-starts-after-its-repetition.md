# A run that was paused before its first checkpoint wrote everything again

**Found by** an independent model tester of the bulk commands.

**Symptom.** An `import` or `restore --merge` was paused while it synced or checked its input. Its repetition finished, and a client changed some keys. The first run then continued, reverted them, and exited 0.

**Cause.** A run claimed its checkpoint only after that long phase, and a finished run leaves none.

**Fix.** A run writes a `RunMarker` as its first request, and deletes it by compare-and-set after its first save, before any item. If a later run has begun meanwhile, it stops.
A pause before that first request still equals a later start.

A run that is paused after its last save can still publish its tables while a later run writes them again. They then have all of the first run's rows. The checkpoint
and the catalog are in different slots, so no check can exclude that.

**Rejected.** Claiming the checkpoint first: a restore of a damaged file would stop one that is writing.

**Cost.** Three requests per command. A restore that is then refused still stops another one that is checking its file.

**Test.** `test_run_that_is_superseded_before_its_first_save_stops` in `tests/integration/test_bulk_ownership.py`.

**Since 0.4.0,** [writer tokens](../../decisions/tables/writer-tokens.md) replace this fix.
