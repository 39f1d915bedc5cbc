# `if_equal=None` turned a compare-and-set into a plain write

**Found by** an independent model tester of the clients. `put(key, new, if_equal=client.get(key))` overwrote another client's value if the key had been absent at the read, and `delete` removed another client's lock. Both returned `True`.

**Cause.** `None` was both the result of `get` for an absent key and the parameter's default.

**Fix.** The default of `put` and `delete` is a sentinel, and `None` raises `TypeError`. The batch and row calls keep `None`: no read returns it for a batch, and they refuse it as an element.

**Rejected.** Reading `None` as "absent". A wrapper that passes `None` for "no condition" would then silently lose its writes.

**Cost.** Such a wrapper now fails, and must omit the argument.

**Test.** `test_result_of_an_absent_key_is_no_condition`.
