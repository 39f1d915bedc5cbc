"""A client connects although each lookup of a host name takes longer than an attempt to connect."""

import socket


def test_client_connects_after_a_slow_lookup(partitionable_experiment, tmp_path):
    cluster = partitionable_experiment.cluster
    files = {"nsswitch.conf": "hosts: dns files\n", "hosts": "127.0.0.1 node.test\n",
             "resolv.conf": "nameserver 127.0.0.1\nsearch .\noptions timeout:3 attempts:1\n"}
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    mounts = " && ".join(f'mount --bind "$0/{name}" /etc/{name}' for name in files)
    with socket.socket(type=socket.SOCK_DGRAM) as silent_name_server:
        silent_name_server.bind(("127.0.0.1", 53))
        cluster.create(cores=1)
        cluster.programs.run_command(
            "unshare", "--mount", "sh", "-c",
            f"{mounts} && slotkv put key value --timeout 30 --seed node.test:{cluster.base_port}",
            tmp_path)
        assert silent_name_server.recv(512, socket.MSG_DONTWAIT)
        assert cluster.run_cli("get", "key").stdout == b"value"
