# A dump is a base and a stream per slot, up to one cut

## Problem

A dump was a plain scan. After a restore, 841 of the 1,000 hottest rows had weights and optimizer state of different steps, and 65 of 100 keys whose time to live
was renewed during the dump were missing. After 2,000 rows had changed, the next dump was again 111 MB. One process wrote one file, a restore needed an empty cluster,
and the code was in `tools/`, where neither Python nor the simulator could run it.

The alternatives below were compared by reasoning; only the chosen ones were built. The [measurements](../../measurements/tables/backups.md) have the figures.

## The cut comes last

Nodes keep no old values, so a dump stores each slot's stream from just before its scan, and takes the cut after all scans. It needs no position for the end of a scan, since
the cut begins later. With several parts, the *ready ID* proves that order. A renewal logs the whole value, so expiry needs no special case.

A trainer therefore starts the dump early, and calls `take_cut()` once it is ready. Taking the cut first would work only for increments, and only while no slot needs a new base.

The catalog is read before and after the cut, which is repeated if the two differ. Its records change monotonically, so that needs nothing from the nodes. It replaced
the rules that omitted any table that changed during a dump.

## Format

| Question | Choice | Rejected |
|---|---|---|
| Finding a slot's records | Each chunk points to its slot's previous one. The index is one offset per slot, and a reader meets the newest record first. | A list of extents grows with the data: 160 million at 10 TB. A file per slot is 16,384 files. |
| Each changed key once | Spool the raw stream, and reduce each slot after the cut | A map in memory grows with the changes. |
| A slot whose changed keys exceed 32 MiB | Passes by hash residue, whose count a planning pass finds from the distinct keys | Counting raw changes makes a hot key quadratic. |
| Restoring increments | Merge per slot, and write each key once | Replaying them in order writes keys twice, which the exactly-once resumption forbids, and shows deleted keys. |
| The manifest | The last block of part 0, so a dump of one part is one file. Other parts have a random ID in their names. | Fixed names would overwrite a good dump's parts before the new manifest exists. |

A slot of the target fleet has 610 MB, so a restore interleaves up to 32 slots. Otherwise all of its writes would go to one core at a time.

## Parts

A dump has only the read-only password, so its parts communicate through files beside it. They are overwritten in place, which NFS should show to the next `open()`; only local file systems were tested.

A restore's parts use the cluster. One shared writer token would let a paused part write after the publication, so each has its own job. A coordinator would need heartbeats and
an admission step for restarted parts. Instead each part checks and writes only its own slots, marks its checkpoint complete, and then reads the others'. `FinishJob` has the catalog version
of that read, so a part that began again meanwhile blocks it. A restore of tables is the same code, with staged versions and one `Publish`.

## Simulation

`client::Backend` lets the blocking code run unchanged in simulated time. One serial writer makes every valid dump equal to a prefix of its operations, publications and drops included.
A restore chooses keys outside the simulator's few slots, so that program folds `ComputeSlot()` with the linker's `--wrap`. Each of nine planted bugs failed within the first nine seeds.
Files are real, so a power loss of the dump's machine is not simulated.

One of the first 1,000 seeds made no progress. By my estimate, the test's rate limit of 100 keys per second applied to a backlog of 18,000 changes, and I raised that limit beside the filler.
Other seeds stalled while the filler outran slow networks, so it now stops with the faults. At the same time, the pause between sweeps began to halve whenever a stream expires, and a slot's 30th reset
became an error. Those changes were not tested separately.

## Open

- The spool is never compacted, so a dump that waits for hours stores every write of that time.
- Increments cannot be merged into a new full dump offline.
- A replica in another region could apply increments as they appear: each has its cut's cursors, and a new base replaces a slot whole.

## How the parts of a dump agree on a cut

Each part rewrites `PATH.partN.status` ten times a second. Part 0 reads all of them, and the others read that of part 0. A status counts only once
it has been seen to change. These files, `PATH.cut` and the checkpoint of a dump each hold one record of `src/bulk/dump`.

1. A part whose bases are complete reports a random *ready ID*, which changes whenever a slot needs a new base.
2. Part 0 reads all ready IDs, takes a cut between two equal reads of the catalog, and writes both to `PATH.cut`.
3. A part *covers* the cut if it still has that ready ID and can read its streams up to the cut. Unless all do, step 2 repeats.
4. Each part appends every key's last change. The other parts sync and rename their files. Part 0 removes their checkpoints, and then renames its own.
5. If a part is restarted during step 4, all [resume from their checkpoints](../../bugs/backups/killed-part-fails-whole-dump.md), and step 1 repeats.
