# Workers that were forked from C returned each other's rows

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

Under uWSGI's default prefork mode, `get_rows(72)` returned row 943 with no error, and workers crashed.

## Cause

Python noticed a fork only through `os.register_at_fork`, which a `fork()` from C does not run. The children shared the
parent's sockets, epoll instance and tags, so a reply went to whichever process read it first. The C++ client had no
check at all.

## Fix

A `pthread_atfork` handler counts forks, and each call compares the count. Python keeps its connection and its event
loops' dispatchers per count, and so connects anew. The C++ client fails the child's calls with `kWrongProcess`, and
neither stops nor destroys the parent's drivers there.

`getpid()` was the first choice. It costs a system call per request, and a descendant can get the ID of an ancestor that
has exited.

## Cost

One atomic load per C++ call, and one native call and a dictionary lookup per Python call.

## Test

`test_children_of_a_fork_without_python_hooks_get_their_own_replies` and
`ClientTest.CallsOfAForkedChildFailAndLeaveTheParentUnaffected`.
