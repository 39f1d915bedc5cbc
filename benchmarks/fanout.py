"""One batch that reaches many nodes: its messages, its latency and its CPU time."""

import contextlib
import os
import signal
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from benchmarks.deployment import Deployment
from benchmarks.environment import pin_command, run_command
from benchmarks.follower_reads import summarize
from benchmarks.generator import Generator
from benchmarks.measurement import P50, P99, Measurement, Metrics
from benchmarks.servers import format_flags

# The client's options. Read leases outlast a client by 10 s, so the default comes last.
ROUTINGS: dict[str, dict[str, str]] = {"leaders": {"follower_reads": "off"}, "default": {}}
RATE_FACTORS = (1, 4)
STALL_SECONDS = 0.02
STALL_PERIOD_SECONDS = 0.2
MESSAGES_PER_BATCH = "messages per batch"
CALLER_COST = "caller's CPU us per batch"
KEYS_PER_BATCH = "distinct keys per batch"


def stall_repeatedly(pid: int, duration_seconds: float) -> None:
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(STALL_SECONDS)
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(STALL_PERIOD_SECONDS - STALL_SECONDS)


def move_control_threads(deployment: Deployment) -> None:
    """Keeps the nodes' control threads from preempting the serving threads.

    The target machine has idle CPUs, on which the kernel runs them. Here nearly all CPUs poll.
    """
    for pid in deployment.cluster.list_pids() if deployment.plan.spare_cpus else ():
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread ended.
                if (thread / "comm").read_text().strip() in ("control", "memory"):
                    os.sched_setaffinity(int(thread.name), deployment.plan.spare_cpus)


def prepare_generator(deployment: Deployment, routing: str) -> Generator:
    """Reads every slot from its replicas, because a follower's first read waits for a grant."""
    generator = deployment.generator.override(rate=deployment.shape.lookup_rate,
                                              **ROUTINGS[routing])
    generator.execute("run", rate=0, lookups_per_update="inf", zipf_exponent=0, depth=1,
                      threads=min(generator.options["threads"], 2))
    return generator


def measure_messages_per_batch(deployment: Deployment, generator: Generator) -> float:
    """Subtracts a short run from a long one, which removes the first batches of a new client.

    A report's own counters cover too short an interval, because probing 200 nodes takes long.
    """
    def count_messages_and_batches(seconds: float) -> tuple[int, int]:
        first_count = deployment.count_messages()
        report = generator.execute("run", rate=max(RATE_FACTORS) * deployment.shape.lookup_rate,
                                   warmup_seconds=0, duration_seconds=seconds)
        return deployment.count_messages() - first_count, report["lookups"]["batch_count"]

    seconds = deployment.environment.trial_seconds
    short_message_count, short_batch_count = count_messages_and_batches(seconds / 2)
    long_message_count, long_batch_count = count_messages_and_batches(2 * seconds)
    return (long_message_count - short_message_count) / (long_batch_count - short_batch_count)


def measure_batch_costs(deployment: Deployment, generator: Generator) -> dict[str, float]:
    generator = generator.override(lookups_per_update="inf")
    report = generator.execute("run", threads=1)
    lookups = report["lookups"]
    # A pinned generator polls, so its CPU time includes the time for which it is idle.
    caller_seconds = (report["generator"]["max_busy_share"] * report["seconds"]
                      if generator.options["cpus"] else report["generator"]["cpu_seconds"])
    return {MESSAGES_PER_BATCH: measure_messages_per_batch(deployment, generator),
            KEYS_PER_BATCH: lookups["distinct_share"] * lookups["count"] / lookups["batch_count"],
            CALLER_COST: 1e6 * caller_seconds / lookups["batch_count"]}


def measure_synchronous_caller(deployment: Deployment, **options: object) -> Metrics:
    """Runs slotkv-client-bench, whose client has the send threads that the generator's lacks."""
    command = [deployment.environment.find_program("slotkv-client-bench"), "--load", *format_flags({
        "seed": deployment.server.address, "seconds": deployment.environment.trial_seconds,
        **{name.replace("_", "-"): value for name, value in options.items()}})]
    output = run_command(pin_command(command, deployment.plan.generator_cpus))
    fields = {name: float(value) for name, value in (item.split("=") for item in output.split())}
    return {P50: fields["p50_us"], P99: fields["p99_us"], CALLER_COST: fields["cpu_us"]}


def measure_routing(deployment: Deployment, routing: str) -> Iterator[Measurement]:
    generator = prepare_generator(deployment, routing)
    for factor in RATE_FACTORS:
        rate = factor * deployment.shape.lookup_rate
        yield summarize(f"{routing}, {rate:,}/s", deployment, generator.execute("run", rate=rate))

    lookups = summarize(f"{routing}, no updates", deployment,
                        generator.execute("run", lookups_per_update="inf"))
    costs = measure_batch_costs(deployment, generator)
    lookups.metrics.update(costs)
    yield lookups

    key_count = round(costs[KEYS_PER_BATCH])
    yield Measurement(
        f"{routing}, one caller", f"a closed loop of {key_count} distinct keys, with send threads",
        measure_synchronous_caller(deployment, batch_size=key_count, **ROUTINGS[routing]))

    yield summarize(f"{routing}, one slow node", deployment, generator.run_during(partial(
        stall_repeatedly, deployment.cluster.list_pids()[1], deployment.environment.trial_seconds)))


def measure_fanout(deployment: Deployment) -> Iterator[Measurement]:
    move_control_threads(deployment)
    for routing in ROUTINGS:
        yield from measure_routing(deployment, routing)
