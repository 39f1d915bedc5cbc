# The runbook left etcd open, and made every client an administrator

**Found by** a model that reviewed the design. Whoever reached etcd could reassign the slots, and the only password, which ranking servers
need, had the admin role.

**Cause.** Authentication for etcd and the roles were added after the runbook, as options.

**Fix.** The deployment enables etcd's users before `cluster init`, and creates a password for each role.

**Test.** `test_deployment_restricts_etcd_and_the_admin_role` runs the runbook's own commands and settings.
