# A table refused all writes for a whole outage of etcd that began during a publication

**Found by** independent model testers of the control plane and of training.

**Symptom.** etcd stopped in the tens of milliseconds between a freeze and its switch. All nodes ran, and every write to the live version timed out until etcd returned.

**Cause.** The switch and the abort are both commands, and need etcd.

**Fix.** The nodes cannot abort by themselves: etcd may have committed the switch without any node knowing. But the freeze only exists so that no client opens the new version while the old one accepts writes, and delaying
those opens gives the same guarantee. One second after an abort was due, the controller asks each node to promise that it will hide the switch until its barrier has completed. A node promises only while it lacks the switch.
Once all have, the old version accepts writes again. When etcd returns, the publication switches or is aborted as usual.

Promises are not stored. A new process assumes that it has promised for every publication in its first catalog. So that it can answer without etcd, the controller also announces a barrier that has completed but cannot be recorded.

| Considered | Why not |
|---|---|
| A local deadline for the freeze | A node that gets the switch cannot know whether a leader has passed its deadline, unless it trusts the clocks. |
| An abort by a majority of the nodes | A second consensus protocol with durable votes, whose result would have to override a map that etcd has committed. |
| No freeze, and always delaying the opens | A slot that fails after the switch would then block every open of the table, and nothing could abort. |
| Not waiting for nodes that are down | Such a node can rejoin in the same process, skip the map that marked it down, and show the switch. |

**Cost.** Writes wait for about 6 s. A node that starts between a switch and its barrier does not open the switched tables before that barrier completes.

**Test.** `test_live_version_accepts_writes_if_etcd_stops_during_a_publication`, and `FreezeReleaseTest` for the promises.

**A node that is down** made the freeze last for the whole outage. The objection in the table has an answer: on its way to the switch, such a node either gets a map in which it is down, or skips a map. In both cases it now assumes the promise, like a new process, so the controller need not ask it. A node that skips maps for another reason hides a new switch until its barrier too, for some tens of milliseconds. It never hides one that it has shown.
If a slot stops between the two barriers, such a node does not open the switched tables until that slot is back (read, not run). Every restart of any node counts as a skip, since it skips versions. A node cannot tell whether it was down in a skipped map, so this stays with the stuck catalog.

A node that fails *after* etcd cannot be marked down, so the freeze still waits for it or for etcd. Its silence looks like that of a node which has the switch and shows it. The tests are `test_freeze_ends_while_etcd_and_one_node_are_down` and `FreezeReleaseTest.NodeThat*`.

`test_freeze_ends_if_a_node_fails_after_etcd` shows that remainder, and is expected to fail. The promises of a majority would suffice if a node showed a switch only after a majority had confirmed that it has not promised. That adds a field to the synchronization of every query, and a round to `SLOTKV GETROWS`. It has not been tried.
