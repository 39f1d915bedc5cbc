# A credential could block or end another team's restore

**Found by** an independent model tester of credentials.

**Symptom.** A team began a restore of its own table with the input ID of another team's. That team's restore was then denied, and the first team's drop ended the admin's.

**Cause.** A table belonged to every restore with its input ID, which the client chooses. The authorizer made up for that by denying such jobs, which hit the victim too.

**Fix.** A restore owns only tables that its name lists, and a credential needs the right to each of those. The special case in the authorizer is gone.

**Rejected.** Refusing an input ID that another name uses lets the first comer block the owner. Deriving the ID from the name would strand the unfinished restores of 0.4.0.

**Open.** A restore whose names exceed 512 bytes lists none, and still owns every table of its input ID.

**Test.** `JobIsolationTest.RestoresWithEqualInputIdsAreIndependent`.
