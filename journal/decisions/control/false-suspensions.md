# Suspending only for delays that requests meet

## Problem

[Judging by delay](slow-nodes.md) suspended nodes that had no client. Sanitizer builds did so in 2 of 2 runs of the smoke tests, and logged "serving core has stalled".
One run of all tests on a busy machine had seven `slow_*` suspensions, and a drain failed because the node that received its copies dropped out.
Each false verdict starts a reconfiguration of thousands of slots, which causes the next.

| Cause | How it was known | Change |
|---|---|---|
| A reconfiguration is seconds of work, unevenly spread. | Earlier logs | No score while a node has 512 pending slots, and for 2 s afterwards. Its peers also wait 2.1 instead of 0.6 s for its answers. This replaces the exemption for the peers of a returning node. |
| A node that starts or receives copies is busier than its peers. | The failed drain | No score without a vote, nor for the ends of a transfer under a low load. A disk that no request waits for may stall for 8 instead of 2 s. |
| 35 ms for 0.9 s sufficed, even if no request waited. | Reading | Under a low load, a score rises at the rate of its delay per second, and at 0.4 at most. |
| Background tasks made a core count as active. | Reading | Only lookups and peer messages do. |
| A busy control loop delays its own heartbeats, which counted as a slow network. | Reading | The loop's busy time and lateness are subtracted. |
| A core was stalled if a query had no answer for 1 s. | A trace: one core finished 16,000 tasks, none over 44 ms, in the 3 s for which its answer was missing. | A core is stalled only if it finishes no task. |
| A node of a saturated cluster trailed by 1 s. After its suspension, writes timed out. | One ThreadSanitizer run | A node that waits for its processor, but is no outlier, may trail for 12 s. |

## Options

| Option | Result |
|---|---|
| A reconfiguring node reports no delays | Rejected on paper. Its zeros would lower the median against which the others are judged. |
| No suspension below a request rate | Rejected on paper. A slow disk lowers the rate of the clients that wait for it to a few per second. |
| Longer evidence at every load | Rejected on paper. The 1.5 s target for updates has no room for it. |
| Longer evidence only under a low load | Chosen. |

## Wrong guesses

- I expected one long task behind the stalls. The query or its answer waited in a queue; I did not find out which.
- The request rate seemed to define a high load. In 1 of 1,000 seeds, a disk saturated at a low rate. Each operation took only 100 ms, but a put waited for over 4 s.
  A write that has waited for 0.5 s now counts as a high load too.

## Costs

A node that is paused or cut off during a large reconfiguration fails over 1.5 s later. One that exits still does so at once. A fault in the first 3 s of a high load is found up to 3 s later.

## Results

The 59 smoke tests, on a busy machine: five AddressSanitizer clusters on 12 processors, or three ThreadSanitizer clusters on 8. Each row adds to the previous one, so the rules of a row were not measured singly.

| Rules | Build | Load average | Runs that passed | Suspensions | Nodes marked down |
|---|---|---|---|---|---|
| Those about scores | Address | 187 | 0 of 1: two clusters did not start | 0 | 69, with 180 stalls |
| Stalls by tasks; the longer timeout | Address | 83 | 1 of 1 | 0 | 1 |
| | Thread | 105 | 0 of 1 | 2, `trailing` | 0 |
| Transfers, idle disks and trailing | Address | 28 to 52 | 3 of 3 | 0 | 0, 1 and 1 |
| | Thread | 34 to 46 | 3 of 3 | 0 | 0 |

The load fell between the rows. The test that had failed under ThreadSanitizer also passed once without the rule for trailing, so only a unit test shows that rule's effect.

Real faults are still found. These are the stress test's unchanged workloads, one run each, at a load average of about 100. None dropped a batch.

| Fault of one of three nodes | Slowest lookup, s | Slowest update, s | Named as |
|---|---|---|---|
| 0.2 processors | 0.35 | 1.07 | `slow_cpu` |
| 60% of the disk writes | 0.10 | 1.02 | `slow_disk` |
| 40% of the disk reads | 0.09 | 0.12 | `slow_disk`, for a third of the time |
| 4% packet loss | 0.40 | 0.60 | `slow_network` |
| 70% of the bandwidth | 0.01 | 0.03 | Never. Clients steer their reads away, so hardly any delay remains. |
| Killed, under each workload | 0.02, 0.04 | 0.33, 0.34 | `down` |
