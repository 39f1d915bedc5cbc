import contextlib
import pathlib
import shutil
import sys

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402
from harness.ports import BLOCK_SIZE, reserve_port_block  # noqa: E402
from harness.programs import REPOSITORY, Programs  # noqa: E402

LOG_TAIL_LINE_COUNT = 40


def pytest_addoption(parser):
    parser.addoption("--bin-directory", default=REPOSITORY / "build/test/bin",
                     help="directory of slotkv, slotkv-server and slotkv-bench")
    parser.addoption("--port-range", default="27000-29999",
                     help="loopback ports among which free ones are chosen")
    parser.addoption("--valkey-server",
                     help="absolute path of the reference for differential tests; default: Redis")
    parser.addoption("--main-job-seconds", type=float, default=10,
                     help="duration of the larger-than-memory main job; 300 for the full run")


def get_package_directory(config):
    return str(pathlib.Path(config.getoption("--bin-directory")).resolve().parent / "python")


def pytest_configure(config):
    sys.path.insert(0, get_package_directory(config))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Gives the tests of a module that share a fixture to one worker."""
    for item in items:
        definitions = item._fixtureinfo.name2fixturedefs.values()
        if any(definition[-1].scope == "module" for definition in definitions):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.fixture
def python_environment(pytestconfig):
    return {"PYTHONPATH": get_package_directory(pytestconfig)}


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Adds the end of each node's log to the report of a failed test."""
    report = (yield).get_result()
    if not report.failed:
        return
    for name, cluster in getattr(item, "funcargs", {}).items():
        if name in ("cluster", "other_cluster", "shared_cluster"):
            for path, log in cluster.read_node_logs().items():
                tail = "\n".join(log.splitlines()[-LOG_TAIL_LINE_COUNT:])
                report.sections.append((str(path), tail))


@contextlib.contextmanager
def open_programs(config):
    programs = Programs(pathlib.Path(config.getoption("--bin-directory")).resolve())
    try:
        yield programs
    finally:
        programs.kill_remaining_processes()


@contextlib.contextmanager
def open_cluster(config, tmp_path_factory, port_count=BLOCK_SIZE):
    """Yields a cluster that is not created yet. Afterwards, stops it and deletes its data."""
    first_port, last_port = map(int, config.getoption("--port-range").split("-"))
    directory = tmp_path_factory.mktemp("cluster") / "path with spaces"
    ports = reserve_port_block(first_port, last_port, port_count)
    with ports as port, open_programs(config) as programs:
        cluster = Cluster(programs, directory, port)
        try:
            yield cluster
        finally:
            try:
                cluster.stop_and_check_logs()
            finally:
                for data_directory in directory.glob("*/data"):
                    shutil.rmtree(data_directory)


@pytest.fixture
def programs(pytestconfig):
    with open_programs(pytestconfig) as programs:
        yield programs


@pytest.fixture
def cluster(request, pytestconfig, tmp_path_factory):
    """A cluster for one test, which calls create() with the settings that it needs.

    A module with clusters of more than 24 nodes sets PORT_COUNT.
    """
    port_count = getattr(request.module, "PORT_COUNT", BLOCK_SIZE)
    with open_cluster(pytestconfig, tmp_path_factory, port_count) as cluster:
        yield cluster


@pytest.fixture
def other_cluster(pytestconfig, tmp_path_factory):
    with open_cluster(pytestconfig, tmp_path_factory) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def shared_cluster(request, pytestconfig, tmp_path_factory):
    """A running cluster for the tests of one module, which must not stop or fill it."""
    with open_cluster(pytestconfig, tmp_path_factory) as cluster:
        cluster.create(**getattr(request.module, "SHARED_CLUSTER_SETTINGS", {}))
        cluster.wait_until_settled()
        yield cluster
        assert all(cluster.get_pids()), "a process has exited"
