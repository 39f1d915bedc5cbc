"""One cold ranking server against 200 mock nodes, beside bare TCP with the same messages."""

import contextlib
import json
import resource
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from benchmarks.environment import (BenchmarkError, Environment, UnavailableError, format_list,
                                    pin_command, run_command)
from benchmarks.fanout import CALLER_COST, MESSAGES_PER_BATCH
from benchmarks.measurement import P99, Measurement, Metrics
from benchmarks.tables import list_values
from benchmarks.veth_network import FIRST_SERVER_HOST, create_network

NAME = "fleet_client"
DESCRIPTION = "One cold caller with 100 batches/s against 200 mock nodes, beside bare TCP"
METRIC = "p99 with late messages / that of bare TCP"
MIN_CPU_COUNT = 8
TRIAL_FACTOR = 3  # A p99 needs thousands of batches.
BARE_TCP = "bare TCP"


@dataclass(frozen=True)
class Variant:
    suffix: str
    has_late_messages: bool = True
    uses_only_leaders: bool = False
    uses_tls: bool = False


LATE = Variant(", late")
VARIANTS = (Variant("", has_late_messages=False), LATE,
            Variant(", late, leaders", uses_only_leaders=True),
            Variant(", TLS", has_late_messages=False, uses_tls=True),
            Variant(", late, TLS", uses_tls=True))


@dataclass(frozen=True)
class Testbed:
    """The commands that start each program in its namespace and on its CPUs."""

    nodes: Sequence[str]
    library_callers: Sequence[str]
    bare_callers: Sequence[str]
    description: str


@contextlib.contextmanager
def create_testbed(environment: Environment) -> Iterator[Testbed]:
    program = [environment.find_program("slotkv-fleet-bench"), f"--port={environment.base_port}"]
    if not environment.is_pinned:
        program.append(f"--nodes={max(environment.scale(200), 24)}")
        yield Testbed(program, program, program, "loopback, on shared CPUs")
        return
    if len(environment.cpus) < MIN_CPU_COUNT:
        raise UnavailableError(f"needs {MIN_CPU_COUNT} CPUs; --no-pinning runs on loopback")
    group_size = len(environment.cpus) // MIN_CPU_COUNT

    def get_cpus(first_group: int, group_count: int = 1) -> Sequence[int]:
        return environment.cpus[first_group * group_size:(first_group + group_count) * group_size]

    def build_command(prefix: Sequence[str], cpus: Sequence[int]) -> list[str]:
        return [*prefix, *pin_command(program, get_cpus(6, 2)), f"--cpus={format_list(cpus)}",
                f"--first-host={FIRST_SERVER_HOST}"]

    with create_network(get_cpus(3), get_cpus(2)) as (client_prefix, server_prefix):
        yield Testbed(build_command(server_prefix, get_cpus(0, 2)),
                      build_command(client_prefix, get_cpus(5)),
                      build_command(client_prefix, get_cpus(4)),
                      f"veth with polling input threads; {group_size} independent callers")


def create_certificate(directory: Path) -> list[str]:
    """Returns the flags that select a new self-signed certificate."""
    certificate_file, key_file = str(directory / "fleet.pem"), str(directory / "fleet.key")
    run_command(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/O=fleet",
                 "-addext", "subjectAltName=DNS:fleet", "-out", certificate_file,
                 "-keyout", key_file])
    return [f"--certificate-file={certificate_file}", f"--key-file={key_file}"]


@contextlib.contextmanager
def start_program(command: Sequence[str]) -> Iterator[tuple[IO[bytes], IO[bytes]]]:
    """Yields the input and the output of slotkv-fleet-bench, once it awaits the input's end."""
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdin is not None and process.stdout is not None
        read_line(process.stdout)
        yield process.stdin, process.stdout


def read_line(output: IO[bytes]) -> bytes:
    if line := output.readline():
        return line
    raise BenchmarkError("slotkv-fleet-bench has failed")


def read_metrics(output: IO[bytes]) -> Metrics:
    report = json.loads(read_line(output))
    return {**{f"{name} us": value / 1000 for name, value in report["latency_ns"].items()},
            MESSAGES_PER_BATCH: report["message_count"] / report["batch_count"],
            CALLER_COST: report["cpu_ns"] / 1000 / report["batch_count"]}


def measure_variant(testbed: Testbed, variant: Variant, tls_flags: Sequence[str],
                    seconds: float) -> Iterator[Measurement]:
    """Runs both kinds of caller at once, so that a noisy host affects them alike."""
    flags = tls_flags if variant.uses_tls else []
    serve = [*flags, "serve", f"--late={variant.has_late_messages}"]
    call = [*flags, "call", f"--leaders={variant.uses_only_leaders}", f"--seconds={seconds}"]
    commands = {"slotkv": [*testbed.library_callers, *call],
                BARE_TCP: [*testbed.bare_callers, *call, "--bare"]}
    with start_program([*testbed.nodes, *serve]), contextlib.ExitStack() as stack:
        pipes = [stack.enter_context(start_program(command)) for command in commands.values()]
        for input_pipe, _ in pipes:
            input_pipe.close()
        for system, (_, output) in zip(commands, pipes):
            yield Measurement(system + variant.suffix, testbed.description, read_metrics(output))


def measure_fleet_client(environment: Environment) -> list[Measurement]:
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    with environment.create_directory() as directory, create_testbed(environment) as testbed:
        tls_flags = create_certificate(directory)
        seconds = TRIAL_FACTOR * environment.trial_seconds
        return [measurement for variant in VARIANTS
                for measurement in measure_variant(testbed, variant, tls_flags, seconds)]


def compute_metric(measurements: Sequence[Measurement]) -> float:
    library_p99, bare_p99 = list_values(
        [item for item in measurements if item.variant.endswith(LATE.suffix)], P99)
    return library_p99 / bare_p99
