# Stalled TLS handshakes kept new clients out

**Found by** an independent model tester of the input guards.

**Symptom.** 400 connections that sent a ClientHello and nothing more kept every new client from connecting to a node of 256 MiB.

**Cause.** A stalled handshake kept one of 32 slots for 500 to 750 ms, so the FIFO queue advanced by 50 per second, and its delay
exceeded the client's timeout.

**Fix.** The time that a handshake may wait for its peer, while others wait for a slot, now adapts. Each stall lowers it by a
tenth, down to 25 ms. Each completed handshake raises it by a quarter, up to 500 ms, and 5 s without a stall restore that.

Serving the newest job first was rejected, because the attacker's reconnections are usually the newest. A timeout that depends on
the queue's length was too, because it would fail real clients when a fleet reconnects at once.

**Cost.** During such an attack, a client with a round trip above 25 ms may need several attempts. An attacker who also exceeds
the rate at which the threads compute handshakes still delays clients.

**Test.** `TlsStreamTest.StalledHandshakesShortenTheContendedTimeout`.

## When the thread is the limit

A rerun of the finder's script on a busy machine failed again, in 5 of 6 runs. The handshake thread was 87% busy at 200 handshakes per
second, because the machine's OpenSSL configuration prefers P-384. The queue of 400 then takes 2 s, which is the client's timeout.

Taking the newest and the oldest waiting job in turns was built and removed. About one attempt in four then connected in 50 ms, but 2 of
12 clients failed for 10 s, against none of 12 in FIFO order in the next run. With 900 stalled connections no order helps: they exceed
the budget of unauthenticated connections, so the node closes the oldest 8,000 times per second, a real client's among them.

## Sharing by source address

No order of anonymous connections tells a client from an attacker, but their addresses can.

| Resource | Rule |
|---|---|
| The handshake threads | New jobs start in turns by source address. |
| The shortened timeout | It spares a job whose source has none waiting, unless more sources wait than there are slots. Without that condition, an attacker with one connection per address would have 500 ms again. |
| `max_connections`, and the budget of unauthenticated connections | The oldest connection of the source that has the most is closed. Among equal sources that is the oldest of all, as before. |

With the finder's script and its 900 stalled connections from 127.0.0.2, 8 of 8 clients connected in 40 to 60 ms. Before, all 8 failed after 10 s.

**Cost.** One `getpeername()` per connection and one per handshake, and a few tree nodes per unauthenticated connection.

**Remainder.** An attacker who shares the clients' address, as behind a proxy, or who has as many addresses as connections, still keeps them out.
The peer port shares its handshakes by address, but still closes its oldest connection.

**Tests.** `tests/integration/test_unauthenticated_sources.py`, and `TlsStreamTest.HandshakeOfAnotherSourceNeitherQueuesBehindNorTimesOutEarly`.

## Nodes without a password

An independent model tester of that fix held 900 stalled handshakes against a node with client certificates and no password. 37 of 60 clients of
another address were refused.

**Cause.** `AcceptConnection` counted a connection as authenticated from the start if no password was required, so it was never
evicted. One that sent no byte at all had no timeout either.

**Fix.** Where TLS is required, a connection is unauthenticated until its handshake ends. The stream reports that itself, because a pooled
client may send no request for minutes. The tester's script now serves 60 of 60 clients. With `tls = "optional"` and no password, anyone may
hold plaintext connections, so nothing changes.

**Cost.** Such a node closes a connection that has not finished its handshake 5 s after it was accepted, as one with a password does. An independent model tester's
slow process that opened 800 connections at once had 7 served instead of 355, in one run each on an overloaded machine. That limit is the likely cause, which was not confirmed.

## Stalled handshakes from the clients' address

**Cause of the total lockout.** Handshakes start in order of arrival, and the eviction closed the oldest. Once new connections arrived faster than
one handshake takes, each was closed while the thread computed it, so *none* completed.

**Fix.** The eviction spares the older half of the source's connections, up to 512, and closes the next. A connection that reaches that half
keeps its position until it is served. The finder's script, against a node of 256 MiB on a busy machine, with P-384 and a native client that tries for 10 s:

| Stalled connections | Reopened per second | Clients that connected before | After |
|---|---|---|---|
| 400, below the node's limit of about 650 | 350 | 3 of 3, in 1 s | Not affected |
| 900 | 13,000 to 17,000 | 0 of 11 | 5 of 8, in 2 to 8 s |
| 3,000 | 13,000 to 16,000 | 0 of 8 | 3 of 8, in 2 to 3 s |

**Why the rest stays open.** Until the node has spent a key exchange and a signature on it, a stalled connection sends the same bytes from the same
address as a client; it can run the same library. Any policy therefore serves both with the same probability, which is at most the rate of handshakes divided
by the rate of arrivals. That was about 2% per attempt above, and the fix reaches it.

| Option | Defect |
|---|---|
| A `HelloRetryRequest` before the key exchange | It stops only an attacker who replays one ClientHello, and costs every client a round trip. |
| Queue accepted sockets instead of closing any | The wait exceeds a client's timeout at about 700 connections on this machine, and then nobody connects. |
| Stop accepting while the node is full | Other addresses would wait in the same kernel queue. |
| Close a random connection | A plaintext client would lose its guaranteed time to send its password. |

**Cost.** In a flood from its own address, a client is sure to survive only half as many later connections on a small node.

**Tests.** `tests/integration/test_stalled_handshakes.py`. Its last test shows that remainder, and is expected to fail.

## Stalled handshakes from many addresses

A second model developer reviewed the argument above. It holds for one address, but not for many: the node knows from which addresses clients have authenticated, and an
attacker without a credential cannot add to those.

**Fix.** A node remembers the last 10,000 such addresses. All others count as one source against each of them when a connection is evicted, and together get every other turn of the
handshake threads. Within either group the old rules apply, so a known address cannot keep a new one out. A strict priority was rejected for that reason.

Connections from 10,000 addresses sent a ClientHello and stalled, against a node of 256 MiB. A client made 20 attempts of 1 s, with 900 and with 3,000 of them open:

| The client's address | Before | After |
|---|---|---|
| Has authenticated | 0 and 0 | 20 and 20, within 56 ms |
| Is new | 0 and 0 | 0 and 0 |

**Cost.** Up to about 250 KiB per node. At `max_connections`, a new address is evicted before a known one.

**Remainder.** An address that is new to the process, as all are after a restart, equals the attacker's until its handshake ends.

**Tests.** `test_address_that_has_authenticated_survives_stalled_handshakes_of_many_others` fails without the fix. `TlsStreamTest.HandshakesOfKnownSourcesGetEveryOtherTurnAndTheFullTimeout`
covers the threads.
