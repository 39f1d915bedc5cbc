"""The data of every release opens, whole."""

import json

import pytest

from harness.programs import MAX_KEY_BYTES, MAX_VALUE_BYTES
from released_rows import (
    EXPIRING_KEY_PREFIX, build_rows, check_rows, extract_cluster, list_releases, write_rows
)

pytestmark = pytest.mark.usefixtures("closed_archive_ports")


@pytest.mark.parametrize("release", list_releases())
def test_released_cluster_opens_and_accepts_writes(cluster, release):
    extract_cluster(cluster, release)
    rows = build_rows(release)

    cluster.run_local("start")
    cluster.wait_until_settled()
    check_rows(cluster.connect_to_cluster(), rows)
    report = json.loads(cluster.run_cli("cluster", "verify", "--json").stdout)
    assert report["key_count"] == sum(value is not None for value in rows.values())
    assert list(cluster.directory.glob("*/data/*.damaged")) == []

    changes = {key: b"new" if rows[key] is None else None for key in list(rows)[::2]}
    changes[EXPIRING_KEY_PREFIX.ljust(MAX_KEY_BYTES)] = b"w" * MAX_VALUE_BYTES
    write_rows(cluster.connect_to_cluster(), changes)
    cluster.run_local("stop")
    cluster.run_local("start")
    check_rows(cluster.connect_to_cluster(), rows | changes)
