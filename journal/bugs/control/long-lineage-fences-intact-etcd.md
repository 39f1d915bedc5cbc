# After 256 unconfirmed maps, a returning node took etcd for rolled back

**Found by** an independent model tester of the control plane. One node restarted 300 times while the cluster had no quorum. Another stopped halfway and returned, and fenced etcd, so that no slot served until `restore-metadata`.

**Cause.** A map lists at most 257 ancestors, and omits those in the middle. A node whose map was omitted could not tell it from a fork.

**Options.**

| Option | Verdict |
|---|---|
| Accept any map whose version falls into a gap | Unsafe: that map may have taken effect on another branch. |
| List every ancestor | Each delta and stored map would grow by 16 bytes per commit, until etcd refuses the map. |
| Keep the deltas | A returning node would read 4 KiB for each. |
| Write each omitted stamp to its own key | Chosen. It is in the transaction of the commit, so it is as true as a delta. |

A node that has to read the snapshot also reads the key of its own version. The first commit after a confirmation deletes the keys.

**Cost.** One small key per commit beyond the 256th without a quorum.

**Tests.** `LongLineageTest`, which also checks that a real fork is still fenced.
