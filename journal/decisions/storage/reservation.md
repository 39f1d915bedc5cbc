# An explicit reservation, and credit for a follower's space

## Problem

`CheckAdmission()` left two flags in the entry pool, which the next `Append()` consumed, whatever it appended. Nothing checked that an
append had been admitted. A review counted 20 bugs in the handling of a full disk or index.

A stream's credit covered only the follower's memory. Near a full disk, only a fixed margin of 1/64 kept a follower from refusing
entries that its leaders had admitted, and a refused entry blocks the deletes behind it.

## Options

| Option | Result |
|---|---|
| A reservation that holds its space until it is destroyed | Not built. Every append follows its admission in the same task, and several callers only ask. Each would charge and refund five counters. |
| **A value that `ReserveSpace()` returns and `Append()` checks** | Chosen. It carries the flags and the counts of the mutations, which are now computed once. |
| Separate credits for memory, disk and index | Not built. Each entry in flight would need three costs. |
| **One credit, the least of the three, and a cost that bounds all three** | Chosen. The wire format is unchanged. A put of 512 bytes costs 912 instead of 926. |

The space credit has a floor of 16 KiB, since deletes and overwrites must go on in groups when no space is left. A follower can therefore
still refuse an entry: one within that floor, one that alone exceeds the credit, or one sent before the first acknowledgement. The handover
after repeated refusals stays. In an index of a few slabs, the floor exceeds the room; the test uses 2 MiB.

## What it exposed

A run of absorbed puts was appended whenever the decision for its last put was to append. That is also the decision to log a refusal, which a
forwarded put with a successor gets on a full disk. The run was then appended with a reservation for an empty entry.
`PutAbsorptionTest.RunWhoseRefusalIsLoggedIsNotAppended` covers it.
