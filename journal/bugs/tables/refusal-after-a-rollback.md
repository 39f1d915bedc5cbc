# A republished version refused a put

Simulator seed 1772 at b1c3c1e0 refused a put to a version that a rollback had just published again, 0.3 s after a node was marked down. The run used confirmed reads.

A rollback ends `kTableReplaced`, so that refusal is a read of the catalog. The leader checked only its lease, which suffices in `lease` mode alone.

| Fix | Result |
|---|---|
| Call `ConfirmClock()` first | Wrong, although the seed passed with it. That call awaits any reply of a voter, to detect a pause for slot time. It checks neither the voter's map version nor its support, so a deposed leader refused the put one round trip later. The seed had only shifted. |
| Treat the refusal like a failed condition: it needs a lease that the read mode trusts, or the commit of an empty entry | Chosen. The entry has no request ID, so a retry after the rollback succeeds. |

With the first fix, seeds 7861 and 10164 of `--scenario versions --fault frozen_clock` still refused such a put at 2ba0c9c. `CatalogRefusalTest` catches the planted bug `refuse_by_stale_catalog`.

## The other answers that depend on the catalog

| Answer | Why a stale catalog cannot make it wrong |
|---|---|
| `kTableDropped`, `kTokenRevoked` | Neither ends, and an ID or token above the catalog's last one gives `kUnavailable`. |
| `kRowSizeMismatch`, `kInvalidUpdate` | The definition of a table ID never changes. |
| `no such table` of `SLOTKV GETROWS` | It follows a validated read, which carries the leader's catalog version. |
| Queries and commands | A query synchronizes the map with a quorum, and a command's result is that of its execution. |

`RefuseForCatalog()` lists the statuses that need no proof, so a new one gets it by default.
