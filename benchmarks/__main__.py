"""The command line: python3 -m benchmarks --help."""

import argparse
import contextlib
import dataclasses
import json
import math
import os
import signal
import sys
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from pathlib import Path

from benchmarks import fleet_client, fleet_latency
from benchmarks.cases import CASES, Case
from benchmarks.deployment import Deployer
from benchmarks.environment import BenchmarkError, Environment, UnavailableError
from benchmarks.machine import describe_machine, measure_disk, measure_network_and_memory
from benchmarks.measurement import Measurement
from benchmarks.plots import write_plot
from benchmarks.tables import format_table

BUILD_DIRECTORY = Path(__file__).resolve().parent.parent / "build"
TRIAL_SECONDS = 3
SHORT_TRIAL_SECONDS = 1
SHORT_SIZE_DIVISOR = 4

Trial = Callable[[], list[Measurement]]


def parse_cpus(text: str) -> list[int]:
    ranges = [[int(bound) for bound in item.split("-", 1)] for item in text.split(",")]
    cpus = [cpu for bounds in ranges for cpu in range(bounds[0], bounds[-1] + 1)]
    if unavailable_cpus := set(cpus) - os.sched_getaffinity(0):
        raise argparse.ArgumentTypeError(f"CPUs {sorted(unavailable_cpus)} are not available")
    return cpus


def parse_positive(convert: Callable[[str], float], text: str) -> float:
    with contextlib.suppress(ValueError):
        if 0 < (value := convert(text)) < math.inf:
            return value
    raise argparse.ArgumentTypeError(f"{text!r} is not a positive {convert.__name__}")


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--short", action="store_true",
                        help=f"the same as --size-divisor {SHORT_SIZE_DIVISOR} "
                             f"--trial-seconds {SHORT_TRIAL_SECONDS}")
    common.add_argument("--size-divisor", type=partial(parse_positive, int), metavar="COUNT",
                        help="divides the number of keys")
    common.add_argument("--trial-seconds", type=partial(parse_positive, float), metavar="SECONDS",
                        help=f"the length of one measurement; default: {TRIAL_SECONDS}")
    common.add_argument("--cores-per-node", type=partial(parse_positive, int), metavar="COUNT",
                        help="default: that of the case")
    common.add_argument("--cpus", type=parse_cpus, default=sorted(os.sched_getaffinity(0)),
                        help="such as 0-15; the servers get the first ones")
    common.add_argument("--no-pinning", action="store_true",
                        help="share the CPUs, on a machine with too few; lowers per-core figures")
    common.add_argument("--base-port", type=int, default=7000, help="the first of 100 ports")
    common.add_argument("--bin-directory", type=Path, default=BUILD_DIRECTORY / "release/bin")
    common.add_argument("--peer-directory", type=Path,
                        help="searched before PATH for valkey-server, kvrocks, memcached and fio")
    common.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "benchmark-data",
                        help="on the disk to measure")
    common.add_argument("--cgroup-parent", type=Path,
                        help="a writable memory cgroup in which to limit Kvrocks; without one, "
                             "its files are dropped from the page cache")
    common.add_argument("--server-option", action="append", default=[], metavar="KEY=VALUE",
                        help="for slotkv-server")

    descriptions = {name: case.description for name, case in CASES.items()}
    descriptions[fleet_client.NAME] = fleet_client.DESCRIPTION
    descriptions[fleet_latency.NAME] = fleet_latency.DESCRIPTION
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks", formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="cases:\n" + "\n".join(f"  {name:<16}{description}"
                                      for name, description in descriptions.items()))
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", parents=[common], help="compare slotkv with its peers")
    run.add_argument("cases", nargs="+", choices=[*descriptions, "all"], metavar="CASE")
    run.add_argument("--repeats", type=int, choices=range(1, 100), default=3, metavar="COUNT")
    run.add_argument("--only", action="append", metavar="SYSTEM", help="run only this system",
                     choices=sorted({name for case in CASES.values() for name in case.systems}))
    run.add_argument("--no-limits", action="store_true", help="skip the machine's own limits")
    run.add_argument("--output-directory", type=Path, default=BUILD_DIRECTORY / "benchmark-results")
    metric = commands.add_parser("metric", parents=[common],
                                 help="run slotkv once, and print one figure last")
    metric.add_argument("case", choices=[*CASES, fleet_client.NAME], metavar="CASE")
    return parser.parse_args()


