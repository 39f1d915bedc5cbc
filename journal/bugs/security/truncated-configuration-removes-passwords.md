# A reload of a truncated configuration file removed the passwords

**Found by** an independent model tester of the operator's tools, once. A test then repeated it.

**Cause.** A reload took the presence of the required keys as evidence of a whole file. They can be flags, and a file can end after them. A node on loopback then accepted any client. On any address, a lost `admin_password_file` gave writers the admin role, and a lost `tls_client_ca_file` admitted clients without a certificate.

**Fix.** A reload fails if it would unset one of these three keys or `peer_secret_file`. Removing the read-only password or the credentials only revokes access, and still works.

**Cost.** Removing one of the four keys needs a restart.

**Test.** `test_reload_of_a_truncated_configuration_keeps_the_secrets`.
