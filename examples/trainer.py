"""Learns user and item embeddings from synthetic clicks, and keeps them in slotkv.

A user clicks the items whose ID has the same last digit as the user's. Several trainers may run at
once: the last write of a row wins, which stochastic gradient descent tolerates.
"""

import argparse

import numpy as np

import slotkv

USER_COUNT = 1000
ITEM_COUNT = 1000
DIMENSION = 32
BATCH_SIZE = 500
LEARNING_RATE = 0.3


def train_batch(
    client: slotkv.Client, users: slotkv.Table, items: slotkv.Table, random: np.random.Generator
) -> float:
    """Makes one step of logistic regression, and returns the mean absolute error before it."""
    user_ids = random.choice(USER_COUNT, BATCH_SIZE, replace=False)
    item_ids = random.integers(ITEM_COUNT, size=BATCH_SIZE)
    item_ids[::2] += user_ids[::2] % 10 - item_ids[::2] % 10  # Half of the examples are clicks.
    clicks = (user_ids % 10 == item_ids % 10).astype(np.float32)

    results = client.get_rows([(users, user_ids), (items, item_ids)])
    for rows, found in results:  # An absent row starts with random values.
        rows[~found] = random.normal(0, 0.1, (np.count_nonzero(~found), DIMENSION))
    (user_rows, _), (item_rows, _) = results
    errors = clicks - 1 / (1 + np.exp(-np.sum(user_rows * item_rows, axis=1)))
    steps = LEARNING_RATE * errors[:, np.newaxis]
    client.put_rows([(users, user_ids, user_rows + steps * item_rows),
                     (items, item_ids, item_rows + steps * user_rows)])
    return float(np.mean(np.abs(errors)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", default="127.0.0.1:7000", help="HOST:PORT of any node")
    parser.add_argument("--steps", type=int, default=300)
    arguments = parser.parse_args()

    random = np.random.default_rng(0)
    with slotkv.Client(arguments.seed) as client:
        users = client.create_table("users", np.float32, DIMENSION)
        items = client.create_table("items", np.float32, DIMENSION)
        for step in range(1, arguments.steps + 1):
            error = train_batch(client, users, items, random)
            if step % 50 == 0:
                print(f"step {step}: mean error {error:.3f}")


if __name__ == "__main__":
    main()
