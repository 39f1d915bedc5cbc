"""The client shares OpenSSL's global locks with the other libraries of its process."""

import sys

from harness.known_bugs import expect_known_bug, mark_known_bug

# OpenSSL holds the lock of its table of names while it frees a name.
SOURCE = """if True:
    import ctypes, os, signal, sys, threading, slotkv
    library = ctypes.CDLL("libcrypto.so.3")
    is_locked, may_unlock = threading.Event(), threading.Event()

    @ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p)
    def free_name(*_):
        is_locked.set()
        may_unlock.wait()

    def connect():
        slotkv.Client(sys.argv[1], password="", tls=slotkv.TlsOptions(sys.argv[2])).get("key")

    connect()
    name, name_type = b"name", library.OBJ_NAME_new_index(None, None, free_name)
    assert library.OBJ_NAME_add(name, name_type, name)
    threading.Thread(target=library.OBJ_NAME_remove, args=(name, name_type)).start()
    is_locked.wait()
    if (pid := os.fork()) == 0:
        signal.alarm(5)
        connect()
        os._exit(0)
    may_unlock.set()
    print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), flush=True)
    os._exit(0)  # OpenSSL's cleanup would call free_name() after the interpreter's end.
"""


@mark_known_bug("the child inherits the lock as held")
def test_child_connects_after_a_fork_beside_another_user_of_openssl(cluster, python_environment):
    ca_path = cluster.directory / "tls" / "ca.pem"
    cluster.programs.environment["SLOTKV_TLS_CA_FILE"] = str(ca_path)
    cluster.create(tls=True)
    output = cluster.programs.run_command(sys.executable, "-c", SOURCE, cluster.seed, ca_path,
                                          environment=python_environment).stdout
    assert output in (b"0\n", b"-14\n")
    with expect_known_bug():
        assert output == b"0\n"
