"""The rows of every archive in fixtures/. Changing them invalidates the existing archives."""

import json
import pathlib
import tarfile
import time

from harness.programs import MAX_KEY_BYTES, MAX_VALUE_BYTES

FIXTURE_DIRECTORY = pathlib.Path(__file__).parent / "fixtures"
# The slot maps in the archives have these ports, which are outside the range of other tests.
ARCHIVE_BASE_PORT = 10000
ARCHIVE_PEER_PORTS = range(ARCHIVE_BASE_PORT + 40, ARCHIVE_BASE_PORT + 43)
KEY_SIZES = (8, 15, 16, 17, 64, MAX_KEY_BYTES)
EXPIRING_KEY_PREFIX = b"ttl-"
FIRST_EXPIRY_TIME_MS = 2**42  # In the year 2109.
MAX_WRITE_SECONDS = 600  # From the creation of an archived cluster to its last write.
# A dump has the rows of its release's archive.
DUMP_SUFFIX = ".dump.xz"


def list_releases(suffix=".tar.xz"):
    return sorted(path.name.removesuffix(suffix) for path in FIXTURE_DIRECTORY.glob(f"*{suffix}"))


def get_archive_path(release):
    return FIXTURE_DIRECTORY / f"{release}.tar.xz"


def get_dump_path(release):
    return FIXTURE_DIRECTORY / f"{release}{DUMP_SUFFIX}"


def extract_cluster(cluster, release):
    """Fills the directory of `cluster` with the stopped cluster that `release` wrote."""
    with tarfile.open(get_archive_path(release)) as archive:
        archive.extractall(cluster.directory)
    settings_path = cluster.directory / "cluster.json"
    settings = json.loads(settings_path.read_text())
    settings_path.write_text(json.dumps(settings | {"base_port": cluster.base_port}))


def build_rows(release):
    """Returns the final value of each key, or None if the key is deleted."""
    rows = {b"": b"empty key", b"empty value": b"", b"largest value": b"v" * MAX_VALUE_BYTES}
    for index in range(1200):
        prefix = b"{tag}" if index % 10 == 0 else b""
        key = (prefix + str(index // 10 if prefix else index).encode()).ljust(
            KEY_SIZES[index // 7 % len(KEY_SIZES)], b"\xff"
        )
        rows[key] = None if index % 3 == 0 else f"value-{index};".encode() * (index % 100)
        if index % 11 == 0 and release != "0.1.0":
            rows[(EXPIRING_KEY_PREFIX + key)[:len(key)]] = rows[key]
    return rows


def get_expiry_time_ms(key):
    """Returns the expiry time with which `key` is written, or None."""
    return FIRST_EXPIRY_TIME_MS + sum(key) if key.startswith(EXPIRING_KEY_PREFIX) else None


def write_rows(client, rows):
    pipeline = client.pipeline()
    for key, value in rows.items():
        if value is None:
            pipeline.delete(key)
        else:
            pipeline.set(key, value, pxat=get_expiry_time_ms(key))
    pipeline.execute()


def compute_expiry_shifts_ms(release, is_rewritten):
    """From 0.4.0 on, an archive has slot clocks, which do not count the time between two boots."""
    if release in (None, "0.1.0", "0.2.0", "0.3.0"):
        return [0]
    if is_rewritten:  # The slot's lag counts in whole seconds, and can be at the border of one.
        return [-1000, 0, 1000]
    with tarfile.open(get_archive_path(release)) as archive:
        creation_time = archive.next().mtime  # Of cluster.json, which precedes every write.
    age_seconds = int(time.time() - creation_time)
    # The shift is negative only if this machine's date precedes the archive's last write.
    return range(1000 * min(0, age_seconds - MAX_WRITE_SECONDS), 1000 * (max(0, age_seconds) + 2),
                 1000)


def check_rows(client, expected_rows, release=None, is_rewritten=False):
    """`release` names the archive from which the cluster was started, if any."""
    pipeline = client.pipeline()
    for key in expected_rows:
        pipeline.get(key)
    assert dict(zip(expected_rows, pipeline.execute())) == expected_rows
    shifts_ms = {key: client.pexpiretime(key) - get_expiry_time_ms(key)
                 for key, value in expected_rows.items()
                 if value is not None and get_expiry_time_ms(key)}
    expected_shifts_ms = compute_expiry_shifts_ms(release, is_rewritten)
    for key, shift_ms in shifts_ms.items():
        assert shift_ms in expected_shifts_ms, key
