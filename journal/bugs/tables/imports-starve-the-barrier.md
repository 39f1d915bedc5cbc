# Imports into other tables aborted publications

**Found by** an independent model tester of the table catalog.

**Symptom.** Beside 50 small imports per second, 7 of 12 publications were aborted on a healthy cluster, and each froze its table for 5 s.

**Cause.** The only barrier was that of the latest revocation. Each batch that ended a job replaced it, and discarded its progress.

**Fix.** The catalog records the version of the barrier in progress, and starts the next one only when that has completed. Exempting finished jobs would have left the same starvation by drops and takeovers.

**Cost.** A change can wait for two barriers instead of one.

**Test.** `SlotTaskTest.LaterRevocationDoesNotRestartTheBarrier`.
