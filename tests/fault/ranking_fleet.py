"""Usage: python ranking_fleet.py SEEDS CLIENT_COUNT. Simulates ranking servers, each with a client.

They take turns to read the tables `users` and `items`. For each generation on standard input, it
checks that every client reads at least that one, and then prints the slowest request's seconds.
"""

import itertools
import random
import resource
import select
import sys
import time

import numpy
import slotkv

ROW_COUNT = 10_000
ROWS_PER_TABLE = 50
REQUEST_INTERVAL_SECONDS = 0.5


def time_request(client, min_generation):
    start_time = time.monotonic()
    row_ids = random.sample(range(ROW_COUNT), ROWS_PER_TABLE)
    tables = client.open_tables(["users", "items"])
    results = client.get_rows([(table, row_ids) for table in tables])
    generation, = numpy.unique([rows[:, 0] - row_ids for rows, _ in results])
    assert generation >= min_generation
    return time.monotonic() - start_time


def main():
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    clients = [slotkv.Client(random.sample(sys.argv[1].split(","), 3), timeout=60, spin_duration=0,
                             send_thread_count=0) for _ in range(int(sys.argv[2]))]
    generation, durations = 1, []
    for client in itertools.cycle(clients):
        durations.append(time_request(client, generation))
        if select.select([sys.stdin], [], [], REQUEST_INTERVAL_SECONDS)[0]:
            if not (line := sys.stdin.readline()):
                return
            generation = int(line)
            durations += [time_request(client, generation) for client in clients]
            print(max(durations), flush=True)
            durations.clear()


if __name__ == "__main__":
    main()
