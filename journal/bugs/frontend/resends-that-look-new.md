# Four resends that look like new writes

**Found by** a review of the [resend guard](../../decisions/frontend/resend-guard.md). Three stay open. Since such arguments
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

The third is also a proof. Let the first attempt be lost, and let two equal writes follow on new connections, the second after the reply to the first. Either
the first is the resend, or the second is. The segments are the same, so both must be refused, and by induction every later one. Whichever repetition a
node admits is the resend in some execution.

## Fixed: another address

The fourth was no proof, since a fault precedes both executions. It matters behind several proxies or a pool of NAT addresses.

**Fix.** The hash of a command no longer includes the address, and records, pipelines and recent writes match without it. Each lost write and each
pipeline has two refusals: one for its own address, and one for all others together. Another host's equal write therefore cannot use up the refusal of
the usual resend, and a fleet gets one error instead of one per host.

| Option, on paper | Defect |
|---|---|
| One refusal for any address | Any host's equal write would let the usual resend through. |
| One for each address | A lost `DEL` of a lock fails once on each of 3,000 hosts, and needs a record for each. |

**Cost.** Equal writes of different hosts await each other's reports, as those of one host did. An independent model tester of the fix measured a lock of 30 addresses at half its rate, and
showed that a client which does not read for 1.5 s now refuses the equal writes of other hosts (`test_slow_reader_does_not_refuse_the_equal_write_of_another_host`, expected to
fail). Ignoring their unacknowledged replies would miss the resend after a broken link; a report that tells a closed window from one was not built. A lost reply can cause two errors. The origins that an
earlier release has logged match no write, so a resend across the upgrade is not recognized. Both Bloom filters still match only the same address, so that their
false matches stay on one host.

**Tests.** `test_resend_is_refused[other_address]`, `test_other_addresses_share_one_refusal_and_leave_one_for_the_resend` and
`test_other_address_has_refusals_of_its_own` fail without the fix. `test_resend_is_refused` is expected to fail for the proxy and the equal write.
The overtaking needs a race of under 100 ms, and has no test.
