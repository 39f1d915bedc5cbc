# A `drop_table()` that had raised `ConflictError` deleted the live table

**Found by** an independent model tester of the table catalog.

**Symptom.** One node was paused for 3 s. `drop_table()` was refused because the table had a replaced version, and the caller dropped only that version. When the node
resumed, 3 to 6 of 24 live tables were dropped. A refused `publish()` could likewise take effect after its import had finished.

**Cause.** The first attempt waited in the paused node's socket, and the client reported the refusal of its second attempt as final. Each command had its own guard against
late copies, but those guards only covered a copy of a command that had *succeeded*. A refusal changed no state, so nothing could invalidate the other attempts.

**Fix.** One rule for all commands, as for row writes. The client gives each request a random ID and the version of a query. The catalog executes the first attempt, stores its
result, and answers every other attempt with that. The results are replicated state, so they survive restarts and snapshots. They are limited to 4,096 records. A request that
began before the oldest one gets `kExpired` and can never execute; the client then sends the command as a new request, and reports a refusal of that as an unknown outcome.

A command that timed out may never have been executed, so it has no result. A drop therefore also carries a checksum of the state that its caller read, and a publication
is refused if its version's import ended after its query.

| Considered | Why not |
|---|---|
| Only a start version in each command, checked against the name's last change | Needs a version per name, also for forgotten tables. A retry would still not learn the first outcome. |
| Limiting the results by their encoded size | The size includes the error message. Rewording one would change what a replayed batch evicts, and replicas could then disagree. |
| Keeping the table's record in the result of a drop | On a full file system, the results of some thousand drops would outgrow the space that the catalog's file reserves. No client read it. |
| Deriving a publication's reply from the current tables, as before | A late retry saw a rollback or a drop, and reported a conflict for a publication that had taken effect. The end of a publication now updates its stored result. |

At first, the reply to a publication had the version of its command, not that of its switch. The simulator's next publication started from it and always conflicted, which hid the planted bug `publish_ignores_condition`.

**Cost.** One more query per command, about 0.3 ms beside two commits in etcd. Up to about 1 MiB of memory and typically 150 KiB in the snapshot. Batches have a new command and snapshots a
new section; see [the rollback](rollback-skips-catalog-commands.md).

**Test.** `CatalogModelTest` runs the client's functions with repeated and delayed attempts against a model, and catches the planted bugs `refused_command_is_executed_again` and
`command_ignores_caller_state`. `test_refused_drop_stays_refused_after_a_restart` replays a captured frame.
