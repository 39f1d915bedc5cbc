# A scan did not advance among many expired keys

**Found by** an independent model tester of backups.

**Symptom.** After a million keys of one slot had expired together, scans and dumps timed out until all were reclaimed.

**Cause.** A client may see a key as absent only once its delete has committed. A step that met an expired key requested the
deletes, and was repeated from the same cursor. The repetition then reached further, and met the next expired keys.

**Fix.** The step keeps its result, and waits until the keys that it found expired are absent from the index. It then counts, and
the cursor advances. It is repeated only if one of them was written again, since an `EXPIRE` that was in the log before the key's
time keeps that key alive throughout the scan.

**Cost.** Such a scan deletes the expired keys as it goes, at one commit per step.

**Test.** `ScanTest.AdvancesOnceTheExpiredKeysOfAStepAreDeleted`.
