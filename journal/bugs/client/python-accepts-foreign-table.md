# Python used another cluster's table handle on its own cluster

**Found by** a model reader of the Python client, and again by an independent model tester of the clients.

**Symptom.** `production.put_rows([(staging_table, ids, rows)])` overwrote production's rows, if one cluster was restored from the other's dump.

**Cause.** The call passed only the table's ID, which a restore keeps.

**Rejected.** A `ValueError` for the whole call. The documents promise that such a table fails only its own rows.

**Fix.** Each request carries its table's cluster ID. A foreign table gets a handle with an ID that no table has, so its rows get `TableDroppedError`.

**Cost.** One comparison per table of a call.

**Test.** `test_table_of_another_cluster_is_refused` in `tests/python/test_python_connection.py`.
