# The online store for Feast

Feast's Redis store needs hashes, which slotkv lacks. `slotkv.feast` stores one key per entity and feature view.

| Question | Options | Choice |
|---|---|---|
| Concurrent writers | The prototype read the event time and then put, so an older event could overwrite a newer one. | A batched compare-and-set, repeated for the keys that lose |
| Equal event times | The prototype skipped the write, so a feature that is added to a view stayed null after materializing again. | The later creation time wins, and then the later write. |
| Time format | The prototype used a double of seconds. | Integer microseconds |

The prototype read 100 entities in 9.8 ms, against 15.6 ms for Feast's Redis store on Valkey. The final store was not timed.
