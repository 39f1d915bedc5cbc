"""What it costs that a node forwards RESP commands, against sending each to its leader."""

from collections.abc import Iterator

from benchmarks.deployment import Deployment
from benchmarks.measurement import Measurement, divide, get_operations, measure_run

BUSY_TIME = "busy us per key"
COST_RATIO = "busy time / that of direct commands"
WORKLOADS: dict[str, dict[str, object]] = {
    "pipelined GET": {},
    "MGET": {"protocol": "resp-multi"},
    "pipelined SET": {"lookups_per_update": 0, "write_batch_size": 100},
    "single GET": {"batch_size": 1, "depth": 1, "threads": 1},
    "single SET": {"lookups_per_update": 0, "write_batch_size": 1, "depth": 1, "threads": 1},
}


def measure_forwarding(deployment: Deployment) -> Iterator[Measurement]:
    """The generator has one address, so one node receives all forwarded commands."""
    for name, options in WORKLOADS.items():
        busy_times = []
        for variant, routing in (("direct", "leaders"), ("forwarded", "advertised")):
            generator = deployment.generator.override(protocol="resp", resp_routing=routing,
                                                      rate=0).override(**options)
            report = generator.execute("run")
            measurement = measure_run(f"{name}, {variant}", deployment.describe(generator), report)
            key_count = max(get_operations(report)["count"], 1)
            busy_times.append(1e6 * report["server"]["busy_seconds"] / key_count)
            measurement.metrics.update({BUSY_TIME: busy_times[-1],
                                        COST_RATIO: divide(busy_times[-1], busy_times[0])})
            yield measurement
