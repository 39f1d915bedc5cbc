# A client with short, rare calls ignored the maps after a rollback

**Found by** an independent model tester of the fixes for recoveries.

**How it showed.** The cluster was put back to a cold copy, whose map versions were far below the client's. A client with a timeout of 2 s and a call every 7 s then timed out for good.

**Cause.** The client loads a table of any version once its own has misrouted items for 4 s. A gap of 4 s restarted that count.

**Fix.** Only a new table restarts it. An item without a known leader counts too.

**Cost.** Two unrelated faults under one table can make the client load an equal or older one. Nodes check every route, so that costs a redirect. The first call after a rollback can still time out.

**Test.** `CoreTest.RareShortCallsLoadAnOlderRoutingTableAfterARollback`.
