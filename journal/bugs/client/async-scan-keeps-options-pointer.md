# An asynchronous scan read its options after the call had returned

**Found by** an independent model tester of the clients.

**How it showed.** A caller changed its `ScanOptions` after `ScanBatchAsync()`. On a new connection, the scan of `item:` returned keys of `user:`, with `kOk`. A longer prefix overran the output buffer.

**Cause.** The batch held a pointer to the options, and each attempt encodes them again. The header asked only that the items stay valid.

**Fix.** The completion owns a copy. The other asynchronous C++ calls were read for the same mistake: the row calls copy their requests, handles and options, and keep only the spans that their contracts name.

**Cost.** One allocation per asynchronous scan.

**Test.** `ClientTest.AsynchronousScanUsesItsOptionsAsTheyWerePassed`.
