"""Records stock Redis clients with their default resends. `make test-clients` installs them."""

import collections
import itertools
import json

from harness.programs import REPOSITORY, finish_process
from record import CHECK_TIMEOUT_SECONDS

SCRIPT_DIRECTORY = REPOSITORY / "tests/clients"
COMMANDS = {
    "redis-py-debian": ["/usr/bin/python3", SCRIPT_DIRECTORY / "record_history.py"],
    "redis-py-conda": [REPOSITORY / "build/valkey/bin/python",
                       SCRIPT_DIRECTORY / "record_history.py"],
} | {package: ["node", SCRIPT_DIRECTORY / "record_history.js", package]
     for package in ("ioredis5", "ioredis6")}


class StockWorkload:
    """Runs each client in its cluster and its standalone mode, all on the same keys."""

    def __init__(self, experiment, output_directory):
        self._programs = experiment.cluster.programs
        self._processes = {}  # By the path of the history.
        for name, mode in itertools.product(COMMANDS, ("cluster", "standalone")):
            path = output_directory / f"{name}-{mode}.jsonl"
            port = experiment.cluster.base_port + experiment.random.choice(experiment.nodes)
            self._processes[path] = self._programs.start_process(
                *COMMANDS[name], mode, port, path,
                environment={"NODE_PATH": REPOSITORY / "build/clients/node_modules"})

    def stop_and_check(self):
        for path, process in self._processes.items():
            finish_process(process)
            with path.open() as lines:
                counts = collections.Counter(json.loads(line).get("error", "ok")[:14]
                                             for line in lines)
            print(f"{path.stem}: {dict(counts)}")
            assert counts["ok"] > 0
        print(self._programs.run_command("slotkv-check", *self._processes,
                                         timeout_seconds=CHECK_TIMEOUT_SECONDS).stdout.decode())
