# `list_tables()` returned two live tables of one name

**Found by** an independent model tester of the table catalog.

**Symptom.** Among 3,000 tables, one was dropped and created again during a listing, which then had both.

**Cause.** Each page of 512 tables was a query of its own. The client restarted only after a publication, and without a deadline.

**Fix.** Each node keeps the earlier contents of the last 2,048 changed records in memory, and answers a later page as of the first page's version. Without that history, the client restarts until its timeout.

Restarting after every change would starve a listing of 30,000 tables, which takes 200 ms, beside a few imports per second. Recovering the earlier state from the records alone fails for a table that was forgotten or whose import has finished.

**Cost.** Up to about 0.7 MiB of memory per node.

**Test.** `TableCatalogTest.ListingIsOneStateOfTheCatalog` and `ListingRestartsWithoutTheHistoryUntilItsTimeout`.
