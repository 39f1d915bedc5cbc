# `EmbeddingBag` ignored a `padding_idx` from 2^63 on

**Found by** an independent model tester of training. With `padding_idx=2**64 - 1`, the padding counted in the mean and was trained. A `numpy.uint64` excluded a neighboring ID instead.

**Cause.** The value was compared with `int64` IDs unconverted, which NumPy does as `float64` or not at all.

**Fix.** It goes through `convert_ids()`, like every other ID, in each call, since the attribute can change.

**Test.** `test_padding_idx_is_converted_like_an_id`.
