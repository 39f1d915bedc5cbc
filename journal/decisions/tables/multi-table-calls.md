# One call for the rows of several tables

## Problem

A model reads many tables for one request. With a call per table, 26 tables of 4 rows were 62 messages and 26 round
trips on three nodes: 15 times the time of 104 rows of one table. `asyncio.gather` sent as many messages.

## Design

Keys of all tables have one format, so the servers need no change. `RowCall` takes a list of tables, and a call of one
table is a list of one.

| Question | Choice |
|---|---|
| Merge concurrent calls in the client instead | Not built. It needs a delay before sending, and keeps the cost of 26 Python calls. |
| The catalog | Each table's lease is renewed once per second. Separate renewals would add 26 sends to one request per second, which is the p99 of a server with 100 requests per second. All that are due share one batch. |
| The timeout | A table's own methods apply it per batch, and bulk programs rely on that. The new calls have one deadline, which includes catalog reads. Rows that are unsent by then are not sent, so their outcome is known. |
| A dropped table | It fails only its rows. A ranker can then go on without one feature. |
| The IDs | The binding copies them, at 8 bytes per row. That replaced the checks for alignment, contiguity and overlap with `out`. |

## The cost per table in Python

`multi_table` with three 1-core nodes on an 8-vCPU VM; p50 in us, three runs.

| Version | 26 x 4 in one call | 104 rows of one table | Ratio |
|---|---|---|---|
| Python loops allocate the arrays and slice the mask | 107, 110, 119 | 65, 70, 79 | 1.63, 1.58, 1.52 |
| The binding does both (chosen) | 111, 107, 103 | 79, 73, 71 | 1.41, 1.47, 1.45 |

The two versions did not alternate, so only the ratios compare: the cost per table fell from 1.6 to 1.3 us. The rest is
mostly two NumPy objects and two buffer exports per table. NumPy's C interface would be cheaper, but pybind11 2.10 supports
only that of NumPy 1.

| Shape, chosen version | One call | asyncio | A call per table | Messages |
|---|---|---|---|---|
| 2 x 1 | 38, 38, 38 | 64, 63, 62 | 61, 59, 60 | 1.7 against 2 |
| 26 x 4 | 111, 107, 103 | 171, 156, 134 | 1,224, 1,208, 1,069 | 3.0 against 62.6 |
| 26 x 500 | 5,011, 6,072, 4,862 | 6,016, 6,192, 6,056 | 14,099, 19,265, 7,915 | 3.1 against 80 |

The first benchmark ran each variant once for a second, and found one call for two tables 18% faster than a call for
one. The variants now take ten turns.
