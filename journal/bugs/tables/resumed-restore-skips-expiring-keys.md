# A repeated restore skipped deleted keys that had expiry times

**Found by** an independent model tester of the bulk commands.

**Symptom.** A restore of keys with a time to live of 30 days was killed, and its keys were deleted. The repetition exited 0 with half of them.

**Cause.** The check for an [abandoned restore](abandoned-restore-resumes.md) took any absent key with an expiry time for expired.

**Fix.** It does so only if that time had passed at the checkpoint's last save, by the cluster's clock.

**Cost.** A restore whose sent keys have all expired since the interruption needs `--restart`.

**Test.** `test_merge_does_not_resume_after_its_keys_were_deleted[86400]` in `tests/integration/test_restored_tables.py`.
