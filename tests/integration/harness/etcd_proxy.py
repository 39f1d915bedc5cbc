"""A loopback proxy for etcd's JSON gateway that can delay replies and replace the member list."""

import contextlib
import http.client
import http.server
import json
import threading
import time

from harness.programs import TIMEOUT_SECONDS


def post_request(address, path, body):
    """Returns the status and the body of the response."""
    connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request("POST", path, body)
        response = connection.getresponse()
        return response.status, response.read()


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        request = self.rfile.read(int(self.headers["Content-Length"]))
        status, body = post_request(self.server.etcd_address, self.path, request)
        if self.server.member_hosts and self.path == "/v3/cluster/member/list":
            members = [{"peerURLs": [f"http://{host}:2380"], "clientURLs": [f"http://{host}:2379"]}
                       for host in self.server.member_hosts]
            body = json.dumps(json.loads(body) | {"members": members}).encode()
        time.sleep(self.server.delay_seconds)
        with contextlib.suppress(ConnectionError):
            self.send_response_only(status)
            self.end_headers()
            self.wfile.write(body)


@contextlib.contextmanager
def open_etcd_proxy(etcd_address):
    """Yields a server with an `address`. A test may set its `delay_seconds` and `member_hosts`."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.address = f"127.0.0.1:{server.server_port}"
        server.etcd_address = etcd_address
        server.delay_seconds = 0
        server.member_hosts = None
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()
