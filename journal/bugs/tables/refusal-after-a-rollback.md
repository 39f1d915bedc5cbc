# A republished version refused a put

Simulator seed 1772 at b1c3c1e0 refused a put to a version that a rollback had just published again, 0.3 s after a node was marked down. The run used confirmed reads.

A rollback ends `kTableReplaced`, so that refusal is a read of the catalog. The leader checked only its lease, which suffices in `lease` mode alone.
It now also calls `ConfirmClock()`, and the seed passes with that change.

The cause is inferred from the code, since the replay does not show which node refused. The change also alters the seed's later events. A directed test and a planted bug are missing.
