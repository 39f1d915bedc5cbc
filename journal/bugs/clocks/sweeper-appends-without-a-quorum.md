# The expiry sweeper appended to slots without a quorum

A lead of an independent model tester of replication, confirmed by reading and not shown on real processes. Uncommitted entries of
all slots of a partition share one memory limit. Clients' writes wait for a lease, so a slot without a quorum no longer fills it, but the
sweeper checked only the route. Its deletes could therefore block the writes of healthy slots with no client writing to the stuck one.

The sweeper now needs the lease too. It costs nothing, since those deletes could not commit.

Test: `ConditionalWriteTest.ExpiredKeyIsDeletedOnlyUnderALease`.
