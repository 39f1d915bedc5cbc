# A get with an unavailable slot discarded the results of healthy slots

**Found by** 20 repetitions of `test_table_opens_without_etcd_and_one_slot`, one of which failed. Under more load, 2 of 29 did.

**Symptom.** A get of 100 rows timed out with no row, although 52 were in healthy slots. The next call returned those, and so did requests sent directly to the nodes.

**Cause.** The client repeated results whose clock claim was unproven only once every item had a result. With an unavailable slot that never
happens, and the timeout revoked them all.

**Fix.** A call that is unfinished after 200 ms and has such results withdraws its claim, and asks again with confirmations. 171 of 171 runs then passed.
