# TLS

## Problem

All traffic was plaintext. TLS must not allocate or stall on the serving loops, must fit the memory
limit with 3,400 clients, and must cost plaintext connections nothing.

## Records: `SSL_write()` or the ciphers directly

One message encrypted and then decrypted in memory, AES-128-GCM; the median of three runs, in ns. The
roofline is two passes of `EVP_EncryptUpdate()` without a nonce, header or tag.

| Bytes | Roofline | Own record layer | `SSL_write`, `SSL_read` | The same, releasing buffers | Own, OpenSSL 3.6 | `SSL_*`, 3.6 |
|---|---|---|---|---|---|---|
| 34 | 62 | 443 | 1,127 | 1,250 | 198 | 675 |
| 540 | 263 | 676 | 1,343 | 1,470 | 302 | 886 |
| 4,096 | 1,707 | 2,233 | 2,860 | 3,041 | 676 | 1,383 |
| 16,384 | 6,745 | 7,185 | 8,417 | 9,412 | 1,794 | 2,899 |
| 53,000 | 23,666 | 22,966 | 27,214 | 27,302 | 6,050 | 9,761 |
| Heap per connection | | 2.5 KB | 45.6 KB | 13.5 KB | 2.6 KB | 39.1 KB |

The `SSL_*` runs used a BIO pair, whose extra copy a custom BIO would avoid.
Releasing buffers allocates for each record. Kernel TLS was not an option: the test kernel
lacks it.

