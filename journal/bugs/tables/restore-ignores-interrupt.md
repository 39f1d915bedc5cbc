# Ctrl-C did not stop a restore or an import from Python

**Found by** an independent model tester of backups.

**Symptom.** `slotkv.restore()` overwrote up to 54,000 more keys after SIGINT, or published its version, and only then raised `KeyboardInterrupt`.

**Cause.** The client polls for signals only within one wait of over 50 ms, and a healthy restore has none. A sleep for `max_rate` did poll, but then returned
early, which removed the limit.

**Fix.** The write pipeline, the check of the files and the scans poll every 25 ms. A job checks before it begins and finishes, and a restore before it publishes.
A poll for each batch was rejected, since each can wait 5 ms for the GIL.

**Test.** `test_interrupt_stops_the_writes` in `tests/python/test_python_repetitions.py`.
