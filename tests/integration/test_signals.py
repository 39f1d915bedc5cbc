"""Signals that reach a node before it serves."""

import os
import signal

from harness.programs import finish_process


def test_reload_during_the_start_does_not_end_the_node(cluster, tmp_path):
    cluster.create(cores=1)
    command = cluster.get_processes(2)[0].cmdline()
    cluster.kill_processes(2)
    # The node blocks on this pipe while it reads its configuration.
    password_path = tmp_path / "password"
    os.mkfifo(password_path)
    process = cluster.start_server(2, [*command, f"--password-file={password_path}"])
    with password_path.open("w") as pipe:
        process.send_signal(signal.SIGHUP)
        password_path.unlink()
        password_path.write_text("second-password\n")
        pipe.write("first-password\n")

    assert any(b"Reloaded the secrets" in line for line in process.stderr)
    process.terminate()
    finish_process(process)
