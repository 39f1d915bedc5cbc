# `read_parquet` imported pages with wrong checksums

**Found by** an independent model tester of connectors. One flipped bit stored a row under another ID.

**Cause.** pyarrow verifies page checksums only on request.

**Fix.** The reader requests it, which needs pyarrow 15 or later. Files without checksums still load.

**Test.** `test_parquet_page_with_a_wrong_checksum_is_refused`.
