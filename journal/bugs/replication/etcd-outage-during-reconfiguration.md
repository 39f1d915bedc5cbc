# An outage of etcd stopped the slots that were reconfiguring

**Found by** three independent model testers. If etcd stopped between the publication of a pending configuration and its activation, up to a few
thousand healthy slots refused puts until it returned, and in a leader transfer also gets.

**Cause.** The voters leave the old epoch when they see the pending one, and the new leader committed only after a second commit in etcd.

## Options

| Option | Assessment |
|---|---|
| Return to the old epoch after a timeout | Unsafe. The activation may have been committed without its reply. |
| Smaller batches | Fewer slots stop, for just as long, and every rejoin is slower. |
| Only a leader that succeeds itself commits early | Safe, but leaves out every transfer. |
| A successor commits early on all old voters | The next seal finds its writes. But a seal that the old leader answers waits for no lease, so the successor could not read. |
| Record the activation on the old voters, and let a later seal follow the chain | The record would have to be durable and name the new voters, which the map may have dropped. |
| The old leader abdicates, and counts in no later seal | A joining leader could then use the ordinary quorum. But the loss of one follower would need `force-recover`, and a duplicate process could support a stale read after a cold start. |
| A joint quorum, after a timeout and a promise | Chosen. A timely activation runs no new code. |

## The rule

Let A be the active configuration and P the pending one. P's leader S has sealed A, and its first entry is durable on all of P. After 0.5 s
without an activation, S serves if each commit and each lease involves (1) S and a follower of P, and (2) two voters of A.
Unless S leads A too, A's leader L and the followers that A and P share must first *promise*, which they do only in P's epoch.

S does not know whether P has been activated, so the next leader T seals either P or A.

| T's seal | Why it fences S, finds its commits and outlasts its lease |
|---|---|
| Of P | (1) is the ordinary rule. |
| Of A, by all voters but one | That set meets the two voters of (2). One of them has left P's epoch, holds each commit in the highest log, and is S itself or reports its support for S. |
| Of A, by L alone | If L is S, it has stopped and has the whole log. Otherwise L has promised, says so in its answer, and counts only as a follower. Had L answered T first, it would not have promised. |
| Of A, in a cold start | All nodes of A answer. By (2), a commit survives one lost disk. A restarted node reports a full lease. The promise need not be durable, since a restarted L never completes a seal alone. |

A joining leader is not in A, so (2) takes both followers, also for a lease and for a confirmation. With either one, the seal of L and the other
would miss its support. That is the route `kJointReadWrite`.

Three other mechanisms assumed that a pending epoch commits nothing:

| Mechanism | Why it holds |
|---|---|
| Leaderless reads and commits of A's followers | They need both logs to end in A's epoch, and a follower of the joint quorum holds P's first entry. A session that began earlier ends with the pending map, or, if S is in it, with L's promise. |
| Grants | A seal of A need not include a joining voter, so S gives none. |
| The takeover notice | It is final, because P's first entry is on two voters of A. |

A later promise may overwrite an earlier one: its leader has already waited for the earlier lease.

## What went wrong on the way

- A dump failed while gets and puts worked. A redirect to a pending leader carries the map version plus one, or the client ignores it. For a scan,
  the node computed that from slot 0 instead of the scanned slot. A handover had always been too short to show it. My first manual check passed
  because it happened to move slot 0.
- The first simulator fault, a move and an outage followed by random faults, caught the planted bugs once in 700 seeds or never. The controller
  already holds the request and activates P as soon as etcd returns, so no seal of A follows. The fault now prefers moves to the controller, and cuts
  the pending leader off. Two planted bugs then fail within 150 seeds and `seal_ignores_promise` within 600. `skip_provisional_lease_wait`
  and `joint_lease_from_one_follower` were not caught in the time that I gave them; their scripted tests catch them.
- One seed in 1,000 lost its availability: three quick moves had replaced two voters in one step, so no joint quorum existed. The controller now
  replaces one of three voters at a time.
- Routing tables at first named L until the activation. Another model tester showed that node-redis, which reloads the table and ignores a redirect's
  address, never reached S, and that every RESP scan failed. After 1 s without a new map, the frontend now routes as if P were active. That is only a hint:
  each request still passes the slot's own route.

## Cost and what remains

- Such a slot waits about 0.6 s. It then has no follower reads, and a joining leader commits at the pace of its slower follower.
- A move of two or three replicas of a slot takes one more reconfiguration.
- If P is abandoned after a promise, the seal needs two voters of A, and waits up to 750 ms.
- The table that names S has the version of the one that names L, so a native client [reloads it](../client/client-misses-provisional-leader.md).
- The slot still waits for etcd if L has failed too, if one of only two voters is being replaced, in a recovery, and beside a node of 0.2.0, which would ignore the promise in a seal reply.

**Tests.** `ProvisionalActivationTest`, `PlannedChangeTest`, `test_slot_serves_if_etcd_stops_during_its_move`, and the simulator with
`--fault etcd_outage_during_move`.

**Open, found by independent model testers.** The slot also stops until etcd returns if the successor dies, or the other follower does before the provisional activation.
