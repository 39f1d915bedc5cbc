# A working Python client could not dump once its first nodes were replaced

**Found by** an independent model tester of the clients.

**How it showed.** A trainer's seeds, and the three other nodes that it had noted at its start, were replaced one by one. Its gets and updates worked, but `start_dump` raised `ConnectError`.

**Cause.** Dumps, restores and `import_batches` each create a client of their own, and its seeds were fixed when the caller connected.

**Fix.** Each such call adds three nodes of the caller's present routing table.

**Cost.** None.

**Test.** `test_bulk_calls_outlast_the_first_nodes_of_their_client`.
