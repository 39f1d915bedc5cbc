"""Prints the best items for some users, from the embeddings that trainer.py has written."""

import argparse
import asyncio

import numpy as np

import slotkv

CANDIDATE_IDS = np.arange(1000)
RESULT_COUNT = 5


async def rank_items(
    client: slotkv.AsyncClient, users: slotkv.AsyncTable, items: slotkv.AsyncTable, user_id: int
) -> list[int]:
    """Returns the best candidates in order, or none for an unknown user."""
    (user_row, is_user_known), (item_rows, found) = await client.get_rows(
        [(users, user_id), (items, CANDIDATE_IDS)]
    )
    if not is_user_known:
        return []
    order = np.argsort(-(item_rows[found] @ user_row))
    return [int(item_id) for item_id in CANDIDATE_IDS[found][order[:RESULT_COUNT]]]


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", default="127.0.0.1:7000", help="HOST:PORT of any node")
    parser.add_argument("user_ids", type=int, nargs="*", default=[3, 47, 598])
    arguments = parser.parse_args()

    async with slotkv.AsyncClient(arguments.seed) as client:
        users, items = await client.open_tables(["users", "items"])
        for user_id in arguments.user_ids:
            print(f"user {user_id}: {await rank_items(client, users, items, user_id)}")


if __name__ == "__main__":
    asyncio.run(main())
