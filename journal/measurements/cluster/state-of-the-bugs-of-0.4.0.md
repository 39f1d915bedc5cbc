# The state of the bugs of 0.4.0

Independent model testers wrote 129 scripts that break a promise on 0.4.0, and a review listed 84 older bugs. The [README](../../../README.md#known-issues) has what is open. This entry says what was run, and what was not.

## The scripts

| Group | Result | Run on |
|---|---|---|
| Lost data, 28 | All hold. Testers of the fixes then found [six more repetitions of imports](../../bugs/tables/import-repetitions-that-remain.md), five of which lose data. | 6581b23a, once each |
| Wrong answers, 22 | 20 hold. ioredis still reorders after a kill. The fix of reordered redirects was [undone](../../bugs/frontend/redirect-reorders-asynchronous-writes.md). | The same |
| Crashes and security, 13 | All hold. The two races were not repeated on busy processors. | The same |
| Outages, 48 | 29 held after their fix, and one more holds in some runs. 18 are open. | Mostly once, right after each fix |
| Other promises, 18 | 17 hold. `SLOWLOG` still omits forwarded commands. | 12 on 6581b23a, the rest after their fix |

Three scripts were ported: two restore one dump twice, which now needs `--restart`, and one had to accept the error that replaces a missed slot. The harnesses speak version 3 of the batch protocol. A script that counts maps by their version no longer reaches its trigger, since versions now jump; one was ported for that.

Open outages, by what was done:

| State | Bugs |
|---|---|
| Tried and failed | A dump under load; a load balancer's idle reset; cluster clients after all addresses have changed (options only) |
| Not reached | The three waits for the map's quorum; a returning voter; a long lineage; moved nodes; a get just after a crash; slow rebuilds; a busy slot's move; four errors of suspension; two limits of the index |

Of the older bugs, these are fixed or narrowed: probes that closed a connection, repeated and paused imports, raw writes of row keys, the shrunk quorum set, the index hash, unknown outcomes for replaced versions, and a malformed seed. The rest were not reached. 17 of the 74 known issues have no test.

## Independent testing

Ten model testers ran: three on 0.4.0, and seven on the fixes. Five recorded and checked histories, with about 8.8 million operations and 730 faults. None showed a lost or non-linearizable write in the core. They reported about 60 bugs, a third of them regressions from the fixes. **Every tester of a fix found a bug**, so the last fixes probably have more.

Changed tests were judged by reading. These verdicts are not yet acted on:

| Test | Verdict |
|---|---|
| `test_condition_behind_unread_replies_is_refused_instead_of_probed` | It no longer covers a slow sender. |
| `MapConfirmationTest` | It skips nothing now, but excuses any rollback of a history in which some confirmed map lost a majority's disks. |
| `test_restart_on_a_slow_link_only_delays_calls` | It checks no answer if `wait-healthy` fails first. |
| The two tests of repeated drops | They keep their checks of the data, but the repetition by name now fails by design. |
| `ReservesSpaceForTheCatalog` | It is deliberately weaker for format 1. |
| The resend guard's idle reset | One valid assertion was deleted with an undone fix. |

## Not tested

- Most of the 130 scripts of earlier bugs. Those of bulk commands and backups held. A run of the RESP and clock ones was cut short; one failed in its set-up, because the slot map changed on the busy machine.
- A soak, a history with 24 or more nodes, and a multi-threaded client through restarts under ThreadSanitizer.
- Most new tests ran 20 times on a busy machine, but few on an idle one. Many new unit tests were not run without their fix; their scripts were.
- The audit of the tests that 0.4.0 loosened is done only for the map confirmation, the pools, and the expected failures.

## Leads

- `restore-metadata --force` does not wait for running nodes; a stale seed might roll slots back. Six runs lost nothing.
- If the required keys are flags, a reload of an empty configuration file removes the passwords. Seen once.
- `systemctl reload` still checks every key. A saved `--server-option memory=` may override a later `--memory`.
- `make_fx` records `EmbeddingBag`'s rows as constants.
- `get_many` of a NumPy `S16` array should lose trailing zero bytes, and a Python scan should end silently after a timeout. Both only read.
- Catalog changes once failed for 50 s after etcd had resumed.
- A native scan once repeated 11,937 keys without a fault.
