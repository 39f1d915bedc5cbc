# A planned move gave large batches an unknown outcome

**Found by** two independent model testers. Two threads called `put_many` with 50,000 keys of one slot, and 7 to 10 calls failed in 25 moves.

**Cause.** A copy carried the newest 4,096 request IDs. When the client gets the new map, it retries the items that still wait at the old leader.
All items of a frame have one timestamp, so the new leader could not tell them from the omitted requests.

**Fix.** A copy carries as many IDs as fit the link's window, up to 65,536. That alone is not enough for two such calls. If it still omits some, the leader
postpones the transfer of that slot until they are 4 s old, as after a restart. The successor could report that itself with its cache state, but that
reply is cached for 500 ms and covers a whole core.

**Cost.** The end of a copy has up to 1 MiB instead of 64 KiB, and the move of a slot with over 15,000 writes per second takes up to 4 s longer.

**Tests.** `CatchUpTest.CopyHasTheRequestIdsOfTenThousandWrites` and `SuccessionTest.CopiedNodeLeadsOnlyOnceNoRetryNeedsTheIdsThatItLacks`.