The first version therefore exported the traffic secrets through OpenSSL's key log callback and did its
own framing, nonces and key updates. It saved 0.8 us per small message and a copy per large one. It was
then replaced by `SSL_read()` and `SSL_write()` over a custom BIO, with released buffers ("Let OpenSSL
protect the records"). Three alternating closed-loop runs of 1 s, on three 1-core nodes of a busy machine,
in M lookups/s:

| | Own record layer | OpenSSL's |
|---|---|---|
| Main job | 1.67, 1.43, 1.31 | 1.48, 1.38, 1.04 |
| Cached batches | 4.03, 4.18, 3.50 | 4.12, 3.42, 3.35 |
| Heap per connection | 2.5 KB | 18.3 KB; 23.2 KB with a client certificate |

The own layer is probably 10% faster under TLS, and 3,400 clients cost it 70 MB less. It lost anyway.
A nonce or key schedule bug there would void the encryption without failing any request, no OpenSSL
update would fix it, and an operator who requires "TLS by OpenSSL" would not get that. On a 256 GB machine
the memory is immaterial. The prices that remain: one `malloc` per record, and fewer TLS connections on
small nodes. The first attempt reserved an eighth of the memory for them, which left a 64 MiB node room
for only 5,000 keys; the TLS fault test caught it.

Session tickets are off. They would save a signature but not the key exchange, and a restarted node, the
cause of most reconnections, would have lost their key.

## Handshakes

| With OpenSSL 3.0 | Server | Client |
|---|---|---|
| X25519, a P-256 certificate | 297, 482, 408 us | 715, 1,321, 1,116 us |
| P-384 | 1,918 us | 2,331 us |

Either is far above a loop's 50 us, and 3,400 of them would stop the control loop's heartbeats. So
threads compute the steps, and the socket stays on its loop. Steps of started handshakes go first;
otherwise under overload every handshake would start and then time out. Dialed and accepted peers have
separate pools, because dialers that hold all slots of two nodes would wait for each other's acceptors.

The first measurement, 1.9 ms, looked like an overhead of the wrapper. The profile showed generic
big-number code: the test machine's `openssl.cnf` prefers P-384. Setting the groups in slotkv would
also override an operator's policy, and newer defaults such as ML-KEM, so it does not. Runs marked X25519
give the measured processes OpenSSL's defaults with `OPENSSL_CONF=/dev/null`.

| 3,400 clients at once, one thread | Result |
|---|---|
| X25519 | All connect in 1.53, 1.59, 1.47 s; with 3.6 in 1.26, 1.18, 1.17 s |
| P-384 | 1,734, 1,515, 1,337 connect within the 5 s timeout |

Single gets during these runs had a p99 of 90 to 93 us (X25519) and 53 to 81 us (P-384), against 93 us and
48 to 64 us in the same runs without handshakes.

## The stream

`TlsStream` wraps a stream after its first byte has shown TLS, so plaintext never passes through it.
Two cases needed more than wrapping:

- A partial record is memory that the connection never sees. Uncharged, it is 16 KiB per client beyond
  the limit. Charged, paused connections could hold the whole budget and never resume, so
  `HasUndeliveredInput()` lets the budget treat it as a partial request.
- Plaintext counts as sent only when the kernel has taken its records. Otherwise the backlog limits and
  the detection of clients that do not read would miss a chunk.

## End to end

These runs used the own record layer, on three 1-core nodes with a tmpfs and 300,000 keys. Other jobs loaded the machine's
remaining processors, and the same cipher loop ran at 2.1 to 4.7 GB/s depending on that load.

| Runs | Plaintext | OpenSSL 3.0 | OpenSSL 3.6 |
|---|---|---|---|
| Main job, p50 in us | 116, 146, 126 | 183, 205, 218 | 189, 161, 125 |
| Main job, p99 in us | 635, 426, 430 | 1,073, 1,008, 877 | 631, 520, 455 |
| Main job, closed loop, M lookups/s | 1.95, 1.54, 1.43 | 1.33, 1.07, 1.01 | 1.38, 0.93, 1.60 |
| Cached batches, M lookups/s | 4.73, 4.65, 5.06 | 2.26, 2.78, 2.31 | 4.10, 3.74, 4.19 |
| Single get, p50 in us | 18.8, 21.4, 21.5 | 26.1, 22.1, 24.8 | 24.2, 26.2, 24.2 |
| Cached batches at a quieter time | 8.14, 7.65, 6.67 | 4.57, 4.57, 4.70 | |
| Main job with two cores per node, p99 in us | 340, 410, 401 | 778, 516, 471 | |

In the quieter runs TLS added 264 ns per key on the server. libcrypto had 27 to 30% of the samples,
about 190 ns, against a roofline of 110 to 250 ns for 520 bytes. In a profile of both sides, the stream and
the record layer were each below 0.1% per function. The busier runs lost 450 to 690 ns per key, more than the
cipher loop explains; they were not profiled.

The remaining gap to the hardware is OpenSSL 3.0's AES-GCM, which does not use VAES: with 3.6 the same
binaries reach 87% of plaintext on cached batches.
Calling Intel's ipsec-mb from the record layer might close it on Debian 12.
It was not tried: it exists only for x86, and would add a second cryptography library to every client.

## Consecutive key updates

Two `KeyUpdate` requests in a row corrupted the connection. OpenSSL 3.0 answers the first during the `SSL_read()` of the
second, and the record layer took all output of a read for the final alert. The next record then used a key that the other
side had not heard of. Such output now precedes the next record. It is limited to 4 KiB, since a client that only sends
updates would otherwise grow it without bound.

## Limits on unauthenticated connections in 0.4.0

On a node that requires TLS and no password, a connection is unauthenticated until its handshake ends.

| Limit | Client port | Peer port |
|---|---|---|
| Time to authenticate, with the TLS handshake | 5 s | 2 s |
| Request, and unsent replies | 4 KiB each | 80 bytes |
| Wrong passwords or proofs | 16, also after authenticating | 1 |
| Connections | At `max_connections`, a new one closes an unauthenticated one of a core, of the source address that has the most. It spares the older half of those, up to 512. | 1,024, or with TLS 2 per MiB of `memory` if that is fewer; a new one closes the oldest |
| Buffers of all of them | An eighth of the budget; past it, the oldest of that address are closed | Reserved from `memory` |

Handshakes run on threads of their own: one per 4 `cores` for clients, from 1 to 4, and two for
peers. They are not pinned, so leave processors outside `cpus` for them. One handshake per 8 MiB of
`memory` is in progress at a time, from 8 to 512. While others wait, one that has not finished within
500 ms is closed; that falls to 25 ms while most handshakes stall, except for a source address that has none waiting.
Source addresses take turns, so on a node that requires TLS or a password one of them cannot keep out the others.
Connections of one address share its turns: if they exceed `max_connections` and arrive ten times as fast as handshakes end, one in ten succeeds.
Until its turn, a connection holds only its ClientHello, whose records may have 4 KiB in total.

A TLS connection is charged 25 KiB when idle, instead of 1 KiB, so a node with less than
1.6 GiB of `memory` accepts fewer than 4,096. `INFO security` counts the connections of each kind, and each kind of refusal.

The memory for TLS, up to about a tenth of `memory`, is taken from the index and the cache after recovery. A node whose
index is too full to spare it still starts, and logs by how much it may exceed `memory`.
