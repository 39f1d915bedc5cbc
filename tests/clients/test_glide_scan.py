"""One valkey-glide client scans and writes while slots move."""

import pathlib

import redis.crc

from harness.programs import REPOSITORY, finish_process

TAGS = ("a", "b")
MOVE_COUNT = 12


def test_glide_keeps_answering_while_it_scans(cluster):
    cluster.create()
    cluster.wait_until_settled()
    process = cluster.programs.start_process(
        "node", pathlib.Path(__file__).with_name("glide_scan.js"), cluster.base_port, *TAGS,
        environment={"NODE_PATH": str(REPOSITORY / "build/clients/node_modules")})
    assert process.stdout.readline() == b"started\n", process.stderr.read().decode()
    for index in range(MOVE_COUNT):
        if process.poll() is None:
            slot = redis.crc.key_slot(TAGS[index % len(TAGS)].encode())
            cluster.run_cli("cluster", "move-slots", "--slots", slot, "--to", index % 3)
    finish_process(process)
