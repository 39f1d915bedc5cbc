# An outage of etcd stops the slots that are reconfiguring

**Found by** three independent model testers. If etcd stops between the publication of a pending configuration and its activation, up to a few
thousand healthy slots refuse puts until it returns, and in a leader transfer also gets. **Not fixed.** The options below were only reasoned
through; none was built.

**Cause.** The voters leave the old epoch when they see the pending one, and the new leader commits only after a second commit in etcd.

| Option | Assessment |
|---|---|
| Return to the old epoch after a timeout | Unsafe. The activation may have been committed without its reply. |
| Smaller batches | Fewer slots stop, for just as long, and every rejoin is slower. |
| A leader that succeeds itself commits early, with a follower that both configurations name | Looks safe: a seal of either configuration asks one of the two. It covers promotions, but the followers' leaderless reads and commits assume that a pending epoch commits nothing. |
| A successor commits early on all old voters | The next seal finds its writes. But a seal that the old leader answers waits for no lease, so the successor could not read under one. |

The third option is the next to try. It changes the rule "nothing is committed in a pending epoch", so it needs a planted bug for the
simulator and an independent review.

**Test.** `test_slot_serves_if_etcd_stops_during_its_move`, expected to fail.
