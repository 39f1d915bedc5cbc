# The Python client

## Problem

Through redis-py with hiredis, 1,000 rows cost 6.7 ms, against 0.26 ms in C++. The target was 80% of the C++
rate and 10 times redis-py's. All figures are from one thread, three 2-core nodes on loopback and 512-byte
rows, on a shared machine where equal runs differ by up to a factor of two.

## Blocking calls

NumPy allocates the result, and the C++ client writes into it with the GIL released. The module uses the
buffer protocol and not pybind11's NumPy header, which in Debian's version predates NumPy 2. The checks of
IDs and rows are in Python and cost about 7 us per call (31 against 24 us for one row).

| Series, 1,000 rows | Python, us | C++, us | Share of the C++ rate |
|---|---|---|---|
| 3 repeats | 485 | 421 | 87% |
| 3 repeats | 302 | 322 | 107% |
| 5 repeats | 330 | 258 | 78% |
| 31 repeats, twice | 377, 382 | 312, 315 | 83%, 82% |
| 25 shorter repeats | 285 | 316 | 111% |

A wrong guess was that a fresh 512 KB result causes page faults. There were none per call, and `out=` gained
nothing (296 against 272 us).

A get of 50,000 rows cost far more per row than one of 1,000, in C++ too. For 131,072 rows in batches of one
size, the median ns per row were 459 at 1,024, 421 at 4,096, 418 at 16,384 and 747 at 65,536. Tables now
send at most 16,384 rows per batch, which still gives each of 200 nodes 80. That alone took 747 to 376 ns.

Ctrl-C needs the wait to end without leaving the client a pointer into a freed array. Submitting
asynchronously and waiting in Python would put a second thread on every call's path. So the C++ driver polls
a callback every 50 ms and cancels that one batch.

## asyncio

The background thread appends a finished call to a queue and signals an eventfd. It never takes the GIL, so
it cannot deadlock with a fork or with the interpreter's exit. This was the worst gap. Microseconds per
call in three alternating runs:

| Variant | 1 key | 100 rows | 1,000 rows |
|---|---|---|---|
| No thread spins | 168, 129, 136 | 235, 245, 188 | |
| The background thread spins | 75, 65, 68 | 118, 205, 125 | 425, 486, 434 |
| The event loop also polls for 200 us (chosen) | 35, 42, 38 | 95, 98, 80 | 304, 399, 376 |
| For comparison, `PING` on an asyncio stream | 54, 43, 57 | | |

Polling also lowered the CPU time of a one-key call, from 98-113 to 70-83 us, since the background thread's
spin ends sooner. With 16 concurrent tasks the variants were within the noise of each other.

A lone asynchronous get of 1,000 rows still takes 1.4 to 1.8 times as long as a blocking one. The likely cause
is that another core writes the rows. Receiving on the loop's own thread was not built: it would put the
parsing on the thread that limits an asyncio server.

## Packages

Debian 12 has no scikit-build-core, so setuptools runs the project's CMake files, and the list of sources
stands once. The wheel carries Debian's shared Abseil, fmt and xxHash (1.1 MB in all); static linking would
need a second build configuration, since Debian has no static fmt. C++ users get a shared library that exports
only the public classes, because a static one would need all of those development packages.
