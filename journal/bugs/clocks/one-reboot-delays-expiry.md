# The reboot of one replica delayed expiry by its downtime

**Found by** an independent model tester of storage.

**How it showed.** All three processes were killed while one put was only in the leader's log. Only that machine rebooted, for 25 s. Another key of the slot was returned 16 s after its expiry time.

**Cause.** A cold start adopts the longest log, with its clock, and a clock does not count the time between boots. The followers' exact clocks were refused because they lack the last entry, even if that was a plain put.

**Why the higher clock cannot simply be taken.** The followers cannot know when the put was computed. The leader may have been paused for those 25 s, and have accepted it just before a quick reboot. Its key would then expire 25 s early.
Nor can the entry be dropped: it may be committed, if one follower has returned with an old disk.

**Fix.** If only restarted voters have the whole adopted log, the new leader looks for a higher clock among the answers that have all of its committed entries.

1. After the epoch's first entry, it writes each key of the remaining entries that has an expiry time again, later by the clock's lead.
2. Once every voter has stored those, it advances its clock, and appends an entry that carries the stamp. Stamps are read when an entry is sent, so an earlier advance would reach a voter together with the original put.
3. It asks for the activation once that entry is durable too. No read sees the state in between.

**Many puts in flight.** An independent model tester still got late keys in 5 of 14 trials with about 950 puts in flight on nodes of 64 MiB. The adopted entries had filled the memory for a leader's writes, and any refusal ended the postponement.
A retry alone could wait for ever, since only the activation frees that memory. The second copies are now admitted like a pending voter's entries, which have no such limit, and are retried while the partition is busy. They can double the uncommitted memory until the activation.

**What remains.** The keys of those puts in flight are late by the downtime, as argued above. So are all keys if the leader's disk or index is full, or it fails between the steps.
The same holds if another configuration replaces the pending one between them (`EpochThatIsReplacedBeforeTheClockAdvancesLosesTheDowntime`). By its log, that failed one seed of one build; the simulator's bound does not allow for it.
An epoch that is not yet active can now have several entries. As under a joint quorum, only the first is checked for a fork.

**Cost.** Such a slot is activated up to 0.2 s later, and a change stream shows those puts twice.

**Tests.** `OneRebootTest`, `RebootedLeaderTest`, and the planted bug `advance_clock_without_postponing`.
