"""The data of every release opens, whole."""

import json
import tarfile

import pytest

from released_rows import FIXTURE_DIRECTORY, build_rows, check_rows, write_rows


@pytest.mark.parametrize(
    "archive_path", sorted(FIXTURE_DIRECTORY.iterdir()), ids=lambda path: path.name
)
def test_released_cluster_opens_and_accepts_writes(cluster, archive_path):
    with tarfile.open(archive_path) as archive:
        archive.extractall(cluster.directory)
    settings_path = cluster.directory / "cluster.json"
    settings = json.loads(settings_path.read_text())
    settings_path.write_text(json.dumps(settings | {"base_port": cluster.base_port}))
    rows = build_rows()

    cluster.run_local("start")
    cluster.wait_until_settled()
    check_rows(cluster.connect_to_cluster(), rows)
    report = json.loads(cluster.run_cli("cluster", "verify", "--json").stdout)
    assert report["key_count"] == sum(value is not None for value in rows.values())
    assert list(cluster.directory.glob("*/data/*.damaged")) == []

    changes = {key: b"new" if rows[key] is None else None for key in list(rows)[::2]}
    write_rows(cluster.connect_to_cluster(), changes)
    cluster.run_local("stop")
    cluster.run_local("start")
    check_rows(cluster.connect_to_cluster(), rows | changes)
