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
