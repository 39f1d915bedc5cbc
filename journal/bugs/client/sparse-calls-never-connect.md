# Rare calls with short timeouts never finished a handshake

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

With TLS, calls that were over 2 s apart and had a timeout of 20 ms all timed out on a healthy cluster.

## Cause

Nothing polled after the last call had ended, so the handshake stopped halfway, and the next call counted the client's
own idle time as the node's silence.

## Fix

The background thread polls while any handshake is in progress. Counting handshake bytes as progress was considered and
is not enough: a node closes an unauthenticated connection after 5 s.

## Cost

The background thread wakes during handshakes.

## Test

`ClientTest.HandshakeContinuesAfterItsCallHasTimedOut`.
