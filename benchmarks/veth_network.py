"""Two network namespaces, joined by a veth pair whose receive queues have polling threads.

A sender then only enqueues its packet, as it would for a network card. On loopback it also runs
the receiver's protocol input, which adds half to its cost. Needs root, iproute2, ethtool and a
kernel with threaded busy polling.
"""

import contextlib
import os
import socket
import struct
import sys
from collections.abc import Iterator, Mapping, Sequence

from benchmarks.environment import run_command

FIRST_SERVER_HOST = "10.213.1.1"  # The server's namespace has all addresses of 10.213.1.0/24.

# From linux/netlink.h, linux/genetlink.h and linux/netdev.h.
NETLINK_GENERIC = 16
NLMSG_ERROR, NLMSG_DONE = 2, 3
NLM_F_REQUEST, NLM_F_ACK, NLM_F_DUMP = 1, 4, 0x300
GENL_ID_CTRL, CTRL_CMD_GETFAMILY, CTRL_ATTR_FAMILY_ID, CTRL_ATTR_FAMILY_NAME = 16, 3, 1, 2
NETDEV_CMD_NAPI_GET, NETDEV_CMD_NAPI_SET = 11, 14
NETDEV_A_NAPI_ID, NETDEV_A_NAPI_PID, NETDEV_A_NAPI_THREADED = 2, 4, 8
NETDEV_NAPI_THREADED_BUSY_POLL = 2
MESSAGE_HEADER = struct.Struct("IHHIIBBH")
ATTRIBUTE_HEADER = struct.Struct("HH")


def align_size(size: int) -> int:
    return size + -size % 4


def parse_attributes(data: bytes) -> Iterator[tuple[int, bytes]]:
    while data:
        size, key = ATTRIBUTE_HEADER.unpack_from(data)
        yield key, data[ATTRIBUTE_HEADER.size:size]
        data = data[align_size(size):]


def call_netlink(family: int, command: int, flags: int,
                 attributes: Mapping[int, bytes]) -> list[dict[int, bytes]]:
    """Returns the attributes of each reply message."""
    body = b"".join(ATTRIBUTE_HEADER.pack(ATTRIBUTE_HEADER.size + len(value), key)
                    + value.ljust(align_size(len(value)), b"\0")
                    for key, value in attributes.items())
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_GENERIC) as connection:
        connection.send(MESSAGE_HEADER.pack(MESSAGE_HEADER.size + len(body), family,
                                            NLM_F_REQUEST | flags, 1, 0, command, 1, 0) + body)
        data = connection.recv(1 << 16)
    replies = []
    while data:
        size, message_type, error = struct.unpack_from("IH10xi", data)
        if message_type == NLMSG_ERROR and error:
            raise OSError(-error, f"netlink command {command}: {os.strerror(-error)}")
        if message_type > NLMSG_DONE:
            replies.append(dict(parse_attributes(data[MESSAGE_HEADER.size:size])))
        data = data[align_size(size):]
    return replies


def start_polling_threads(cpus: Sequence[int]) -> None:
    """Makes the thread of each receive queue of this namespace poll on one of `cpus`."""
    reply, = call_netlink(GENL_ID_CTRL, CTRL_CMD_GETFAMILY, 0, {CTRL_ATTR_FAMILY_NAME: b"netdev\0"})
    family, = struct.unpack("H", reply[CTRL_ATTR_FAMILY_ID])
    for queue, cpu in zip(call_netlink(family, NETDEV_CMD_NAPI_GET, NLM_F_DUMP, {}), cpus):
        os.sched_setaffinity(struct.unpack("I", queue[NETDEV_A_NAPI_PID])[0], [cpu])
        call_netlink(family, NETDEV_CMD_NAPI_SET, NLM_F_ACK, {
            NETDEV_A_NAPI_ID: queue[NETDEV_A_NAPI_ID],
            NETDEV_A_NAPI_THREADED: struct.pack("I", NETDEV_NAPI_THREADED_BUSY_POLL)})


@contextlib.contextmanager
def create_namespace(name: str) -> Iterator[str]:
    run_command(["ip", "netns", "add", name])
    try:
        yield name
    finally:
        run_command(["ip", "netns", "delete", name])


def configure_interface(namespace: str, host_index: int, input_cpus: Sequence[int],
                        route: str) -> list[str]:
    """Returns the prefix of a command that runs in `namespace`."""
    prefix = ["ip", "netns", "exec", namespace]
    # veth has receive queues only with GRO on and TSO off.
    run_command([*prefix, "sh", "-ec", f"""
        ip address add 10.213.0.{host_index}/24 dev eth0
        ethtool --set-channels eth0 rx {len(input_cpus)} tx {len(input_cpus)}
        ethtool --features eth0 gro on tso off
        ip link set lo up
        ip link set eth0 up
        ip route add {route}
        echo 1 > /sys/class/net/eth0/threaded"""])
    return prefix


@contextlib.contextmanager
def create_network(client_input_cpus: Sequence[int],
                   server_input_cpus: Sequence[int]) -> Iterator[tuple[list[str], list[str]]]:
    """Yields the command prefixes of the client and the server. Both need equally many CPUs."""
    queue_count = str(len(client_input_cpus))
    queues = ["numtxqueues", queue_count, "numrxqueues", queue_count]
    with (create_namespace(f"slotkv-fleet-client-{os.getpid()}") as client,
          create_namespace(f"{client}-nodes") as server):
        run_command(["ip", "link", "add", "eth0", "netns", client, *queues, "type", "veth",
                     "peer", "name", "eth0", "netns", server, *queues])
        prefixes = (
            configure_interface(client, 1, client_input_cpus, "10.213.1.0/24 via 10.213.0.2"),
            configure_interface(server, 2, server_input_cpus, "local 10.213.1.0/24 dev lo"))
        for prefix, cpus in zip(prefixes, (client_input_cpus, server_input_cpus)):
            run_command([*prefix, sys.executable, "-m", __name__, *map(str, cpus)])
        yield prefixes


if __name__ == "__main__":
    start_polling_threads([int(argument) for argument in sys.argv[1:]])
