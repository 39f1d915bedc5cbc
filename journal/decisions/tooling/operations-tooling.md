# Local clusters, configuration, lint and integration tests

All timings are from a 32-vCPU machine with a load average of 30 to 50 from other builds, one run
each. They show orders of magnitude only.

## Identifying the processes of a local cluster

A PID file alone can name an unrelated process after a crash or a reboot. The record therefore holds
the PID, the start time and the boot ID. The tool opens a pidfd first and compares the record second,
so the check and every later signal refer to the same process.

Two cases follow from scripts that run `kill -9` and then `start-node` at once:

- The killed process may still exist. Its pending SIGKILL shows in `/proc/PID/status`, so the tool
  waits for the exit instead of reporting the node as running.
- The kernel tears an io_uring down asynchronously, so the port may outlive the process. The port
  check retries for 1 s. That is also how long the error for a port in use takes.

`local start` asks every node for the cluster's health, because only a restarted node is sure to
have a map that knows of its restart. It initializes etcd only once per directory: doing so after
etcd has lost its data would create a second cluster over the same disks.

## Ports and pinning

| Option for peer ports | Result |
|---|---|
| Client port + 10,000, as in Redis | Collides with a cluster 10,000 ports away, and fails for a high `--base-port` |
| Directly after the last client port | Leaves no port for `add-node` |
| After room for max(40, nodes + 16) client ports (chosen) | Up to 24 nodes within 100 ports; 200 nodes within 434 |

200 nodes of 1 core and 64 MiB were healthy after 10.9 s and stopped in 5.3 s.

Without `--cpus`, local nodes are not pinned. Any default list would put the polling threads of two
clusters on the same processors.

## Configuration

One table defines each key's name, default, description and parser; flags and TOML values both
become text for that parser. `memory` and `disk` have no default, since a small one would silently
cripple a large machine. `512M` and a duration without a unit are refused as ambiguous. Of 30
re-saved variants of a configuration file, 16 gave the expected result, and 14 were refused with
their cause: values that are no size, missing keys, and forms that TOML forbids. None was misread.

## The cost of clang-tidy

Each check visits every library header of every file. Parsing `local_commands.cc` takes 5 s, and the
first set of checks added about 37 s on the slowest file sampled, 19 s of it in
`performance-unnecessary-value-param`. Without that check and eleven others that are slow for what they
find, all 252 files take 34 CPU minutes. An uncached build of the test preset takes 25 CPU minutes.
`google-readability-casting` was dropped because it reports conversion operators as C-style casts.

## Clients that never read

The first version of the test opened 40 connections that request a 1 MiB value without end, on a
128 MiB node whose connections share 2.25 MiB. It failed: another client's 1 MiB put was refused as
retryable. The refusal is documented, but measuring showed worse: small requests stalled too.

| Clients that never read | Slowest small get and put of another client |
|---|---|
| 1 | 8 ms |
| 5 | 16 ms |
| 40 | 13.2 s |
| 40, after the change | 5.5 s |
| 200, after the change | 7.3 s |

Such a client is recognized only after it has held a reply for 2 s, so they were evicted one or two
at a time, while the input of the others exhausted the budget and paused every connection. Now a
connection that holds pipelined input is closed after waiting 5 s for reply memory. In the
simulated test with 60 such clients, a reader that arrives 15 s later waited 55 s before and waits
less than 4 s now. The stall of some seconds remains.

The integration test was changed as well. With 40 such clients it now retries a 1 MiB put after the
documented refusal, since whether that refusal occurs depends on timing. A new case with one such
client accepts no refusal, and small requests are never refused in either.

An independent check restored the strict assertion for 40 clients. It failed 5 of 8 runs with RESP
clients and none of 8 with batch clients. So the replacement is weaker than the first version, which
asked for more than the server promises: the wait for memory is bounded, and each client that never
reads holds the overdraft for a second or more. `docs/commands.md` states that limit.
