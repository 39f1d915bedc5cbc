# A client never connected if a host lookup took over 2 s

**Found by** an independent model tester of the native clients, with a first name server that does not answer.

**Cause.** The lookup belonged to one attempt to connect, which ends after 2 s of silence. Each attempt started again.

**Fix.** An attempt that ends before it has used its lookup leaves it running. A later attempt takes a finished one's result, or else starts another.

**Wrong first version.** The next attempt only continued the running lookup. An independent model tester of the fix showed that one lost query then cost the resolver's 5 s instead of 2 s, and failed a client with `timeout=4`.

**Rejected.** Caching results, which would delay a move of the name. Starting the timer after the lookup, which would let a hung resolver hold a link's requests.

**Tests.** `test_client_connects_after_a_slow_lookup` and `test_client_does_not_await_a_lost_query`.
