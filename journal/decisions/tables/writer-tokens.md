# Fencing imports and restores with writer tokens

## Problem

An import that was paused before its first checkpoint wrote its rows over newer puts, if a copy of its files had been imported from other paths
meanwhile. That was the last of a series: nodes did not know about runs, so the commands fenced each other with ordinary keys. They had a
run marker, a compare-and-set on the checkpoint, four keys that linked paths, samples and first rows to checkpoints, and a delete
per request ID in flight to use that ID up. A design review counted 19 bugs in them.

## Fencing

A run takes a token from the [catalog](../../../docs/formats/tables.md#jobs), and sends it with each item and each save of its checkpoint. Its
successor revokes the token, waits for a barrier, and only then reads the checkpoint. That replaces all of the above. The recorded request
IDs stay, because only they tell a resumed run which of the last writes took effect.

A token alone does not stop a run that is paused before it has one, such as while it checks a terabyte of input.

| Option | Assessment |
|---|---|
| Take the token first | A run that then finds its input damaged has stopped a healthy one. Its contents are not known yet, and the command itself can be delayed. |
| Keep a finished run's checkpoint | One key per import, forever, in the users' key space |
| `BeginJob` names the catalog version at the run's start, and the catalog remembers 1,024 ended jobs | Chosen. A run that is older than all of them is refused. |

**What cannot be closed.** A process that is paused before a node has answered its first catalog read has sent nothing that orders it. Every node
receives the same messages as from a command that starts after the pause, which must succeed.

## Which run replaces which

| Option | Assessment |
|---|---|
| One writer per table | The parts of a table are imported at once, without flags. |
| A required job name | Breaks every existing command line. |
| Equal contents only | My first design. An import of regenerated files then runs beside the paused one, and a new table stays hidden for good. |
| Every new import revokes all tokens of the table, and live runs take new ones | Exact, but 200 parallel imports need up to 20,000 renewals, and the table still stays hidden. Not built. |
| Equal IDs, or an equal job name | Chosen |

An import overwrites every row of one with the same IDs, so replacing that one is always right. The default job name is the host, the directory's
inode and the paths. I meant to omit the inode, but [containers of one host share paths](../../bugs/tables/imports-share-a-path.md), and their table would
appear with a part missing. `--job` covers the case that used to need a drop: other IDs on another machine.

A checksum of the whole input replaces the samples. So a copy at other paths resumes, where it needed `--resume`.

## Cost

Seconds per command on three 1-core nodes, in three alternating runs. The machine had a load average of over 100, so only the small commands can be ranked.

| Command | Before | After |
|---|---|---|
| Import of 1,000 rows | 0.18, 0.09, 0.11 | 0.41, 0.31, 0.41 |
| Import of 1 M rows of 512 bytes | 13.4, 9.0, 6.3 | 10.2, 5.8, 20.5 |
| CPU time of that command, in a second series | 1.9, 2.1, 1.5 | 1.7, 1.8, 1.6 |
| Drop of 1,000 rows | 5.9, 5.7, 5.7 | 0.9, 0.8, 0.7 |
| Drop of 1 M rows | 9.5, 9.2, 11.8 | 3.1, 2.8, 3.2 |

These files were in the page cache. An import reads its files twice, and makes two catalog changes, so it needs etcd.

## What else changed, and what failed

- A drop that nodes finish by themselves would bring back [the repeated drop](tables.md#a-repeated-drop) that destroys a new table. So the record
  stays until a client has seen the end of the deletion.
- That wait has no time limit. The client reads keys of 256 slots each second, so that `--timeout` still ends it during an outage.
- A request without IDs for a dropped table now succeeds. Only the lease could tell without a message.
- I first took `kTableDropped` for the refusal of one attempt, so a put that was retried after a failover had an unknown outcome. `test_client_faults.py`
  failed in 3 of 3 runs. The refusal follows the deduplication, and so decides every attempt.
- I first matched ended jobs by table ID. Once the simulator had a paused run, 3 of 227 seeds delivered a copy of its refused `BeginJob` after the
  table's drop, which created the table again. They now match by table name.

## Tests

`test_bulk_ownership.py` delays a run's `BeginJob` or its first save, and `test_paused_restore.py` its items. `JobRulesTest` has each rule. The simulator
catches `paused_run_replaces_its_successor` and `paused_run_follows_its_successor`.

## The resulting rules in 0.4.0

A job is one run of an import, or of one part of a restore. Its *input ID* is the checksum of the import's row IDs, or the dump ID combined with any selected tables.
Two restores *conflict* if they have the same name, which stands for the selected tables, unless they are two parts of one input.
Two imports conflict if they have the same table name, and the same job name or input ID. `BeginJob` can name one more conflicting job by its token.

| Command | Rule |
|---|---|
| `BeginJob` | Gets `kSuperseded` if a conflicting job has begun or ended after its start version, which the run read before it checked its input. The catalog remembers the last 1,024 ended jobs, and refuses a run that is older than those. Otherwise it ends the conflicting jobs, and creates an import's table if that is absent. |
| `AddTables` | A table keeps its preferred ID if that exceeds every earlier ID. Otherwise it gets a new one, and the restore rewrites the prefix of its rows. |
| `FinishJob` | Makes an import's table `live` if it has no other job. Makes a restore's tables `live`, and ends all of its jobs, if each part has a job that began by the given version. |

The jobs take at most 256 KiB. At that limit, `BeginJob` ends the oldest job of a `live` table, or else gets `kLimitExceeded`.
