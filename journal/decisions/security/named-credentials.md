# Named credentials

## Problem

A trial as a new user showed that all writers share one role, which may read and drop any table.

## Decisions

| Question | Rejected, without building it | Chosen |
|---|---|---|
| Selecting a credential | A user name, which needs an option in every client | The password alone, as for roles. Pinning, rotation and tunnels are unchanged. |
| Storage | The catalog: a revocation would need etcd | A file that SIGHUP reloads. Nodes can differ during a rollout. |
| Who decides | The slot's leader, which needs the identity in each forwarded message | One `Authorizer` at the node with the connection. A table ID never changes its name, so an outdated catalog causes only a retry. |
| What is checked | Only items flagged as rows, which the client controls | The bytes of each key and prefix |
| Unit of denial | The key, which adds a branch to each item loop | The frame or command. A role pays one null check per frame, and a permitted key can be denied with its frame. |
| A wide scan or stream | Filtering, after which a dump could be silently incomplete | Denial. A dump of several tables now lists their prefixes in its stream items. |
| Restores of selected tables | Treating the input ID as a secret; whoever has the dump knows it | The job name and the checkpoint key list the table names. |
| Cuts | Part of `read` | A separate field, because a cut delays every team's writes |

## What was wrong at first

- The probe with which a drop waits read raw keys outside the table. Its keys now have the table's prefix.
- An independent check by a model made 824 forbidden calls, and all were refused. It found that `top` showed every node as unreachable
  after the denial of `HOTKEYS`; the test had checked only the exit status. It also found that `INFO` gave the count that `DBSIZE` denied.

## Cost

`ranking_memory` in a closed loop, with 300,000 keys and three nodes of two cores, on a heavily loaded VM. Five alternating runs of 3 s, in M lookups/s:

| Version | Runs |
|---|---|
| Before | 2.76, 2.84, 2.23, 2.76, 1.18 |
| After, with a role | 3.44, 1.98, 1.88, 1.90, 1.67 |
| After, with a credential's key pattern | 2.89, 1.96, 2.05, 2.08, 1.41 |

The noise exceeds any difference, so these runs decide nothing. The cost of table patterns was not measured.
