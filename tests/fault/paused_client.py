"""The client process of test_joint_pause.py. Arguments: SEED FOLLOWER_READS OPERATION KEY..."""

import select
import sys
import time

import slotkv

OPERATIONS = {
    "get": lambda client, keys: client.get(keys[0]),
    "get_after_polling": lambda client, keys: client.get(keys[0]),
    "get_many": lambda client, keys: client.get_many(keys)[0],
    "get_with_expiry": lambda client, keys: client.get_with_expiry(keys[0])[0],
    "scan": lambda client, keys: dict(client.scan(keys[0]))[keys[0]],
    # The condition fails only if the node reads another value.
    "condition": lambda client, keys: client.put(keys[0], b"new", if_equal=b"new") and b"new",
}


def main():
    seed, follower_reads, operation, *key_texts = sys.argv[1:]
    keys = [key.encode() for key in key_texts]
    with slotkv.Client(seed, follower_reads=follower_reads, timeout=30) as client:
        end_time = time.monotonic() + 1
        while time.monotonic() < end_time:
            assert client.get_many(keys)[0] == b"old"
            time.sleep(0.002)
        print("idle", flush=True)
        while operation == "get_after_polling" and not select.select([sys.stdin], [], [], 0.002)[0]:
            client.get(keys[0])
        sys.stdin.readline()
        print("reading", flush=True)
        print(OPERATIONS[operation](client, keys), flush=True)


if __name__ == "__main__":
    main()
