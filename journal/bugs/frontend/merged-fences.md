# The fences of many connections exceeded memory, and merging them lost the order

**Found by** the author of an earlier fix, while looking for other memory that connections hold outside the budget.

**Symptoms.**

| Trigger | Effect |
|---|---|
| 4,076 connections each pipeline 100 `GET`s with an outdated map | A node of 128 MiB reached 182 MiB. |
| A connection's fences have merged, and its slots arrive in the middle of a pipeline | In a unit test, 124 of 200 keys existed after `SET` and `DEL` had both succeeded. |
| They have merged | Commands for all other slots were refused too. |

**Cause.** Each connection could keep 18 to 64 KiB of [fences](commands-overtake-a-refused-command.md) whatever the budget had left. Beyond that they
became one fence for all slots. Its anchor was the command that happened to cause the merge, so a successor's retry could end it before
those of the earlier commands had run.

**Fix.** Once the budget is exhausted, a connection's fences merge if they exceed its equal share. The merged fence has a bitmap of its slots, and no anchor.
A command for a slot that another node leads is redirected as usual. The first one for a slot of this node becomes the anchor and is redirected once. Until it returns, the other
commands for those slots fail with `ERR the order of this command`. No command that could still run is then overtaken. A client that retries one command at
a time after its pipeline gets no error. The 4,076 connections now raise the node's peak by 15 MiB instead of 71.

On real nodes of 128 MiB, each with 1,000 connections that held fences, three clients sent 600 `SET`s and then 600 `DEL`s during 14 moves:

| | Before, two runs | After, three runs |
|---|---|---|
| ioredis 6: keys in the wrong order | 46, 392 | 0 |
| ioredis 6: errors | 14,374, 5,043 | 79, 92, 28 |
| node-redis 5: keys in the wrong order | 51 of 15,000, 72 of 34,000 | 0, 97 and 1, each of about 500,000 |
| redis-py 4.3: either | 0 | 0 |

node-redis also [reorders by itself](commands-overtake-a-refused-command.md#open-node-redis-retries-at-the-old-leader) without merged fences. These runs were not traced.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Merge earlier, and change nothing else | The memory fitted, but the wrong order would have become common. |
| No anchor, and redirect the other commands | The first successor became the anchor. The order was wrong from 30 keys on. |
| Keep the anchor, and redirect the other commands instead of failing them | No error remained, but `NoRetryOvertakesAnEarlierCommand` failed: a key existed after its `SET` and its `DEL` had succeeded. |
| Keep each slot's anchor in 8 bytes | Not built. It only raises the limit, since a connection could still hold 128 KiB. |
| Never merge | Not built. It is exact, but each connection could hold 4 MiB. |
| Fail a command for which there is no room for a fence | Not built. An old leader would fail commands in an ordinary move, although its slots do not return. |
| End a merged fence only by its timeout | Not built. At that moment some redirected commands are on their way, and later ones overtake them. |

**Why the error stays.** After a merge the node does not know a slot's first refused command. In the cycle `DEL`, `SET`, `DEL`, `SET` it cannot tell whether that was
the `SET`, whose first retry took a detour, or the `DEL`. A retryable refusal only continues the cycle, so the node must guess or fail one of them.

**Cost.** While the budget is exhausted, a pipelining client can get errors that it does not retry, if the node leads a slot that it has just refused.

**Tests.** `MergedFenceTest`. Its `DISABLED_RefusesOnlyWithRetryableErrors` shows the error.

**Since 0.4.0.** With [forwarding](../../decisions/frontend/resp-forwarding.md), RESP has no fences. Those of batch connections still merge: `FencesOfManyBatchConnectionsStayNearTheBudget`.
