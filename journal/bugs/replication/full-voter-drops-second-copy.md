# A full voter dropped its replica while another voter had an empty disk

Found by reading, by the model that wrote the rule for full nodes; the guarantees listed it as an exception. A pending voter
without room for a copy beside its outdated replica drops that replica as a last resort. It checked that no active voter was
down. A voter that has restarted with an empty disk is up, so the drop could leave every earlier write on the leader's disk alone.

## Fix

The voter asks each other active voter, and drops its contents only after each has confirmed, in the same epoch, a log that
reaches the active epoch or the voter's own last position. An empty voter confirms once it has caught up as a learner.

Two cheaper tests were rejected on paper. Requiring the voters' incarnations to be current rules out every cold start, which is
when the drop is needed. The leader could vouch for its followers, but it knows nothing about one that refuses a placement probe,
as full nodes do.

The cost is availability: the slot waits for that learner, and stays unavailable if a voter that is up cannot be reached.

Test: `FullVoterTest.KeepsItsContentsWhileAnotherVoterHasAnEmptyDisk`.
