"""Learns user and item embeddings from synthetic clicks with PyTorch, and keeps them in slotkv.

A user clicks the items whose ID has the same last digit as the user's. Any number of trainers may
run at once: the nodes apply every gradient exactly once.
"""

import argparse

import torch

import slotkv
import slotkv.torch

USER_COUNT = 1000
ITEM_COUNT = 1000
DIMENSION = 32
BATCH_SIZE = 500
LEARNING_RATE = 0.2


def draw_batch() -> tuple[torch.Tensor, torch.Tensor]:
    """Returns the IDs of users and of items. Each bag has one."""
    user_ids = torch.randint(USER_COUNT, (BATCH_SIZE, 1))
    item_ids = torch.randint(ITEM_COUNT, (BATCH_SIZE, 1))
    item_ids[::2] += user_ids[::2] % 10 - item_ids[::2] % 10  # Half of the examples are clicks.
    return user_ids, item_ids


def create_embedding(client: slotkv.Client, name: str) -> slotkv.torch.EmbeddingBag:
    table = client.create_table(name, "float32", DIMENSION, optimizer=slotkv.Adagrad(),
                                initializer=slotkv.Uniform(0.1, seed=sum(name.encode())))
    return slotkv.torch.EmbeddingBag(table, mode="sum", learning_rate=LEARNING_RATE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", default="127.0.0.1:7000", help="HOST:PORT of any node")
    parser.add_argument("--steps", type=int, default=300)
    arguments = parser.parse_args()

    with slotkv.Client(arguments.seed) as client:
        users, items = create_embedding(client, "users"), create_embedding(client, "items")
        next_batch = draw_batch()
        for step in range(1, arguments.steps + 1):
            (user_ids, item_ids), next_batch = next_batch, draw_batch()
            users.prefetch(next_batch[0])
            items.prefetch(next_batch[1])
            clicks = (user_ids % 10 == item_ids % 10).float().squeeze(1)
            logits = (users(user_ids) * items(item_ids)).sum(dim=1)
            loss = torch.nn.functional.binary_cross_entropy_with_logits(logits, clicks)
            loss.backward()  # Updates the rows.
            if step % 50 == 0:
                print(f"step {step}: loss {loss.item():.3f}")


if __name__ == "__main__":
    main()
