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

## Open: nodes without a password

An independent model tester of that fix held 900 stalled handshakes against a node with client certificates and no password. 37 of 60 clients of
another address were refused. `AcceptConnection` counts a connection as authenticated from the start if no password is required, so it is never
evicted. The untried fix is to count a TLS connection as unauthenticated until its handshake ends.
