# Aligning writes to physical sectors

## Problem

Writes were aligned to the logical sector, usually 512 bytes. A 512e drive rewrites a whole 4 KiB sector for each, so a
power loss during one commit could destroy the commit before it. Recovery would cut both as a torn tail. One machine
tolerates that, but a power loss on two does not. The simulator missed it, because each of its sectors was old or new.

The simulated disk can now destroy each physical sector that has an unsynced write. With writes aligned to 512 bytes, the
storage model test fails on it; `TornPhysicalSectorsHoldNoAcknowledgedData` keeps both directions.

## Options

| Option | Result |
|---|---|
| `block_bytes` = 4096 for new directories | The smallest change, but every flash lookup would read 4 or 8 KiB instead of 1 or 1.5, and old directories would stay unsafe. |
| Ask the device for its physical sector size | It saves the padding on some drives, but many drives and hypervisors report 512 for larger pages. |
| Rewrite old directories | It needs a second copy of the data. |
| A separate write alignment of 4 KiB (chosen) | Released segments, footer pages and manifests already start at multiples of 4 KiB. Only the ends of bodies do not. |

Each batch names the end of the one before it, and the scanner already skipped blocks without a header. So a new batch can
start at the next 4 KiB boundary of an old segment. Addresses stay rounded to `block_bytes`, which lets the scanner read old
and new batches without knowing which is which.

One case needed a change. Recovery zeroed the header of a torn batch, and an old header can share its sector with
acknowledged data. Such a header now stays. The scanner had taken any batch after a torn one for damage; the chain of
`previous_end` addresses proves the same, so that rule was deleted.

## Cost

Padding per update on one partition of a three-node cluster, from `padding_bytes`. An update logs 720 to 840 bytes besides.
Each cell is one run of 5 s at a load average of 60 to 90. That load makes commits larger, so an idle machine pads more in
the middle rows.

| Updates per second | Aligned to 512 bytes | Aligned to 4 KiB |
|---|---|---|
| 20 | 405 | 4,726 |
| 470 | 202 | 2,574 |
| 5,000 | 4 | 386 |
| 40,000, in batches of 100 | 0.1 | 1.5 |

The first row exceeds one sector because a commit mark that finds no later batch is written alone. At high rates the marks
fill the padding. The target load on 64 partitions is the second row: up to 30,000 x 4 KiB = 123 MB/s per machine.
Fewer partitions or a commit window would reduce that.

## What the model test missed

Its upgraded partitions are created with 4 KiB sizes, but a released `max_batch_bytes` is only a multiple of 512. The loop
that fills the padding with marks assumed that they always fit, and never ended after a batch near that limit. The
compatibility tests on real processes found it as a stalled core.
