# A forked worker blocked forever in its first TLS call

**Found by** an independent model tester of the Python client.

**How it showed.** A process forked while another of its threads connected with TLS. 5 of about 7,000 children never returned from their first call, whatever its timeout.

**Cause.** The child inherited one of OpenSSL's global locks as held. OpenSSL 3 has no fork handlers. A thread takes such a lock when it creates a context, at its first use of the library, and at its exit.

**Fix.** The client holds a shared lock during each of its calls into OpenSSL, and a `pthread_atfork` handler takes it exclusively. A thread that has made such a call also frees its OpenSSL state
under that lock when it exits. Guarding only the handshake would have been cheaper, but would rest on which record functions take a lock in each version of the library.

**Rejected.** A timeout around the child's connection only turns the hang into a permanent error.

**Cost.** Two atomic operations on one shared cache line for each encrypted send and receive; I did not measure them. `fork()` waits for a running handshake step or the loading of certificates.

**Open: another user of the same OpenSSL,** such as Python's `ssl` module, can still hold a lock. The child cannot see, release or recreate OpenSSL's locks, and the parent cannot take them.

| Option | Why not |
|---|---|
| A library context of the client's own | The lock of the table of names is global. In a prototype through `ctypes`, the child's handshake hung with a context from before the fork, and with a new one. |
| A second instance of the system's library, by `dlmopen()` in the child | The prototype's child crashed, and the cause was not examined. The client would also have to call 76 functions through a table. |
| A private, statically linked OpenSSL in the wheel | It would fix this, but the client's TLS would no longer get the system's security updates. |

The expected failure `test_child_connects_after_a_fork_beside_another_user_of_openssl` holds the lock of the table of names during a fork.

**Test.** `OpenSslGuardTest.ForkWaitsForAThreadThatIsInOpenSsl`. The tester's script had no blocked child in 3,256 forks.
