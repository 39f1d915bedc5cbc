# Exactly-once retries

## Problem

A client that resends a put after a broken connection can restore an older value over a newer one.
The server must recognize the retry after failover and migration, in bounded memory, and must know
when it can no longer tell. The options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Highest sequence per client and slot | 400 trainers x 16,384 slots is 6.5 M entries on a 3-node cluster. Concurrent batches of one client are also reordered by redirects. |
| Hash table of all recent IDs | One more cache miss on every append, on all three replicas, for a case that occurs only around failures. It still cannot tell "never seen" from "evicted". |
| Expire IDs by server time | A paused machine or a clock step turns "evicted" into "never seen": a duplicate. |
| Linearize the retry just before a later write of the key | Needs a log position known to follow the first attempt, which the client does not have. |
| **A ring with a running maximum timestamp** | Chosen. |

## How it works

An ID is a nonce and the client's timestamp. Each core appends committed IDs to a ring of 24-byte
entries. An entry links to its slot's previous one and stores the highest timestamp up to that one.

A search walks back while that maximum is at least the sought timestamp. If it stops, the request is
absent. If it reaches an overwritten entry, the request may have been forgotten and is rejected. So
eviction does no work, and the timestamps only have to be compared, never to be right: skew costs a
longer walk or a rejection, not a duplicate.

A first draft updated a per-slot floor on each eviction, a random write per append. Storing the
predecessor's maximum in each entry removed it.

## The late first attempt

Checking only requests flagged as retries is wrong. The first attempt can sit in a socket buffer until
after its retry has committed and been overwritten. The leader keeps the highest timestamp of any retry
that it appended, starting from the slot's maximum at activation, and also searches for first attempts
at or below it. In steady state no first attempt is searched.

## Window

The ring takes 2.5% of memory: about 0.5 M requests on a 512 MiB node, or 5 s at 100,000 appends per
second. A copy carries a slot's newest 4,096 IDs. Beyond either, a retry ends as an unknown outcome.

## Clocks that disagree

Skew was supposed to cost only a rejection, but the rejection of a retry is an unknown outcome. Three of 210,000
simulator seeds had one after a single crash, each with a node whose clock had been set back by 30 to 50 s. The
slot remembered later timestamps than the client was using, so the search ran into overwritten entries.

A leader now rejects a first attempt that is over a second behind the slot's maximum at activation, and the
client corrects its clock while that is still harmless. Comparing with the current maximum was rejected: a client
whose requests queue for over a second would never succeed. A client also keeps its clock from going back when it
reconnects.

One of 600,000 later seeds still failed: a leader whose clock was 16 s ahead handed a slot over twice in 80 ms, and a
write was rerouted before its first attempt had been rejected. So a client now stamps the requests to all nodes by the
fastest clock that it has seen, unless that is over 30 minutes ahead of the node's own.

## Without a verified wall clock

Wall clocks only decide which timestamps a leader rejects, so removing `ClusterClock` did not affect safety. Two rejections were needless.

After a clock had been far ahead, the upper bound was the highest stored timestamp plus 5 s, and stood still on an idle core. It now
advances with the monotonic clock from the last accepted write.

A client whose clock has stopped for under 30 s still gets an unknown outcome from a node that remembers fewer seconds of writes. To
reject its first attempts, the leader would have to tell it from a slow link, and from an ID that `CreateWriteId()` made seconds before
its use. Both send the same timestamp, and neither could correct it, so this stays.
