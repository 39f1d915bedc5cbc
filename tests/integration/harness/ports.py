"""Reserves blocks of loopback ports, also against test processes that run concurrently."""

import contextlib
import socket

BLOCK_SIZE = 100


def bind_port(port):
    """Returns a socket that listens on the loopback `port`."""
    return socket.create_server(("127.0.0.1", port))


def is_port_free(port):
    try:
        bind_port(port).close()
    except OSError:
        return False
    return True


@contextlib.contextmanager
def reserve_port_block(first_port, last_port, size=BLOCK_SIZE):
    """Yields the first of `size` - 1 free ports. A socket on the last port locks the block."""
    for base_port in range(first_port, last_port - size + 2, BLOCK_SIZE):
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(bind_port(base_port + size - 1))
                for port in range(base_port, base_port + size - 1):
                    bind_port(port).close()
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"no {size} consecutive free ports from {first_port} to {last_port}")
