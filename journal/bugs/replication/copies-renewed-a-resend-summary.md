# Copies renewed a summary of the resend guard

**Symptom.** After minutes of crashes and moves, 23% of the RESP writes of [one run](../../measurements/cluster/checks-of-the-new-safety-designs.md)
got `UNKNOWNOUTCOME`. That state was not reproduced, so the following comes from the code.

**Cause.** The summary of a lost connection refuses new writes too. It can arise in three ways.

| Source | New writes of that address that it refuses |
|---|---|
| A replica catches up on writes whose node has crashed. No report acknowledges them, so they fill the Bloom filter. | 5% after 60,000 writes on a core of a 64 MiB node, and 23% after 100,000 (computed) |
| A copy, which cannot carry the filter | All, in that slot |
| A restart after the log has repeated a summary | All, on that core |

It should end after 60 s. But each copy and restart started that time again, so nodes that kept exchanging slots kept it for ever.
`CopiesNeitherRenewNorShortenItsWindow` failed for that reason.

**Fix.** An exported summary carries its age.

**A related refusal without a fault.** In 1 of 20 runs, a client that repeated one `DEL` beside a stalled bulk load was refused. All
connections shared the filter's bits, so its own summarized `DEL` could match the stalled connection, and time out. A unit test shows that
match. Three of a write's six bits now also depend on its connection.

**Remains.** The refusals within those 60 s. Reports that survive their node would prevent the first source: a leader could send its
settlements in the stream.