def measure_system(case: Case, deployer: Deployer, system: str) -> list[Measurement]:
    with deployer.deploy(system) as deployment:
        return list(case.measure(deployment))


def list_sections(arguments: argparse.Namespace,
                  environment: Environment) -> Iterator[tuple[str, str, Mapping[str, Trial]]]:
    """Yields the name, description and trials of each section of the report."""
    if not arguments.no_limits:
        yield "limits", "The machine without any store", {
            "network and memory": lambda: [measure_network_and_memory(environment)],
            "disk": lambda: [measure_disk(environment)]}
    for name in CASES if "all" in arguments.cases else arguments.cases:
        if name == fleet_client.NAME:  # It has no deployment.
            yield name, fleet_client.DESCRIPTION, {
                "slotkv": partial(fleet_client.measure_fleet_client, environment)}
            continue
        if name == fleet_latency.NAME:  # It has two deployments.
            yield name, fleet_latency.DESCRIPTION, {
                "slotkv": partial(fleet_latency.measure_fleet_latency, environment)}
            continue
        case = CASES[name]
        deployer = Deployer(environment, case.shape)
        yield name, case.description, {
            system: partial(measure_system, case, deployer, system)
            for system in case.systems if not arguments.only or system in arguments.only}


def run_cases(arguments: argparse.Namespace, environment: Environment) -> int:
    """Returns the exit status: 1 if any trial failed or could not run."""
    output_directory: Path = arguments.output_directory
    output_directory.mkdir(parents=True, exist_ok=True)
    report = (f"# Benchmark results\n\n`python3 -m benchmarks {' '.join(sys.argv[1:])}`\n\n"
              f"{describe_machine()}. Medians and ranges of {arguments.repeats} runs each.\n")
    status = 0
    for name, description, trials in list_sections(arguments, environment):
        measurements: list[Measurement] = []
        failures: dict[str, str] = {}
        for repeat in range(arguments.repeats):
            for system, trial in trials.items():
                if system in failures:
                    continue
                print(f"{name}: {system}, run {repeat + 1} of {arguments.repeats}", file=sys.stderr)
                try:
                    measurements += trial()
                except BenchmarkError as error:
                    outcome = "was not run" if isinstance(error, UnavailableError) else "FAILED"
                    failures[system] = f"- {system} {outcome}: {error}\n"
                    status = 1
        table = format_table(measurements) + "\n" if measurements else ""
        section = f"\n## {name}\n\n{description}.\n\n{table}{''.join(failures.values())}"
        print(section, flush=True)
        report += section
        (output_directory / "results.md").write_text(report)
        (output_directory / f"{name}.json").write_text(json.dumps(
            {"measurements": [dataclasses.asdict(item) for item in measurements],
             "failures": failures}))
        write_plot(name, measurements, output_directory / f"{name}.png")
    print(f"The results are in {output_directory}.")
    return status


def print_metric(name: str, environment: Environment) -> None:
    if name == fleet_client.NAME:
        measurements = fleet_client.measure_fleet_client(environment)
        print(format_table(measurements))
        print(f"{name}: {fleet_client.METRIC}: {fleet_client.compute_metric(measurements):.2f}")
        return
    case = CASES[name]
    measurements = measure_system(case, Deployer(environment, case.shape), "slotkv")
    print(format_table(measurements))
    measurement = measurements[case.metric_index]
    print(f"{name}: {measurement.variant}: {case.metric}: {measurement.metrics[case.metric]:.1f}")


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the servers on the way out.
    environment = Environment(
        bin_directory=arguments.bin_directory, peer_directory=arguments.peer_directory,
        data_directory=arguments.data_directory.resolve(), cgroup_parent=arguments.cgroup_parent,
        cpus=arguments.cpus, is_pinned=not arguments.no_pinning, base_port=arguments.base_port,
        size_divisor=arguments.size_divisor or (SHORT_SIZE_DIVISOR if arguments.short else 1),
        trial_seconds=arguments.trial_seconds or (
            SHORT_TRIAL_SECONDS if arguments.short else TRIAL_SECONDS),
        server_options=arguments.server_option, cores_per_node=arguments.cores_per_node)
    try:
        if arguments.command == "run":
            return run_cases(arguments, environment)
        print_metric(arguments.case, environment)
        return 0
    except (BenchmarkError, OSError) as error:
        print(f"benchmarks: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130


if __name__ == "__main__":
    sys.exit(main())
