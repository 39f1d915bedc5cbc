# Python 3.13 rejected the manual's certificates

**Found by** an independent model tester who recorded a history over TLS: redis-py failed with `CA cert does not include key usage extension`.

**Cause.** Python verifies strictly from 3.13 on, and the documented `openssl req -x509` added no `keyUsage`.

**Fix.** The command adds it. An existing CA can be issued again with the same key and subject.

**Test.** `test_documented_certificates_pass_a_strict_verification` runs the manual's commands.
