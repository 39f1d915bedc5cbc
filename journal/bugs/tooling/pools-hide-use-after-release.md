# AddressSanitizer could not see a use after release in the pools

**Found by** an independent model's audit of the tests.

**How it showed.** It did not: operations, stream buffers and log entries return to pools, whose memory stays valid for the sanitizer.

**Fix.** `OperationPool`, `BufferPool` and `TransientAllocator` poison what they hold, and the unused part of the allocator's region. The index's memory is not poisoned, because optimistic readers may read a freed block by design.

**Cost.** None without the sanitizer.

**Tests.** `PoolPoisonTest`, and every test of the `asan` preset.
