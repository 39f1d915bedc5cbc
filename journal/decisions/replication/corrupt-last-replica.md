# Recovering a slot whose last replica has a corrupt record

## Problem

A [long fault run](../tooling/fault-harness.md#long-runs) ended with two slots reconfiguring forever after one
replica was damaged and another emptied. `force-recover` listed nothing.

`test_force_recover_drops_only_the_corrupt_record_of_the_last_replica` produced the same symptoms in 7 s.
Node 2 is down and misses a put. Its record is corrupted on node 0, and node 1 loses its disk. Node 0
has the highest log and must lead, but an activation needs a second voter. The retained log and every copy
stop at the corrupt record. Only one voter is lost, so `HasLostQuorum()` is false. A forced recovery
would have failed at the same record anyway.

## Options

| Option | Verdict |
|---|---|
| Omit the record automatically | No. A node that is down may have it, and the key would read as absent without anybody accepting that. |
| Take the key from an outdated replica | No. Nothing shows that its value is the latest. |
| Delete the key through the log | The index has only a digest of a long key, and a pending leader commits nothing. |
| Force a recovery from the outdated replica | Loses every write since it fell behind. |
| The copies of a forced recovery omit corrupt records | Chosen. Only those keys are lost. |

The safe case needed no change: if any node can catch up from the retained log, the controller
already makes it the second voter.

## Keeping the replicas equal

A follower that catches up from the log keeps a key that a copy omits. So the leader omits records only
once every follower has needed a copy in this epoch; until then the controller can still choose the one
that loses nothing. The copies bypass the cache, or an eviction between two of them would make them differ.
The damaged node is replaced by a copy afterwards, as usual.

### Reads that fail only at times

A model tester noted by reading that this assumes a record to be unreadable for every copy. A unit test confirmed it: one follower had the key, and the
other did not, for good. A damaged leader now remembers a sum over the keys of the first copy that it completes in a recovery, and aborts any that
differs. The controller then makes the first receiver the voter. After the activation that leader completes no copy, since it reads its cache again;
its successor sends the rest.

Omitting only the records in the table of known damage was the alternative, but that holds 16 per slot, and a copy may have ended before a record is in it.
The sum is kept in memory. If the first receiver cannot install its copy and no later one equals it, the slot waits until the leader is restarted.

Tests: `IntermittentErrorTest`.

## Listing the slot

Only the controller has the damage reports, and any node executes `force-recover`. It therefore lists every
slot that is reconfiguring and has a lost voter. That includes a failover in progress. Forcing one loses no intact
write, since all live voters are sources; it costs the returning node a full copy.

## What remains

Two voters that both had corrupt records could build no third replica. [Record repair](record-repair.md) ended that.

The slot's other keys still wait for the operator. A copy would have to mark the corrupt key as unreadable, but for a key of over 11 bytes the sender
may know only a digest under its own secret. The receiver could not tell that key from an absent one without storing the foreign secret, which changes
the index and the storage format.

## Copies that mark a key as unreadable: an attempt that was not kept

A prototype let a damaged pending leader, whose followers all needed a copy, send a marker in place of a corrupt record. It took the key from the index, or from the corrupt
bytes if they still matched the index's digest. A receiver stored the marker, did not cache it, and treated its reads as corrupt. Each case ran once on real nodes.

| Case | Without the prototype | With it |
|---|---|---|
| Only the value is corrupt, and the other voter has lost its disk | The slot stops. | The other keys are readable. Reads of the key time out, and each makes the replicas report damage, so the slot reconfigures again. |
| The key is corrupt too, as in a lost sector | The slot stops. | The same |
| The other voter is only down, and returns with its disk after 3,000 more writes | The slot waits, and then returns the value. | The other keys are readable meanwhile. Afterwards the cluster is healthy, and **the key reads as an empty value**. |

The empty value is a flaw of the prototype, in which some path that fills the cache took the marker for a value. But the design has the same loss without it: once the slot accepts writes, a returning
voter needs a copy, which replaces the only intact record. Waiting until every voter has answered does not help. The outdated replica that receives the marker can itself hold the current
value of an old key, and no record states the sequence that would prove it. That is the loss to which `force-recover` asks the operator to agree, so it should not be automatic.

Serving only reads, from the pending leader alone, was rejected on paper. It has no voter to support a lease, and an old leader that is merely cut off can still complete a later seal.

**Test.** `test_corrupt_record_of_the_last_replica_leaves_its_other_keys_readable` is expected to fail.

## The late scrub

I suspected the pacing, which starts each delay after the previous step. It is accurate when I/O is fast. With the
long run's cluster and load on tmpfs, and a period of 5 s, 10 idle passes took 5.0 to 5.2 s and 15 loaded ones 5.0 to
5.5 s. Each node verified 3.1 to 3.3 MiB/s of records. Two things in the code can delay a detection; which one did
in that run is unknown:

- While lookups are slow, the scrub is guaranteed only 4 MiB/s, and a smaller read counts as 4 KiB. The scrubber
  does not make up for that time.
- It visits only segments that have a footer. Damage in an unsealed log segment is found only after the seal, however many
  passes end before that. This alone lets `wait_for_scrub_pass` return too early.
