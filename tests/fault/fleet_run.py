"""200 nodes and --client-count native clients. Needs -DSLOTKV_BUILD_PYTHON=ON; run it with -s."""

import contextlib
import sys
import time

import numpy

import faults
import ranking_fleet
from harness.programs import finish_process
from scale_benchmark import PORT_COUNT, add_two_nodes, destroy_rack, start_nodes  # noqa: F401
from training_workload import MODEL_TABLES, connect_client

CLIENTS_PER_PROCESS = 40  # Each can have two connections to every node.


@contextlib.contextmanager
def print_duration(name):
    start_time = time.monotonic()
    yield
    print(f"  {name} took {time.monotonic() - start_time:.2f} s")


def publish_generation(client, generation):
    row_ids = numpy.arange(ranking_fleet.ROW_COUNT)
    versions = [client.create_version(name, "int64", 1) for name in MODEL_TABLES]
    client.put_rows([(version, row_ids, row_ids[:, None] + generation) for version in versions])
    with print_duration("the publication"):
        client.publish(versions)


def check_fleet(processes, generation):
    for process in processes:
        process.stdin.write(b"%d\n" % generation)
        process.stdin.flush()
    lines = [process.stdout.readline() or finish_process(process) for process in processes]
    print(f"  the fleet's slowest request took {max(map(float, lines)):.2f} s")


def test_fleet(pytestconfig, experiment, python_environment):
    cluster = experiment.cluster
    print(f"\nThe start took {start_nodes(experiment):.1f} s")
    experiment.load_rows(key_count=200_000, delete_share=0.1, rate=5000)
    experiment.start_load(interval_us=20_000)
    client = connect_client(cluster, len(experiment.nodes))
    publish_generation(client, 1)
    experiment.start_phase("start of the clients")
    seeds = ",".join(map(cluster.get_address, experiment.nodes))
    processes = [cluster.programs.start_process(
        sys.executable, ranking_fleet.__file__, seeds, CLIENTS_PER_PROCESS,
        environment=python_environment,
    ) for _ in range(pytestconfig.getoption("--client-count") // CLIENTS_PER_PROCESS)]
    with print_duration("the start of the clients"):
        check_fleet(processes, 1)

    experiment.start_phase("publication and cut")
    publish_generation(client, 2)
    with print_duration("the cut"):
        client.take_cut()
    check_fleet(processes, 2)
    for fault in (faults.kill_node, destroy_rack, add_two_nodes):
        with print_duration("the fault with its recovery"):
            experiment.run_fault(fault)
        check_fleet(processes, 2)
    for process in processes:
        finish_process(process)
    experiment.stop_load_and_check()
