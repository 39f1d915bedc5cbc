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

So OpenSSL does the handshake and the ciphers, and `RecordLayer` the framing. That saves 0.7 us per small
message and 43 KB per connection, and makes a connection two keys that move between loops. The price is
250 lines of protocol code, TLS 1.3 only, and no session tickets. The tests run it against OpenSSL's own
record layer, with key updates, padding, tickets and damage. Tickets would save a signature but not the
key exchange, and a restarted node, the cause of most reconnections, would have lost their key.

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
48 to 64 us in the same sessions without handshakes.

## The stream

`TlsStream` wraps a stream after its first byte has shown TLS, so plaintext never passes through it.
Two cases needed more than wrapping:

- A partial record is memory that the connection never sees. Uncharged, it is 16 KiB per client beyond
  the limit. Charged, paused connections could hold the whole budget and never resume, so
  `HasUndeliveredInput()` lets the budget treat it as a partial request.
- Plaintext counts as sent only when the kernel has taken its records. Otherwise the backlog limits and
  the detection of clients that do not read would miss a chunk.

## End to end

The setup is in [docs/security.md](../docs/security.md#cost-of-tls). Other jobs loaded the machine's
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
