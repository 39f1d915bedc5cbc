"""Measures the cached reads of one node by core count. Needs 32 idle processors and 8 GiB.

slotkv-bench verifies each value, for which it needs about four processors per server core. The
clients here verify each of their batches once, then replay them and let the kernel discard the
replies, so one processor per server core is enough.
"""

import multiprocessing
import os
import random
import socket
import time

from harness.programs import MIB
from harness.wire import (FRAME_HEADER, RESULT_HEADER, KeyStatus, encode_get_frame,
                          encode_put_frame, read_results)

CORE_COUNTS = (1, 2, 4, 8, 16)
KEY_COUNT = 500_000
BATCH_SIZE = 100
VALUE_BYTES = 512
BATCH_COUNT = 2000  # Of each client.
WINDOW_BATCH_COUNT = 8
REPLY_BYTES = FRAME_HEADER.size + BATCH_SIZE * (RESULT_HEADER.size + VALUE_BYTES)
MEASURED_SECONDS = 2
TRIAL_COUNT = 3


def make_key(index):
    return b"%016d" % index


def make_value(key):
    return key * (VALUE_BYTES // len(key))


def load_rows(cluster):
    with cluster.open_socket() as client, client.makefile("rb") as reader:
        for first in range(0, KEY_COUNT, 2000):
            keys = [make_key(index) for index in range(first, first + 2000)]
            client.sendall(encode_put_frame([(key, make_value(key)) for key in keys]))
            assert {status for status, _ in read_results(reader, len(keys))} == {KeyStatus.OK}


def replay_batches(cluster, cpu, barrier):
    os.sched_setaffinity(0, [cpu])
    generator = random.Random(cpu)
    frames = []
    with cluster.open_socket() as client, client.makefile("rb") as reader:
        client.settimeout(None)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for _ in range(BATCH_COUNT):
            keys = [make_key(generator.randrange(KEY_COUNT)) for _ in range(BATCH_SIZE)]
            frames.append(encode_get_frame(keys))
            client.sendall(frames[-1])
            assert read_results(reader, BATCH_SIZE) == [(KeyStatus.OK, make_value(key))
                                                        for key in keys]
        barrier.wait()
        buffer = bytearray(MIB)
        awaited_bytes = 0
        while True:
            for frame in frames:
                client.sendall(frame)
                awaited_bytes += REPLY_BYTES
                while awaited_bytes > WINDOW_BATCH_COUNT * REPLY_BYTES:
                    awaited_bytes -= client.recv_into(buffer, MIB, socket.MSG_TRUNC)


def measure_rates(cluster, client_cpus):
    """Returns the lookups per second of each trial."""
    barrier = multiprocessing.Barrier(len(client_cpus) + 1, timeout=120)
    clients = [multiprocessing.Process(target=replay_batches, args=(cluster, cpu, barrier))
               for cpu in client_cpus]
    for client in clients:
        client.start()
    try:
        barrier.wait()
        node = cluster.connect_to_node()
        rates = []
        for _ in range(TRIAL_COUNT):
            start_count, start_time = node.info()["total_keys_read"], time.monotonic()
            time.sleep(MEASURED_SECONDS)
            count = node.info()["total_keys_read"]
            rates.append((count - start_count) / (time.monotonic() - start_time))
        assert all(client.is_alive() for client in clients)
        return sorted(rates)
    finally:
        for client in clients:
            client.kill()
            client.join()


def test_read_throughput_by_core_count(experiment):
    cluster = experiment.cluster
    cpus = sorted(os.sched_getaffinity(0))
    server_cpus, client_cpus = cpus[:len(cpus) // 2], cpus[len(cpus) // 2:]
    experiment.start_cluster(3, ["leader-balancing=off", f"partitions={CORE_COUNTS[-1]}"],
                             cores=1, memory=2048 * MIB, disk=4096 * MIB)
    experiment.run_cluster_command("move-slots", "--slots", "0-16383", "--to", 0)
    load_rows(cluster)
    base_rate = None
    print(f"\n{'Cores':>5} {'M lookups/s (range)':>24} {'Efficiency':>10}")
    for core_count in (count for count in CORE_COUNTS if count <= len(server_cpus)):
        cluster.run_local("stop-node", "--node", 0)
        cluster.run_local("start", "--cores", core_count, "--cpus", ",".join(map(str, server_cpus)))
        experiment.wait_until_settled()
        rates = measure_rates(cluster, client_cpus[:core_count])
        low, median, high = (rate / 1e6 for rate in rates)
        base_rate = base_rate or median
        print(f"{core_count:>5} {f'{median:.2f} ({low:.2f}-{high:.2f})':>24} "
              f"{median / core_count / base_rate:>10.0%}")
