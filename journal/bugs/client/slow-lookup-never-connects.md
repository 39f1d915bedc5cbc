# A client never connected if a host lookup took over 2 s

**Found by** an independent model tester of the native clients, with a first name server that does not answer.

**Cause.** The lookup belonged to one attempt to connect, which ends after 2 s of silence. Each attempt started again.

**Fix.** An attempt that ends before it has used its lookup leaves it to the next attempt for that address.

**Rejected.** Caching results, which would delay a move of the name. Starting the timer after the lookup, which would let a hung resolver hold a link's requests.

**Test.** `test_client_connects_after_a_slow_lookup`.
