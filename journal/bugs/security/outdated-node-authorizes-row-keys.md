# Open: an outdated node lets a key pattern reach the rows of a new table

**Found by** a model's reading, and since shown on the real programs, in one of three runs: a node is paused, the cluster's first table is created and written, and a `GET` of its row key waits in that node's socket.

**Cause.** A node authorizes a request once, by the catalog that it has then. It reserves the next 2^21 table IDs, but a first or restored table has any ID. The leader that executes the request does not know the credential.

| Considered | Why not |
|---|---|
| No pattern matches a key in the form of a row key, or none while the catalog is empty | One random 16-byte key in 2^23 has that form, and would be refused for ever. |
| A query of the catalog before such a key is allowed | The request can still wait, in a pause or a failover, until the table exists. |
| A first table ID that every node derives from the cluster ID | It covers no restored table. It was not built. |
| A barrier before the first row | It does not wait for a node that is down, which is the outdated one. |

**What would fix it.** A flag in forwarded requests and in local operations, "authorized as an ordinary key", for which the executing replica refuses a table's row. That touches every read and write path, and has not been tried.

**Test.** `test_key_pattern_reaches_no_row_through_an_outdated_node` is expected to fail.
