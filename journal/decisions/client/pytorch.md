# The PyTorch module and bfloat16

**Problem.** Users wrote pooling and deduplication themselves, and `examples/trainer.py` discarded 21% of its item gradients through repeated IDs.

**The module** reads the distinct rows into a leaf tensor and calls PyTorch's own `embedding_bag`. A hook on that tensor starts `apply_gradients` in a thread, and
a final callback of the autograd engine waits for it. So the tables' commits overlap, and `backward()` raises their errors. That callback is not public API; PyTorch's DDP uses it too.

**Prefetching** would miss the trainer's own last step, in exactly the hot rows. The module reads those again, so results equal PyTorch's at any depth.
That costs the round trip that it was meant to hide. Median milliseconds per step of 8 tables, in two runs on a busy machine with no flash reads and no dense model:

| IDs per table | Without | With prefetching |
|---|---|---|
| 16 | 6.9, 6.5 | 8.5, 8.5 |
| 2,048 | 99, 85 | 108, 96 |

So it is a loss there. It can gain only where cold rows come from flash during other computation, which was not measured.

**bfloat16 in NumPy.**

| Option | Outcome |
|---|---|
| `uint16` | Arithmetic on the bits silently gives nonsense. |
| Convert to `float32` | A copy per get, and a table created from `table.dtype` has another type. |
| `ml_dtypes` | Another dependency |
| A structured dtype with one field | Chosen: no copy, arithmetic fails, and `.npy` files keep the type. |

**CI.** Debian's PyTorch 1.13 took 55 s to install, and Debian has neither pyarrow nor safetensors. A conda-forge environment with all three took 9 s.
