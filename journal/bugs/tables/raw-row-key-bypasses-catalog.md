# A raw write of a row key bypassed the catalog

**Found by** a model's reading of the design, and shown by an independent model tester of the catalog.

**How it showed.** `SET` or `put()` of a row's documented key changed a replaced version, and left rows of a dropped one that nothing deletes.

**Cause.** The leader checked only items that are flagged as rows. That was deliberate, since one random 16-byte key in 2^23 has the form of a row key.

**Fix.** The form alone does not make a row: its table ID must be one of this cluster's. The leader checks an unflagged write if the ID has a record, or is among the 65,536 up to the highest forgotten one.
A random key meets that with a probability of 2^-49. Reads are not checked, and a dropped table's keys may be deleted, so rows that earlier releases have left can be removed. A restore's token exempts the keys of its dump that belong to no table.

A leader without the catalog cannot decide, and answers `kUnavailable` for any key of that form. That exposed the reverse confusion: the view of an empty catalog was never installed, because its stamp equalled the one for no catalog.

| Rejected | Why |
|---|---|
| Every ID from the first to the last | A restore of another cluster's table makes that span up to 2^39 IDs, which about 300 of 20 billion digests fall into. |
| The exact ranges of assigned IDs | The catalog does not have them, and cannot recover them for existing clusters. |

**The gaps between controllers** later shortened the guard. Each controller process skips 2^19 IDs on average, so even 2^22 IDs spanned only about eight of them, as an independent model tester noted. The catalog now also keeps the forgotten IDs as 1,024 ranges, which is about one per controller process (`TableIdRangesTest`).

**What remains.** An ID below those ranges, or one that an earlier release has forgotten over 2^22 IDs ago, belongs to ordinary keys again. Table handles are still refused.

**Cost.** One comparison of the key's size and first byte per mutation.

**Tests.** `test_raw_write_obeys_the_state_of_its_table` and `RawRowKeyTest`.
