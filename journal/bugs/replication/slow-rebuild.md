# A rebuild starved beside queued lookups

**Found by** a soak, and reproduced by an independent model tester under stress. Four nodes with 600,000 rows shared two processors with eight busy processes, and one returned empty beside a closed loop of lookups.

**Cause.** While lookups queue, transfers had a quarter of their depth, and at least one read. Waits for a processor count as latency, so a trace showed that depth mostly between 4 and 40, with over 200 reads of the
rebuild queued. Copies also [waited for the cleaner's buffers](../backups/dump-under-load.md).

Two clusters ran at a time, on a machine with a load average of 50 to 130. The busy processes of the script in this repository had never run, because of a syntax error; these runs have them.

| Reads of a rebuild in flight | Until healthy, s | Lookups/s, and p99 in ms, of the whole run |
|---|---|---|
| A quarter of the depth, at least 1 (before) | 59, over 75 | 27,700 and 325; 19,200 and 455 |
| A quarter, at least 4 | Over 75, 64, 53 | 16,200 and 759; 19,500 and 493; 25,700 and 482 |
| **The depth, at least 4** | 33 | 21,000 and 457 |
| The depth, at least 8 | 24 | 24,100 and 424 |
| 32, as without lookups | 24 | 11,100 and 944 |

I first kept only the minimum of 4, after one run of the faulty script had passed. The comparison showed no gain from that.

**Fix.** Copies and replays for a slot with two voters get the lookups' own depth. A minimum of 8 would give them two thirds of a device that is really slow.

**Cost.** Lookups that saturate a disk keep half of it during a rebuild, instead of four fifths. [An open loop near saturation](../../decisions/replication/rejoin-stalls.md#a-saturated-disk) was not measured again.

**Test.** `TransfersYieldToTheQueuedLookupsOfAnyCore` checks each share. CI does not run the timed `tests/reproductions/stress/rebuild_starves_beside_lookups.py`.
