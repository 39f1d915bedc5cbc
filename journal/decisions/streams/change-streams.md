# Change streams are pulled from the log, and verified by the client

## Problem

After 2,000 rows had changed, the next backup was again 111 MB. Increments, and dumps of one point in time, need each slot's committed entries without a gap.
A consumer must cost the put path nothing, and must hold neither writers nor disk space.

## Options

| Option | Verdict |
|---|---|
| Push from the commit path, as to a learner | Not built. It needs state and buffers per consumer, a check per commit, and still a way to read the log. |
| Pull per slot from the retained log (`SlotFetch`) | Exact, and proportional to the changes. But each entry is a random read, and a node retains only about 1,300 entries per MiB of memory: under an hour at the fleet's rate, and seconds under saturating writes on a small node. |
| Pull a partition's log sequentially (`LogFetch`) | Reaches back to the cleaner, at the disk's sequential rate. But it omits entries that precede a restart, and it reads other slots' entries too. |
| **Both** | Chosen. A fetch is sequential while the remaining log has at least one needed entry per 16 KiB. That threshold is an estimate, not a measurement. |

`SlotRead::AddEntry()` accepts only the next sequence, with the cursor's epoch as its predecessor and no epoch above the leader's. The choice of replica and method therefore affects only speed.
A cursor is an epoch and a sequence. It needs no recovery epoch of its own, since the map has that of the slot.

Positions are read 64 slots to an item, so polling 16,384 idle slots takes 256 operations. Cursors hold no log address, which would be valid at one replica only.
An exponential search over the segments finds the start instead.

## What failed

- **A page ended after 4 MiB of log.** On a slow or paced disk that exceeded the round's timeout, and the consumer never progressed: 21 of 91 seeds. A page now ends after 50 ms.
- **The search could livelock** (1 of 375 seeds). `FindLogCursor()` reported an entry in a cleaned segment as retained. Each call tried it, met a gap, and thereby reset the search of the other log.
  The exponential search also lost its state at the end of a call.
- **The checker expected each write exactly once** (1 of 375 seeds). The repair of a corrupt record logs the current value again. That is harmless and is now documented.
  The checker allows it only after a repair, and only for the current value.
- **A call could return twice its 16 MiB,** since each round had the whole budget. A test with rows of 1 MiB showed it.
- A scan option to include expired keys was planned for bases, and is unnecessary: a scan commits the delete of each expired key that it omits.

## What remains

- After a restart, a replica reads only its replay window, since the discarded entries of older segments are unknown. A restart of all three therefore ends older cursors.
- The cleaner prefers segments with little live data, which can be recent. Once the log has filled the disk, a stream reaches back less far than the disk's size suggests.
