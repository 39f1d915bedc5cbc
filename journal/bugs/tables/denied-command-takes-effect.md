# `publish()` reported "had no effect", and the version became live

**Found by** an independent model tester of access control.

**Symptom.** etcd paused for 3 s during a publication, and the operator revoked the credential before the client's retry. The call raised `PermissionDeniedError`, and the first attempt then committed.

**Cause.** The client turned only three statuses of a catalog command into `kUnknownOutcome`, and did not count its attempts. The same mistake followed a successful drop: a failed poll for the
deletion of the rows was reported with its own status.

**Fix.** The client counts the attempts that were sent and not refused. Any failure with such an attempt is `kUnknownOutcome`, and a failure without one keeps its status. Every failure after a drop has taken effect is `kUnknownOutcome` too.

**Cost.** A denial that follows a retryable refusal is reported as unknown, because `kUnavailable` does not say whether the node forwarded the command.

**Test.** `CoreTest.DeniedCatalogCommandHasAnUnknownOutcomeOnlyAfterAnOpenAttempt`.
