"""The benchmark runner: its tables and checks, and tiny runs of slotkv without any peer."""

import json
import os
import subprocess
import sys

import pytest

from benchmarks.cases import CASES
from benchmarks.environment import BenchmarkError, Environment, UnavailableError
from benchmarks.failover import find_recovery_time
from benchmarks.generator import WORKLOAD_DIRECTORY, Generator, parse_report
from benchmarks.machine import compute_p99
from benchmarks.measurement import Measurement
from benchmarks.overload import TIMELINE_SECONDS, find_recovery_seconds
from benchmarks.page_cache import keep_uncached, measure_cached_bytes
from benchmarks.ranking_mixed import compute_ideal_hit_ratio
from benchmarks.tables import format_table
from harness.ports import reserve_port_block
from harness.programs import MIB, REPOSITORY, wait_until


@pytest.fixture
def run_benchmarks(pytestconfig, tmp_path):
    """Returns a function that runs `python3 -m benchmarks run` on a few thousand keys."""
    def run(*arguments):
        return subprocess.run(
            [sys.executable, "-m", "benchmarks", "run", "--repeats=1", "--no-limits",
             "--no-pinning", "--size-divisor=500", "--trial-seconds=0.05", f"--base-port={port}",
             f"--bin-directory={os.path.abspath(pytestconfig.getoption('--bin-directory'))}",
             f"--data-directory={tmp_path / 'data'}", f"--output-directory={tmp_path}", *arguments],
            cwd=REPOSITORY, capture_output=True, text=True, timeout=600, check=False)

    with reserve_port_block(*map(int, pytestconfig.getoption("--port-range").split("-"))) as port:
        yield run


def get_cells(table, row_index):
    return [cell.strip() for cell in table.splitlines()[row_index].split("|")[1:-1]]


@pytest.mark.parametrize("name", ["ranking_memory", "single_get", "overload", "generality",
                                  "fleet_machine", "multi_table", "forwarding"])
def test_case_reports_its_metric_and_removes_its_data(run_benchmarks, tmp_path, name):
    result = run_benchmarks(name, "--only=slotkv")
    assert result.returncode == 0, result.stdout + result.stderr
    measurement = json.loads((tmp_path / f"{name}.json").read_text())["measurements"][0]
    assert CASES[name].metric in measurement["metrics"]
    if name != "multi_table":  # It checks the rows itself, without slotkv-bench.
        assert {len(run["wrong_answers"]) for run in measurement["reports"]} == {0}
    assert f"## {name}" in (tmp_path / "results.md").read_text()
    assert (tmp_path / f"{name}.png").exists() == bool(measurement["curve"])
    assert not list((tmp_path / "data").iterdir())


def test_fleet_client_measures_the_library_beside_bare_tcp(run_benchmarks, tmp_path):
    result = run_benchmarks("fleet_client")
    assert result.returncode == 0, result.stdout + result.stderr
    assert "slotkv / bare TCP, late, TLS" in (tmp_path / "results.md").read_text()


def test_system_that_cannot_run_is_reported_and_fails_the_run(run_benchmarks, tmp_path):
    result = run_benchmarks("single_get", "--only=slotkv", f"--bin-directory={tmp_path}")
    assert result.returncode == 1
    assert "slotkv was not run" in (tmp_path / "results.md").read_text()


@pytest.mark.parametrize("flag", ["--size-divisor=0", "--size-divisor=1.5", "--trial-seconds=nan"])
def test_invalid_flag_is_named(run_benchmarks, flag):
    result = run_benchmarks("single_get", flag)
    name, value = flag.split("=")
    assert result.returncode == 2 and f"{name}: '{value}' is not a positive" in result.stderr


def test_failover_recovery_ignores_a_brief_dip():
    timeline = list(enumerate([900, 5000, 900, 5000, 900, 900, 900, 900, 900]))
    assert find_recovery_time(timeline) == 4
    assert find_recovery_time(timeline[:-1]) == float("inf")


@pytest.mark.parametrize("cached_count, batch_size", [(0, 1), (777, 1), (777, 100), (9999, 100)])
def test_ideal_hit_ratio_matches_the_sum_over_all_keys(cached_count, batch_size):
    weights = [rank ** -0.99 for rank in range(1, 5001)]
    total_weight = sum(weights)
    probabilities = [1 - (1 - weight / total_weight) ** batch_size for weight in weights]
    assert compute_ideal_hit_ratio(len(weights), cached_count, batch_size) == pytest.approx(
        sum(probabilities[:cached_count]) / sum(probabilities), abs=1e-4)


def test_p99_weighs_the_values_of_all_histograms():
    assert compute_p99([{100: 90, 900: 0.5}, {300: 8, 500: 1.5}]) == 500


def test_every_case_has_a_workload_file():
    for case in CASES.values():
        assert (WORKLOAD_DIRECTORY / f"{case.shape.workload}.toml").exists()


def test_table_has_medians_ranges_and_ratios_of_matching_variants():
    rates = {"slotkv": [900, 300, 600], "slotkv, GET": [400], "valkey": [200], "valkey, GET": [0]}
    table = format_table([Measurement(variant, "settings", {"rate": rate, "unused": None})
                          for variant in rates for rate in rates[variant]])
    assert get_cells(table, 0) == ["", *rates, "slotkv / valkey", "slotkv / valkey, GET"]
    assert get_cells(table, 2) == ["rate", "600 (300 to 900)", "400", "200", "0", "3", "-"]
    assert "unused" not in table


@pytest.mark.parametrize("wrap", [lambda run: run, lambda run: {"peak": run},
                                  lambda run: {"peak": None, "trials": [{}, run]}])
def test_wrong_answer_in_any_trial_is_an_error(wrap):
    run = {"wrong_answers": {"stale": 1}, "wrong_answer_examples": ["key 7"]}
    with pytest.raises(BenchmarkError, match="key 7"):
        parse_report(json.dumps(wrap(run)))


def test_servers_and_generator_get_disjoint_cpus(tmp_path):
    environment = Environment(tmp_path, None, tmp_path, None, range(10), True, 0, 1, 1, [])
    plan = environment.plan_cpus(6)
    assert sorted([*plan.server_cpus, *plan.generator_cpus, *plan.spare_cpus]) == list(range(10))
    with pytest.raises(UnavailableError, match="needs 10 CPUs"):
        environment.plan_cpus(10)


def test_half_of_the_threads_offer_the_same_load():
    generator = Generator("", "", {"threads": 8, "depth": 4, "connections": 3})
    assert generator.halve_threads().options == {"threads": 4, "depth": 8, "connections": 6}


def test_recovery_ends_with_the_first_fast_interval():
    assert find_recovery_seconds([9000, None, 400, 9000], 500) == 3 * TIMELINE_SECONDS
    assert find_recovery_seconds([9000, None], 500) == float("inf")


def test_only_matching_files_are_dropped_from_the_page_cache(tmp_path):
    if subprocess.check_output(["stat", "-f", "--format=%T", tmp_path], text=True) == "tmpfs\n":
        pytest.skip("tmpfs keeps every page in memory")
    for name in ("table.sst", "write.log"):
        with (tmp_path / name).open("wb") as file:
            file.write(bytes(MIB))
            os.fsync(file)
    with keep_uncached(tmp_path, "*.sst", cpus=[]):
        wait_until(lambda: measure_cached_bytes(tmp_path, "*.sst") == 0)
    assert measure_cached_bytes(tmp_path, "*.log") == MIB
