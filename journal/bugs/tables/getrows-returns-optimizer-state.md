# GETROWS returned rows with their optimizer state

**Found by** two independent model testers, of RESP and of training.

**How it showed.** After a node had paused while other tables changed, a successful `SLOTKV GETROWS` had rows of twice their size.

**Cause.** A node that has missed a catalog batch has a view without tables until its snapshot arrives. `TableView::OmitOptimizerState()` returned the value of an unknown table unchanged.
`GETROWS` cut each row with the view of the moment when it arrived, and checked the table only before and after, by when the catalog was back.

**Fix.** That method is gone. A view gives a row's layout only for a table that it serves, or cuts the row and returns the table's status in one call. `GETROWS` keeps the layout from the view that resolved its table.

The other users of a view without a catalog were read. Gets, writes, tokens and names get `kUnavailable`, the authorizer retries, and drops pause.

**Cost.** None. A native get now needs one hash lookup instead of two.

**Test.** `MultiReadTest.GetRowsOmitsOptimizerStateOfRowsThatArriveWithoutTheCatalog`.
