"""Two network namespaces, joined by a veth pair whose receive queues have polling threads.

A sender then only enqueues its packet, as it would for a network card. On loopback it also runs
the receiver's protocol input, which adds half to its cost. Needs root, iproute2 and ethtool.
"""

import contextlib
import ctypes
import multiprocessing
import os
import socket
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from benchmarks.environment import UnavailableError, run_command

CLIENT_HOST = "10.213.0.1"
SERVER_HOST = "10.213.0.2"
NODE_SUBNET = "10.213.1.0/24"  # The server's namespace has all of its addresses.
FIRST_SERVER_HOST = "10.213.1.1"
MAX_FLOW_COUNT = 1000
# From the kernel's headers.
CLONE_NEWNET = 0x40000000
SO_BUSY_POLL = 46
SO_INCOMING_NAPI_ID = 56
SO_PREFER_BUSY_POLL = 69

Endpoint = tuple[str, str]  # A namespace and its address.


def open_udp_socket(endpoint: Endpoint) -> socket.socket:
    def enter_and_open() -> socket.socket:
        with open(f"/run/netns/{namespace}", "rb") as file:
            if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), f"cannot enter the namespace {namespace}")
        return socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    namespace, host = endpoint
    with ThreadPoolExecutor() as executor:  # Only its thread changes namespaces.
        udp_socket = executor.submit(enter_and_open).result()
    udp_socket.bind((host, 0))
    return udp_socket


def poll_receive_queue(receiver: socket.socket, cpu: int) -> None:
    """Runs the protocol input of the queue of `receiver` on `cpu`, while the parent lives."""
    os.sched_setaffinity(0, [cpu])
    receiver.setsockopt(socket.SOL_SOCKET, SO_BUSY_POLL, 1)
    receiver.setsockopt(socket.SOL_SOCKET, SO_PREFER_BUSY_POLL, 1)
    parent_pid = os.getppid()
    # A blocking call would deliver packets only in batches of eight.
    while os.getppid() == parent_pid:
        try:
            receiver.recv(1, socket.MSG_DONTWAIT)
        except BlockingIOError:
            pass


@contextlib.contextmanager
def poll_receive_queues(source: Endpoint, destination: Endpoint,
                        cpus: Sequence[int]) -> Iterator[None]:
    """Opens flows until one has hashed to each queue of `destination`, and polls through those."""
    queue_ids: set[int] = set()
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_FLOW_COUNT):
            sender = stack.enter_context(open_udp_socket(source))
            receiver = stack.enter_context(open_udp_socket(destination))
            sender.connect(receiver.getsockname())
            receiver.connect(sender.getsockname())
            sender.send(b"1")
            receiver.recv(1)
            queue_id = receiver.getsockopt(socket.SOL_SOCKET, SO_INCOMING_NAPI_ID)
            if queue_id == 0 or queue_id in queue_ids:
                continue
            process = multiprocessing.Process(target=poll_receive_queue,
                                              args=(receiver, cpus[len(queue_ids)]))
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            queue_ids.add(queue_id)
            if len(queue_ids) == len(cpus):
                yield
                return
    raise UnavailableError("the kernel cannot busy-poll the receive queues of a veth pair")


@contextlib.contextmanager
def create_namespace(name: str) -> Iterator[str]:
    run_command(["ip", "netns", "add", name])
    try:
        yield name
    finally:
        run_command(["ip", "netns", "delete", name])


def configure_interface(namespace: str, host: str, input_cpus: Sequence[int],
                        route: str) -> list[str]:
    """Returns the prefix of a command that runs in `namespace`."""
    prefix = ["ip", "netns", "exec", namespace]
    # veth has receive queues only with GRO on and TSO off. With deferred interrupts, a sender does
    # not process a queue between two polls.
    run_command([*prefix, "sh", "-ec", f"""
        ip address add {host}/24 dev eth0
        ethtool --set-channels eth0 rx {len(input_cpus)} tx {len(input_cpus)}
        ethtool --features eth0 gro on tso off
        echo 1 > /sys/class/net/eth0/napi_defer_hard_irqs
        echo 20000000 > /sys/class/net/eth0/gro_flush_timeout
        ip link set lo up
        ip link set eth0 up
        ip route add {route}"""])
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
            configure_interface(client, CLIENT_HOST, client_input_cpus,
                                f"{NODE_SUBNET} via {SERVER_HOST}"),
            configure_interface(server, SERVER_HOST, server_input_cpus,
                                f"local {NODE_SUBNET} dev lo"))
        endpoints = (client, CLIENT_HOST), (server, SERVER_HOST)
        with (poll_receive_queues(endpoints[0], endpoints[1], server_input_cpus),
              poll_receive_queues(endpoints[1], endpoints[0], client_input_cpus)):
            yield prefixes
