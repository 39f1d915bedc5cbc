# Later commands overtook a redirected or refused one

**Found by** three independent model testers, of clocks, of the Redis protocol and of recorded histories.

**Symptom.** A redis-py pipeline of `SET`, `GET` and `DEL` succeeded and left the key present. It happened when a node became the
leader in the middle of the pipeline, and when a large `SET` got `TRYAGAIN` for memory. After `UNKNOWNOUTCOME`, a replaced leader
also answered the pipeline's `GET` with the old value, although the write had committed elsewhere.

**Cause.** The node decided each command by itself, and clients retry only the refused ones, which then run last. A refused
*read* has the same defect: the retry of `GET` in `GET`, `DEL` finds nothing.

**Fix.** `SlotOrder` has two parts, because a later request can be in two places.

| The later request | Mechanism |
|---|---|
| Is on the owner core, or on its way | The connection's writes to a slot form a `WriteChain`. An interrupted write cancels its successors by expiring their deadlines, so the replicator needed no change. |
| Has not started | A fence on the connection's core refuses it. |

All of them get the same kind of error where possible. ioredis retries `MOVED` at once and `TRYAGAIN` after 100 ms, so `MOVED`
behind `TRYAGAIN` would reorder them again. `DISKFULL`, `OOM` and limit errors set no fence, since no client retries them.

Two refusals can come after a later write has started, and are therefore not retryable any more. A read whose record proves
corrupt gets `ERR`. A failed condition that times out in the log, with a successor appended behind it, gets `UNKNOWNOUTCOME`.

**When a fence ends.** RESP does not mark the end of a pipeline, and TCP does not tell whether the client has read a reply, so no
rule is exact. These were considered and rejected:

| Rule | Defect |
|---|---|
| When input and output have drained | redis-py sends a pipeline in pieces of 6 kB, and the node is often faster. A shared ioredis connection may never drain. |
| Only after a fixed time | redis-py uses up its 16 attempts in 0.4 s. |
| Only at the retry of the refused command | After `MOVED`, the retry usually goes to another node. |
| Close the connection | Clients then resend writes that have taken effect. |

A fence ends with a command that was not in the socket when the refusal was sent, if that command repeats the refused one, or
comes 500 ms later, or the connection has never pipelined. A new command that the fence refuses passes at its own first retry. A
fence also ends after 30 s, for a socket that never drains. What remains is a client that stalls for over 500 ms inside a pipeline
without reading, while the slot becomes available.

The first version failed the ioredis test in one of three runs. ioredis sends each command by itself, so `SET` and `GET` got `MOVED` in
separate receives, and the fence awaited the latest of them. It refused the returning `SET`, and took the `GET` behind it for the retry.
The fence now keeps the first command. Once it has refused a late command, it awaits that one's retry, and its 500 ms start again.

It also answered `TRYAGAIN` once the node served the slot. A trace of ioredis, and an independent model tester, showed that it retries
each such command at a random node, so the fence itself reordered commands in a planned move. A fence now repeats its `MOVED`, and the
old leader sends the client back. `MOVED` to the node itself would save that hop, but by its source redis-py 4.3 then marks the node as a replica.

That tester then passed the fence with 20 MB on a slow link, in two ways: the 500 ms ended in the middle of the
pipeline, and commands were compared without their long values. The 500 ms now also count from the latest receive that ended inside a
command or left input behind, and 4 KiB of a value are compared. A command that occurs twice in such a pipeline is still taken for a retry.

One case is ambiguous: a late command X, followed by one that equals the first refused command. Either X was the rest of the old
pipeline and the other is the retry, or X is new and the other is its successor. The two need opposite orders. The fence decides by
whether X is closer in time to the refusal or to that command. A client that waits for each retry, as redis-py does, is safe either way.

**Still open for ioredis at that point.** With 200 keys in flight on one connection and six moves, 1 of 43 runs still returned `OK`, null and 0 for
`SET`, `GET` and `DEL`. That run has no trace, and 40 further runs with tracing passed. The ambiguous case is the likely cause. The next thing to try is to keep a new leader
from redirecting a slot that it is about to lead, so that a planned move sets no fence there. ioredis can also reorder commands that get
a real `TRYAGAIN`, which the server cannot prevent.

In the batch protocol, a fence covers only what the node had received. The native client orders no overlapping calls, and a
longer fence would delay the other threads that share its connection.

A connection can have a fence for each slot. Their memory is charged, and they [merge](merged-fences.md) if the budget runs out.

