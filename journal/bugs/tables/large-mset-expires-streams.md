# One large MSET ended the change streams of its slot

**Found by** an independent model tester with a recorded history.

**How it showed.** After an `MSET` of 1.6 MB and more writes than the retained log holds, reading a table's changes raised `CursorExpiredError`, although every voter had them.

**Cause.** An entry above the size of a group commit is written in fragments, which the sequential reader skipped. A stream needs every sequence of its slot, also those of other keys.

**Fix.** The read that finds an entry's first fragment continues until it has the last, and returns the cursor of its first extent, so cursors need no state. It gives the entry up unless each batch names the end of the previous one.
Otherwise a corrupt batch or a cleaned segment could silently remove mutations from its middle.
The first version failed the storage model: a slot can be replaced by a copy between the extents. The entries are now checked again at the end.

**Cost.** The later fragments are read twice, and such a read holds the entry in memory twice.

**Tests.** `LogReaderTest.JoinsTheFragmentsOfLargeEntries` and `OmitsAnEntryWithACorruptFragment`.
