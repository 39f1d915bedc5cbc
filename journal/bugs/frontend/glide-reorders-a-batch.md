# valkey-glide and ioredis spread their commands over the replicas of a dead primary

**Found by** a rehearsal of CI, for glide. A model developer found the same in ioredis 5 while confirming the cause.

**Symptom.** After its primary was killed, glide's cluster client got `OK`, null and 0 for a batch of `SET`, `GET` and `DEL` of one key. The key then
exists after its `DEL`. With 14 copies of the test at once, it failed in 7 of 21 runs on the programs of 3fff686c, and 10 of 21 on those of f33a6554.

It was worse than that test showed. With default options and a client that was idle at the kill, about half of all sequences were wrong:

| Client | Wrong of 100 | For how long |
|---|---|---|
| valkey-glide 2.6.2 | 46 to 63 | All 18 s until the primary returned |
| ioredis 5.11.1 | 45 to 66 | Until the end of the run, also after the primary had returned |
| ioredis 6.2.0 | 0 | |

**Cause.** Without a connection to a slot's primary, both clients send each command to a random node of their map, and count on its `MOVED` to correct
that map. Here both replicas forward the commands, so the client never learns anything, and two connections have no common order. ioredis 6.0 has the
same code; 6.2 reloads its map instead.

**A wrong guess.** A reviewer suspected that `UpdatePin()` lets the nodes disagree about the primary. The bug needs no reload of the map at all.

**Fix.** These two libraries are shown one replica, so their random choice has one result. That node ranks next, and so becomes the primary.

| Rejected | Defect |
|---|---|
| `MOVED` from a node that is not the primary | The new primary would run its share of a batch before the redirected share. |
| No replica | A client whose only seed is its primary could not fail over. |

**Cost.** If both nodes are gone before the client reloads its map, it depends on its seeds. With five nodes as seeds, glide survived that without a
wrong sequence. An independent model tester of the fix showed the other case: with its primary as its only seed, ioredis 5 hangs once both nodes have left, however far
apart. That took three nodes before. The fix stays, since it trades a wrong answer after one fault for an outage after two.
`test_ioredis_survives_the_removal_of_its_primary_and_its_replica` is expected to fail with one seed.

**Narrowed.** ioredis 6.2 never chooses a random node for a command of the primary, so it is shown two replicas again, by the version that it reports
(`test_idle_ioredis_6_with_one_seed_survives_the_removal_of_two_nodes`). ioredis 5 draws from its primaries first, so [two other maps](ioredis-lists-no-primary.md#four-more-attempts) gave it three nodes and kept
its order. One doubles every scan. The other names no valid primary, and sends commands without keys over another connection. Neither was kept.

**Tests.** `test_commands_keep_their_order_without_the_primary` fails without the fix, for both clients. `test_pipelines_keep_their_order_while_slots_move`
lost its mark, and passed 21 of 21 runs with seven copies on four processors. A busy glide client also kept its order through six stops and six kills.