**Cost.** One hash table entry per slot with writes in flight, now also in the batch protocol, and 24 bytes per write. After a
refusal, a pipelining client can get `TRYAGAIN` for that slot until it retries a refused command, or for up to 1 s if it never does (30 s if its input never pauses).

**Tests.** `tests/unit/frontend/slot_order_test.cc`, `test_follower_serves_no_read_behind_a_redirected_write`, and
`tests/clients/test_pipeline_order.py` with redis-py, and with ioredis, where it may fail.

**Next found: a gap inside the pipeline that is longer than the retry takes.** An independent model tester of the frozen code sent `SET`,
and `DEL` 400 ms later, and retried both in order. The fence refused the retried `SET` and admitted the `DEL`, in 5 of 8 attempts with
plain RESP and 6 of 8 with ioredis. `IsRetry` takes the first late command for the start of a new pipeline unless it was closer in
time to the refusal. The node sees the same commands for a pipeline `SET`, `DEL` that is retried, and for a `SET` that went
elsewhere and a new pipeline `DEL`, `SET`. Accepting the refused command whenever it arrives together with others would fix the first and
break the second, so it was not applied. Two unit tests wait 25 ms before their retry, which avoids this case;
`DISABLED_PromptRetryKeepsTheOrderOfAPipelineWithAGap` shows it. Untried: answering the ambiguous case with an error that no client retries.

## Second attempt

**What no server can do.** A node sees only the bytes of a connection and their timing. A client that has read no reply can send exactly
what one that has read them sends. So each of these pairs looks the same, and needs different answers:

| The node receives | One client | The other client |
|---|---|---|
| X (refused), X, Y | Retries X, then sends Y. Both must run, or no retry ever succeeds. | Has the pipeline X, X, Y, and retries the first X last. |
| X (refused), Y, X | Has the pipeline X, Y, and retries X. | Ran X on another node, and has the new pipeline Y, X. |
| X (refused), then new commands for ever | Never retries, and must be served within a few seconds. | Has a long pipeline, and has read nothing. |

An error instead of a guess resolves only the second pair. `ASK` would mark a retry with `ASKING` and resolve the first, but the documents
promise that it is never sent. It would not resolve the second, since Y's `ASK` takes one hop and X's `MOVED` two.

**The ioredis failures were not the fence's guess.** A trace of every send, with its node, showed three first attempts of one key going to
different nodes. When a node leads no slot any more, ioredis closes its connection to it, and resends whatever was in flight at random
nodes. It does the same after a crash. No node sees such commands on one connection. The fence could provoke this, by redirecting to an
old leader that had lost its last slot, so it now prefers a node that leads slots. With moves that leave every node some slots, the old
code had no wrong answer in 60 moves and 77,000 pipelines of ioredis, so the one failure in 43 runs is not explained for certain.

**Fix.** `RetryDetector` keeps the latest command that may begin a pipeline, the *anchor*, and four earlier ones.

| Situation | Answer |
|---|---|
| The anchor returns, and no earlier anchor has come since | It runs. |
| One command comes alone three times in a row, or the anchor twice | It runs. Such a client waits for each reply and retries in order, so redis-py needs no guess and never gets the error. |
| X, Y, X, and X cannot have run elsewhere: it got `TRYAGAIN`, or its target is down | X runs. If it is not alone, it is refused once more, because it may be a repetition in the pipeline. |
| X, Y, X, where Y came within 100 ms of X's refusal, and sooner than X came again | The same. This is a leader change in the middle of a pipeline. |
| X, Y, X, Y, where X followed Y sooner than Y returned | Y runs. This is a new pipeline. |
| Any other cycle of X and Y | If X has Y's key, the commands for that key from X to Y fail with an error that no client retries. Otherwise Y runs, as before: with several keys, a new pipeline is by far the likelier cause. |

A fence now ends by the sum of the client's pauses between complete commands, each counted up to 250 ms, so one pause of up to 30 s no longer
ends it. Time inside an incomplete command does not count, but no longer restarts the count either.

That restart was a bug of its own. An independent model tester moved one slot under valkey-glide with 20 kB values: some receive always
ended inside a command, so the fence lasted 30 s, and glide had given up on the one command that could end it. The new leader redirected it
in a cycle for 28 s. Now the pauses end the fence, and a new command also replaces an anchor that has not returned within 500 ms. After 500 ms
a fence answers `MOVED` instead of `TRYAGAIN`, which node-redis does not retry, and it never names a node that is down while another is up.

