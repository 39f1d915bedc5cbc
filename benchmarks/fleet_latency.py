"""Extrapolates the latency of a batch on 200 machines, and checks the method on 24 nodes."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

import numpy as np

from benchmarks.batch_latency_model import Caller, simulate_batch_latencies
from benchmarks.cases import CASES
from benchmarks.deployment import Deployer, Deployment
from benchmarks.environment import Environment
from benchmarks.fanout import (CALLER_COST, MESSAGES_PER_BATCH, RATE_FACTORS, ROUTINGS,
                               measure_batch_costs, move_control_threads, prepare_generator)
from benchmarks.fleet_machine import DEFAULT_CORE_COUNT, measure_fixed_load, prepare_nodes
from benchmarks.generator import Report
from benchmarks.measurement import Measurement, Metrics

NAME = "fleet_latency"
DESCRIPTION = "A batch's latency on 200 machines, extrapolated from fanout_24 and fleet_machine"

PROBE_KEY_COUNT = 10_000
PROBES_PER_SECOND = 10_000
FLEET_BATCHES_PER_SECOND = 100  # Of one ranking server.
FLEET_MESSAGE_COUNTS = {"leaders": 70, "default": 39}  # As fanout_200 measures them.


@dataclass(frozen=True)
class Trial:
    """The main job, and single-key messages that another thread sent to the same nodes."""

    routing: str
    caller: Caller
    batches: Report
    messages: Report


def describe_caller(routing: str, costs: dict[str, float], batches: Report) -> Caller:
    """Returns one thread of the generator. No latency of a batch is an input of the model."""
    batch_count = batches["lookups"]["batch_count"] + batches["updates"]["batch_count"]
    return Caller(
        message_us=costs[CALLER_COST] / costs[MESSAGES_PER_BATCH],
        batches_per_second=batch_count / batches["seconds"] / batches["generator"]["thread_count"],
        message_count=round(costs[MESSAGES_PER_BATCH]), is_hedging=routing == "default")


def run_trials(deployment: Deployment) -> Iterator[Trial]:
    move_control_threads(deployment)
    options = deployment.generator.options
    probe = deployment.generator.reverse_cpus().override(
        key_set=1, state=f"{options['state']}.probe", key_count=PROBE_KEY_COUNT, threads=1,
        batch_size=1, zipf_exponent=0, lookups_per_update="inf", follower_reads="off",
        rate=PROBES_PER_SECOND)
    probe.execute("load")
    rates = [factor * deployment.shape.lookup_rate for factor in RATE_FACTORS]
    for routing in ROUTINGS:
        generator = prepare_generator(deployment, routing).override(
            threads=max(options["threads"] - 1, 1))
        costs = measure_batch_costs(deployment, generator)
        for rate in rates:
            with ThreadPoolExecutor() as executor:
                messages = executor.submit(probe.execute, "run")
                batches = generator.execute("run", rate=rate)
            yield Trial(routing, describe_caller(routing, costs, batches), batches,
                        messages.result())


def predict_latency(caller: Caller, messages: Report) -> Metrics:
    """Returns the model's inputs and its prediction."""
    lookups = messages["lookups"]
    latencies_us = simulate_batch_latencies(caller, lookups["latency_quantiles_us"])
    return {MESSAGES_PER_BATCH: caller.message_count,
            "caller's us per message": caller.message_us,
            **{f"measured message {name} us": lookups["latency_us"][name]
               for name in ("p50", "p99", "p99.9", "p99.99")},
            "steal s": messages["steal_seconds"],
            **{f"predicted batch p{percentile} us": float(np.percentile(latencies_us, percentile))
               for percentile in (50, 99)}}


def check_model(trial: Trial) -> Measurement:
    measured: Metrics = {f"measured batch {name} us": trial.batches["lookups"]["latency_us"][name]
                         for name in ("p50", "p99")}
    return Measurement(f"24 nodes, {trial.routing}, {trial.batches['offered_rate']:,.0f}/s",
                       "the model beside a measurement",
                       predict_latency(trial.caller, trial.messages) | measured,
                       [trial.batches, trial.messages])


def derive_latencies(trials: Sequence[Trial], machine_messages: Report) -> Iterator[Measurement]:
    yield from map(check_model, trials)
    # The last trial of each routing has the highest rate.
    for trial in {trial.routing: trial for trial in trials}.values():
        fleet_caller = replace(trial.caller, batches_per_second=FLEET_BATCHES_PER_SECOND,
                               message_count=FLEET_MESSAGE_COUNTS[trial.routing])
        for source, messages in (("fanout_24", trial.messages),
                                 ("fleet_machine", machine_messages)):
            yield Measurement(f"fleet, {trial.routing}, messages of {source}", "extrapolated",
                              predict_latency(fleet_caller, messages), [messages])


def measure_fleet_latency(environment: Environment) -> list[Measurement]:
    with Deployer(environment, CASES["fanout_24"].shape).deploy("slotkv") as deployment:
        trials = list(run_trials(deployment))
    with Deployer(environment, CASES["fleet_machine"].shape).deploy("slotkv") as deployment:
        prepare_nodes(deployment)
        machine_messages = measure_fixed_load(deployment, DEFAULT_CORE_COUNT).reports[0]
    return list(derive_latencies(trials, machine_messages))
