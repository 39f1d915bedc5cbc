"""Row updates against puts: their cost, their rate under skew, and exactness through faults."""

import concurrent.futures
import json
import os
import signal
import time
from collections.abc import Iterator

import numpy as np

from benchmarks.deployment import Deployment
from benchmarks.environment import BenchmarkError, pin_command, run_command
from benchmarks.measurement import Measurement
from benchmarks.multi_table import import_client

ROW_COUNT = 100_000
DIMENSION = 128
WRITER_COUNT = 400
ZIPF_EXPONENT = 0.99
RATE_RATIO = "rate / rate of puts"
LOST_COUNT = "lost"


def create_tables(deployment: Deployment) -> list[str]:
    """Returns their names, each of which starts with the table's operation."""
    slotkv = import_client(deployment)
    options_by_name = {
        "put": {},
        "add": {},
        "gradient/sgd": {"optimizer": slotkv.Sgd()},
        "gradient/rowwise_adagrad": {"optimizer": slotkv.RowwiseAdagrad()},
        "gradient/adagrad": {"optimizer": slotkv.Adagrad()},
        "gradient/sgd/ttl": {"optimizer": slotkv.Sgd(), "ttl": 86_400}}
    ids = np.arange(deployment.environment.scale(ROW_COUNT))
    with slotkv.Client(deployment.server.address, timeout=60) as client:
        for name, options in options_by_name.items():
            table = client.create_table(name, np.float32, DIMENSION, **options)
            table.put_rows(ids, np.zeros((len(ids), DIMENSION), np.float32))
    return list(options_by_name)


def run_writers(deployment: Deployment, table_name: str, writer_count: int, zipf_exponent: float,
                seconds: float) -> dict[str, float]:
    environment = deployment.environment
    options = {"seed": deployment.server.address, "table": table_name,
               "operation": table_name.partition("/")[0], "row-count": environment.scale(ROW_COUNT),
               "writer-count": writer_count, "zipf-exponent": zipf_exponent, "seconds": seconds}
    command = [environment.find_program("slotkv-update-bench"),
               *(f"--{name}={value}" for name, value in options.items())]
    counts: dict[str, float] = json.loads(
        run_command(pin_command(command, deployment.plan.generator_cpus)))
    if counts[LOST_COUNT] or counts["repeated"]:
        raise BenchmarkError(f"updates were lost or repeated: {counts}")
    return counts


def measure_row_updates(deployment: Deployment) -> Iterator[Measurement]:
    table_names = create_tables(deployment)
    server, environment = deployment.server, deployment.environment
    for writer_count, exponent in ((max(environment.scale(WRITER_COUNT), 1), ZIPF_EXPONENT),
                                   (max(environment.scale(32), 1), 0)):
        rates, costs_us = [], []
        for name in table_names:
            start_cpu_seconds = server.measure_cpu_seconds()
            counts = run_writers(deployment, name, writer_count, exponent,
                                 environment.trial_seconds)
            update_count = max(counts["ok"], 1)
            rates.append(update_count / counts["seconds"])
            costs_us.append(1e6 * (server.measure_cpu_seconds() - start_cpu_seconds) / update_count)
            yield Measurement(
                f"{name}, {writer_count} writers, Zipf {exponent}", server.settings,
                {"rows/s": rates[-1], RATE_RATIO: rates[-1] / rates[0],
                 "server CPU us": costs_us[-1], "CPU / CPU of a put": costs_us[-1] / costs_us[0]})


def measure_update_faults(deployment: Deployment) -> Iterator[Measurement]:
    """Kills and restarts a node, then rebalances to a new one, while the writers run."""
    create_tables(deployment)
    cluster = deployment.cluster

    def inject_faults(node: int) -> None:
        time.sleep(deployment.environment.trial_seconds / 2)
        status = json.loads(cluster.run_local_command("status", "--json"))
        os.kill(status["nodes"][node]["pid"], signal.SIGKILL)
        time.sleep(2)
        cluster.run_local_command("start-node", "--node", str(node))
        cluster.run_cluster_command("wait-healthy")
        cluster.run_local_command("add-node")
        cluster.run_cluster_command("rebalance")

    for node, writer_count in enumerate((16, WRITER_COUNT)):
        runs: list[dict[str, float]] = []
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            faults = executor.submit(inject_faults, node)
            while not runs or not faults.done():
                runs.append(run_writers(deployment, "gradient/adagrad", writer_count, ZIPF_EXPONENT,
                                        2 * deployment.environment.trial_seconds))
            faults.result()
        yield Measurement(f"{writer_count} writers", cluster.settings,
                          {name: sum(run[name] for run in runs) for name in runs[0]})