**Failed attempts.** All were run with ioredis 5 and 6, node-redis 5 and valkey-glide, which sent `SET`, `GET` and `DEL` without waiting.

| Attempt | Result |
|---|---|
| A pause counts as at most 20 ms, and a new pipeline is assumed only after 5 s or 100 ms of input | Fences survived until their slot returned. 11 planned moves gave 37 errors, and the extra redirects reached nodes without slots. |
| A new pipeline is assumed only after 500 ms or 8 receives, so that the gap of 400 ms never needs a guess | node-redis got 96 errors in about 10 failovers. Leader balancing gives X, Y, X within a millisecond of the refusal. |
| Fail every command from X to Y, whatever its key | An independent model tester had 48 tasks share one client, each awaiting `GET` or `SET` of its own key. Their repeated `GET`s formed cycles, and up to 481 commands failed in 48 moves. |
| The 500 ms of an anchor count from its first arrival | On an overloaded machine a retry took longer, and was refused as possibly early. Its successor became the anchor: 44 errors and 2 wrong answers in 21,000 pipelines. |
| Holding at the next leader, or at the old one until the next serves | Not built. The old leader redirects only after the next has sealed the slot, so that one holds already. By its source, ioredis applies one `MOVED` to a whole range, which sends other slots to a node too early. |

**What remains.** The first pair. The second, if X and Y have different keys and the client retries them together. The third, beyond two pauses or 500 ms of steady input. And the fifth rule is a guess: it is wrong if a client
pauses inside a pipeline, the slot arrives meanwhile, and the node is so late that it reads Y and the retry of X together. The tester's ioredis script
reached this state twice on a machine with a load of 120, and got the error once and the wrong order once.

**Cost.** A fence of an idle connection stays for 30 s, and keeps the connection on its core. It takes about 130 bytes. If its slot returns
in that time, the first command is redirected once. A client that never retries is refused up to three times. valkey-glide gives a
command up after three retries, so it passes more `MOVED` errors to its callers. Four clients that used only four slots, of which one moved every
0.7 s, had 232 and 994 in about 150,000 commands, against 24 before, and a task had no success for up to 4.3 s instead of 0.8.

**Tests.** `SlotOrderTest`, whose two waits of 25 ms are gone, and `test_pipeline_keeps_its_order_across_a_long_pause`.
`DISABLED_RefusesAnImmediateRepetitionOfTheRefusedCommand` shows the first pair.

## Two errors that stay

**glide's `MOVED`.** If glide gives up the command that has become the anchor, the fence refuses its other tasks until the anchor is replaced after 500 ms.
`DISABLED_ServesOtherTasksAfterTheClientHasGivenUpOneCommand` shows that. Letting another returning command end the fence would let Y overtake X whenever
X's detour is slower. Ending idle fences sooner would bring back the wrong order after a long pause. Both trade a retryable error for a wrong answer.

**`ERR the order of this command` without retries.** A tester's client that never retried got it six times in one failover. A client that repeats
its commands for one key by itself sends the cycle X, Y, X, Y too, so the node cannot tell it from one that retries. Those commands would otherwise have got
`MOVED`, and have no effect either way. Only the documents were wrong.

## Open: node-redis retries at the old leader

A check of the [merged fences](merged-fences.md) had node-redis 5 send 600 `SET`s and then 600 `DEL`s without waiting, while 4,000 slots moved. In 3 of 6 runs without
merged fences, one of them with the programs before these fixes, up to 36 of 500,000 keys had their `DEL` run first. All five traces were alike:

1. The old leader redirects the `SET`. The `DEL` is already on its way there.
2. node-redis reloads the map, still finds the old leader, and sends the `SET` there again, behind the `DEL`.
3. Both are redirected, and the new leader receives `DEL`, `SET`.

The map is outdated if the reload began before the slot's redirect, since all commands share one reload, or before the old leader
[names its successor](topology-contradicts-a-redirect.md) for the whole range. A more current topology cannot close the first window. The old leader
could fail the second `SET`, but it is also what a client with an outdated map sends in the pipeline `SET`, `DEL`, `SET`, in any ordinary move. That was not built.
`DISABLED_DoesNotRedirectARetryBehindItsSuccessor` shows the case.

**Since 0.4.0.** The RESP fences and `RetryDetector` are deleted in favor of [forwarding](../../decisions/frontend/resp-forwarding.md). Write chains and the fences of the batch protocol remain.
