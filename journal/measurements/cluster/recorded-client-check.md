# A recorded check through the Python client and the bulk commands

`slotkv-record` drives the C++ client and plain RESP. Tables, asyncio, scans, dumps and imports had each been tested
alone, and never in one history with conditions, expiry times and reads from followers.

## Scans in a history

| Option | Verdict |
|---|---|
| Compare a scan with a model after the writers stop | Misses a slot that moves while its keys change |
| A checker of its own for scans | Repeats the linearizability search |
| A scan is one get per key, lasting as long as the scan; an omitted key is a get of "absent" | Chosen. It is exactly the promise, and `slotkv-check` needs no change. |

A paced scan takes seconds, so its gets constrain little on keys that change all the time. Those keys also never live long
enough to be cleaned. So 1,500 more keys have one writer, change rarely, and are compared exactly, with their expiry times.

## Does it catch anything?

A server was linked with one planted bug active. One round of faults failed for each of the three that were tried:
`read_invalidated_key` and `cleaner_drops_expiry` on the rarely written keys, and `condition_ignores_uncommitted` in
`slotkv-check`.

## What it did not find

It passed on the real code. Reading the code found the following, each then shown by a failing test:

| Bug | Why no test had it |
|---|---|
| A resumed restore lost dropped tables, or replaced a new one ([bulk data](../../decisions/tables/bulk-data.md)) | Nothing touched the target between the two runs. |
| An import or restore failed if its seed died before the first write | The tests killed other nodes, and later. |
| On a full file system, the first expiry time stopped the node, because raising the version in `storage.layout` failed | The simulated disk had room for small files even when it was full. It no longer has. |
