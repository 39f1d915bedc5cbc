# A publication closed the connection of a `GETROWS`

**Found by** an independent model tester of the clients.

**Symptom.** A `SLOTKV GETROWS` of 200 rows of 4 KiB beside a publication got 127 rows, and then its connection closed.

**Cause.** The first stage of 128 rows shows which version the name means. With large rows, the reply began to stream within that stage, so
the command could not start again with the new version.

**Fix.** No row is sent before the version is pinned, and the first stage is limited to the rows that fit in 256 KiB, or less if memory is
short. A first stage of one row, as the tester suggested, would cost every command a round trip.

**Cost.** One more round trip for rows above 2 KiB.

**Test.** `GetRowsSendsNoRowBeforeItKnowsItsVersion`.
