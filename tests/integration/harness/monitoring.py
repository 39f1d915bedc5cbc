"""Reads the HTTP endpoints of a node."""

import http.client

from harness.programs import TIMEOUT_SECONDS


def fetch_path(address, path, method="GET"):
    """Returns the status and the text of the response."""
    connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
    try:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def get_metrics_address(cluster, node):
    return cluster.get_local_status()["nodes"][node]["metrics_address"]


def fetch_metrics(address):
    """Returns the value of each sample by its name and labels."""
    status, text = fetch_path(address, "/metrics")
    assert status == 200, text
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {name: float(value) for name, value in samples}
