"""Nodes that answer only `SLOTKV ADMIN`, with scripted replies."""

import contextlib
import json
import socketserver
import threading


@contextlib.contextmanager
def serve_admin_requests(node_count, build_reply):
    """Yields the addresses of nodes that answer each request by build_reply(node, request).

    A string is sent as an error.
    """

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            while line := [self.rfile.readline() for _ in range(7)][-1]:
                reply = build_reply(servers.index(self.server), json.loads(line))
                if isinstance(reply, str):
                    self.wfile.write(f"-{reply}\r\n".encode())
                    continue
                body = json.dumps(reply).encode()
                self.wfile.write(b"$%d\r\n%b\r\n" % (len(body), body))

    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socketserver.TCPServer(("127.0.0.1", 0), Handler))
                   for _ in range(node_count)]
        for server in servers:
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
        yield ["%s:%d" % server.server_address for server in servers]
