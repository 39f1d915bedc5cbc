# Open: four resends that look like new writes

**Found by** a review of the [resend guard](../../decisions/frontend/resend-guard.md). Nothing was built for them. Since such arguments
have been wrong before, each row names all the evidence that the nodes have: the bytes, addresses and times of the segments, and the
kernel's state of each socket.

| Resend | Another execution with the same evidence | What a refusal would cost |
|---|---|---|
| A proxy has read the reply, and closes cleanly after its client has given up. | The proxy has passed the reply on, and its client closes and later writes the same again. There is no fault. | Every repeated write of a client with short connections. A FIN that precedes the reply differs, and is [used](proxy-hides-a-client-timeout.md). |
| It overtakes its first attempt within 100 ms, and the first connection still acknowledges. | Two live connections send equal writes together. There is no fault. | Concurrent equal writes would fail, or run one per round trip. |
| A new equal write arrives first, and gets the error. | The first is the resend, and the second is the caller's repetition after the error. | The write could never be repeated within the window. |
| It comes from another address. | Another host sends the same write after the first host has lost a connection. | One error for every host that sends that write, and a report about other hosts' connections before each equal write. |

The first two cannot be fixed, since a write without any fault must succeed. In the third, the write that got `UNKNOWNOUTCOME` may take
effect at any later time, and the resend takes its place: the writes that take effect are no more than the calls.

**The fourth is not a proof.** A fault precedes both executions, so refusing is allowed. It needs a fingerprint whose hash omits the
address, a table that is ordered by that hash first, and one refusal per address instead of one per lost write. Stored origins would no
longer match. It matters behind several proxies or a pool of NAT addresses, and there was no time to build it.

**Tests.** `test_resend_is_refused` is expected to fail for the proxy, the equal write and the address. The overtaking needs a race of under
100 ms, and has none.
