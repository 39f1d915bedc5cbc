import contextlib
import sys
import textwrap

import psutil
import pytest
from harness.programs import wait_until


def is_stopped(process):
    threads = (psutil.Process(thread.id) for thread in process.threads())
    return all(thread.status() == psutil.STATUS_STOPPED for thread in threads)


@pytest.fixture
def client(shared_cluster):
    import slotkv

    with slotkv.Client(shared_cluster.seed, password="", timeout=120) as client:
        yield client


@pytest.fixture
def table_name(request):
    return "".join(character if character.isalnum() else "_" for character in request.node.name)


@pytest.fixture
def table(client, table_name):
    return client.create_table(table_name, "float32", 4)


@pytest.fixture
def start_script(shared_cluster, python_environment):
    """Starts Python on source text in which `seed` is defined and slotkv is imported."""
    def start_script(source):
        source = f"import slotkv\nseed = {shared_cluster.seed!r}\n{textwrap.dedent(source)}"
        return shared_cluster.programs.start_process(
            sys.executable, "-X", "dev", "-c", source, environment=python_environment
        )

    return start_script


@pytest.fixture
def pause_nodes(shared_cluster):
    """A context manager within which no node answers."""
    @contextlib.contextmanager
    def pause_nodes():
        processes = shared_cluster.get_processes(0, 1, 2)
        for process in processes:
            process.suspend()
        try:
            wait_until(lambda: all(map(is_stopped, processes)))
            yield
        finally:
            for process in processes:
                process.resume()

    return pause_nodes
