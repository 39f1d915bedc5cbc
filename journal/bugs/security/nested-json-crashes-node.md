# A deeply nested admin request crashed the node

**Found by** an independent model tester of the input guards.

**How it showed.** `SLOTKV ADMIN` with the command `digest` and 260,000 nested arrays ended the node with SIGSEGV.

**Cause.** The node parsed the request once more, without the depth limit, to recognize `digest`, and copied a field. A copy is recursive.

**Fix.** Every parser of JSON in the programs measures the depth of the text first (`base/json.h`): admin requests, etcd's replies, checkpoints, `identity.json` and `cluster.json`.
The earlier limit used the parser's callback. By the library's source, that searches the enclosing array after each object, so a request of 170,000 empty objects would have taken quadratic time on the control thread.

**Tests.** `test_deeply_nested_digest_request_is_refused`, `NestedTextTest` and the fuzzer `nested_text`.
