# Moving a large, busy slot

This problem is open.

## Problem

In 0.3.0, a slot of 1.2 M cold keys moved at 7 MiB/s, and its 20,000 updates/s waited up to 11 s. Writers get one entry per copied key, and a copy reads about 28 records at a time.

## Options

| Option | Result |
|---|---|
| Random reads at the configured 128 MiB/s | That is 230,000 reads/s, twice the device's limit. Only log order can reach it. |
| Log order | Not built. In the fleet a slot is 1/15 of its partition, so one pass would have to serve all moving slots. |
| 16 entries per copied key, while the slot has three voters and has gained fewer keys than were copied | Built, and not merged. Overwrites are forwarded and do not lengthen the scan. In a scripted cluster, writes at four times the copy's rate were no longer held. |
| Steps of 64 KiB instead of 16 | No result. |

The real runs failed to measure anything: other load saturated the disk. The unchanged code copied 2.5 MiB/s and delayed updates by 18 s. With the third option, and with the last two together, updates waited 14 and 19 s, but lookups were already
9 s late before the move began. They need an idle disk.
