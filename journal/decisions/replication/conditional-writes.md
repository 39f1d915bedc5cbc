# Conditional writes

## Problem

A condition must see uncommitted entries and values on flash, hold across failover, and give a retry the true outcome.

| Option | Why not |
|---|---|
| Log the condition and evaluate it on each replica | Three flash reads, a commit that waits for I/O, and entries that released nodes cannot apply. Not built. |
| Wait until the key has no uncommitted entry | One write per commit on a hot key, and plain puts could starve it. Not built. |
| **The leader evaluates it against the end of its log** | Chosen. The log holds plain mutations. |

## A failure is a read

| Rule | Without it | Planted bug |
|---|---|---|
| It awaits the commit of the entries before it. | It shows a write that is then lost. | `condition_fails_early` |
| It needs the lease, or else appends an entry. | A replaced leader answers from old contents. | `condition_skips_lease_check` |
| The failure of a retry is logged under a derived request ID. | A delayed first attempt succeeds after the client was told that it failed. | `failed_retry_not_logged` |

1,000 simulator seeds caught neither of the last two, so scripted scenarios cover them. The appended entry has a
[type of its own](put-absorption.md#entry-types). It counts against the memory limit, or it would pile up at a leader without a quorum.

## Checking

The plain checker relies on writes that ignore the key's state. Histories with options get a search over reachable
states, on keys of their own with few clients. Its first version reported false violations: it took `SET IFEQ GET` for
passed although the returned value differed.

## Against Valkey

`valkey-benchmark`, keys of one slot, one run of under a second per cell on a shared machine, so differences below a
factor of 1.5 mean little. slotkv has three nodes of 2 cores on one disk; Valkey 9.1 has `appendfsync always` and no
replica. Small: 16 connections, pipelines of 64. Large: 4 connections, no pipeline. Commands per second:

| Command | 512 B, slotkv | Valkey | 256 KiB, slotkv | Valkey |
|---|---|---|---|---|
| `SET` of an existing key | 219,000 | 179,000 | 708 | 1,754 |
| `SET EX` | 188,000 | 141,000 | 730 | 1,395 |
| `GET` of an expiring key | 1,924,000 | 800,000 | 14,286 | 7,692 |
| `TTL` | 1,429,000 | 1,137,000 | 75,000 | 42,857 |
| `SETNX` | 170,000 | 179,000 | 796 | 840 |
| `SET NX` that fails | 704,000 | 736,000 | 4,478 | 10,000 |
| `SET IFEQ`, apparently failing | 794,000 | 518,000 | 1,622 | 5,085 |
| `SET XX` | 172,000 | 169,000 | 932 | 1,562 |
| `SET KEEPTTL` | 142,000 | 175,000 | 708 | 1,382 |
| `GETSET` | 172,000 | 156,000 | 604 | 965 |
| `MSETNX` of 2 keys | 172,000 | 143,000 | 454 | 1,277 |
| `GETDEL` | 175,000 | 337,000 | 2,419 | 2,804 |
| `UNLINK` | 250,000 | 449,000 | 4,615 | 4,225 |
| `EXPIRE` | 162,000 | 224,000 | 872 | 2,727 |
| `PERSIST` | 138,000 | 292,000 | 783 | 3,488 |
| `GETEX` | 132,000 | 246,000 | 577 | 3,704 |

The worst gap was not in this table: reading keys that have just expired, at 0.14 of Valkey's rate. See
[expiry.md](../clocks/expiry.md). The last three rows are next, because they write the value again.
