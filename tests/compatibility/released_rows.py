"""The rows of every archive in fixtures/. Changing them invalidates the existing archives."""

import pathlib

from harness.programs import MAX_KEY_BYTES, MAX_VALUE_BYTES

FIXTURE_DIRECTORY = pathlib.Path(__file__).parent / "fixtures"
KEY_SIZES = (8, 15, 16, 17, 64, MAX_KEY_BYTES)


def build_rows():
    """Returns the final value of each key, or None if the key is deleted."""
    rows = {b"": b"empty key", b"empty value": b"", b"largest value": b"v" * MAX_VALUE_BYTES}
    for index in range(1200):
        prefix = b"{tag}" if index % 10 == 0 else b""
        key = (prefix + str(index // 10 if prefix else index).encode()).ljust(
            KEY_SIZES[index // 7 % len(KEY_SIZES)], b"\xff"
        )
        rows[key] = None if index % 3 == 0 else f"value-{index};".encode() * (index % 100)
    return rows


def write_rows(client, rows):
    pipeline = client.pipeline()
    for key, value in rows.items():
        if value is None:
            pipeline.delete(key)
        else:
            pipeline.set(key, value)
    pipeline.execute()


def check_rows(client, expected_rows):
    assert {key: client.get(key) for key in expected_rows} == expected_rows
