# Expiry at a follower

The checker rejected an expiring key in two runs on separate machines, whose clocks differed by up to 60 ms. The simulator had never
seen that: after any clock fault it let keys expire at any time.

I added a scenario with constant wall-clock offsets of up to 500 ms, follower reads, no other fault, and the checker's usual 3 ms.
Seeds 82, 311 and 365 of the first 600 failed. A follower compared expiry times with its own clock, and so served a key after its time
until the leader deleted it. The histories of the real runs were not examined again.

| Option | Verdict |
|---|---|
| Widen the checker's tolerance | Leaves a key's lifetime dependent on the replica that is asked |
| Redirect every key with an expiry time | Ends follower reads for caches |
| The later of both clocks | A follower that is ahead redirects live keys and reports a wrong `TTL` |
| The leader's clock, from each lease reply | Chosen. It uses a field that was zero, so 0.2.0 ignores it. |

The follower dates the leader's reading at its own request, so its estimate is ahead by less than one round trip, which at worst causes
an early redirect. With only that change, 3,000 seeds pass. The planted bug `expire_by_follower_clock` restores the failure.

A change of leader still moves a key to another clock. `slotkv-record` allows 3 ms, so a history that has both failovers and
expiring keys needs clocks that agree that closely.

With [slot time](slot-time.md), the lease reply carries the leader's monotonic time instead.
