# One slot's timeout ended the retries of a healthy slot

**Found by** an independent model tester who retried earlier bugs on new paths.

**Symptom.** After one command of a pipeline had timed out, about 390 of 400 later commands for a healthy slot got `UNAVAILABLE`.

**Cause.** Commands that arrive together share one timeout, so that a long pipeline does not wait 5 s per command. The router applied that
to every slot, and made its first refusal final.

**Fix.** The router records the leaders that have timed out. A command for another leader is retried for 1 s.

**Cost.** A pipeline waits 1 s more for each further dead leader that it meets after the timeout.

**Test.** `ForwardingTimeoutTest`.
