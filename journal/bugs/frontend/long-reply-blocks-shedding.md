# A pipeline behind a long `MGET` reply hung, and was then resent

**Found by** an independent model tester of the Redis protocol.

**Symptom.** A redis-py pipeline of 40,000 `SET`s and 400 `MGET`s of 2,000 keys hung for 60 s without any fault. The node then closed it,
redis-py resent it, and 100 of 100 deleted keys reappeared.

**Cause.** A `MultiRead` keeps its command in the input, and input is consumed only from the front. While its reply was streaming, the
shedder therefore discarded nothing. The client read nothing until it had sent everything.

**Fix.** The session copies that command, and the shedder discards those behind it. The read continues whenever the output has drained, and
the refusals follow its last byte. A stream delivers no empty input, so one byte stays unconsumed meanwhile.

**Rejected.** Filling the rest of the array with errors is simpler. But redis-py and ioredis return those as elements instead of raising
them.

**Cost.** A copy of one command, of up to 4 MiB, charged to the connection.

**Test.** `test_commands_behind_a_long_reply_are_refused_while_memory_is_short`.
