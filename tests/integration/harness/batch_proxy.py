"""A loopback proxy for the native client, through which a test sees each of its write frames."""

import contextlib
import socket
import socketserver
import threading

from harness.catalog import CHANGE_CATALOG
from harness.wire import BATCH_MAGIC, FRAME_HEADER, FrameType


def read_frames(connection):
    """Yields the header fields and the body of each frame."""
    reader = connection.makefile("rb")
    while len(header := reader.read(FRAME_HEADER.size)) == FRAME_HEADER.size:
        fields = list(FRAME_HEADER.unpack(header))
        yield fields, reader.read(fields[4])


def send_frame(connection, fields, body):
    connection.sendall(FRAME_HEADER.pack(*fields[:4], len(body), *fields[5:]) + body)


def encode_address(port):
    address = b"127.0.0.1:%d" % port
    return bytes([len(address)]) + address


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with (contextlib.suppress(OSError),
              socket.create_connection(("127.0.0.1", self.server.node_port)) as node):
            is_batch = self.request.recv(1, socket.MSG_PEEK) == bytes([BATCH_MAGIC])
            threading.Thread(target=self.forward_replies, args=(node, is_batch),
                             daemon=True).start()
            try:
                self.forward_requests(node, is_batch)
            finally:
                node.shutdown(socket.SHUT_RDWR)

    def forward_requests(self, node, is_batch):
        while not is_batch and (data := self.request.recv(4096)):
            node.sendall(data)
        for fields, body in read_frames(self.request):
            proxy = self.server.proxy
            if fields[2] in proxy.filtered_types and not proxy.filter_write(body):
                return
            send_frame(node, fields, body)

    def forward_replies(self, node, is_batch):
        with contextlib.suppress(OSError):
            while not is_batch and (data := node.recv(4096)):
                self.request.sendall(data)
            for fields, body in read_frames(node):
                if fields[2] == FrameType.ROUTES:
                    body = self.server.proxy.replace_addresses(body)
                send_frame(self.request, fields, body)
            self.request.shutdown(socket.SHUT_RDWR)


class BatchProxy:
    """A client whose seed is `seed` reaches every node through it.

    A test may replace `filter_write`, which gets the body of each write frame and catalog command.
    If it returns False, the frame is dropped and its connection closed.
    """

    def __init__(self, servers):
        self.servers = servers
        self.seed = f"127.0.0.1:{servers[0].server_address[1]}"
        self.filtered_types = {FrameType.WRITE, CHANGE_CATALOG}
        self.filter_write = lambda body: True

    def replace_addresses(self, routing_table):
        for server in self.servers:
            routing_table = routing_table.replace(encode_address(server.node_port),
                                                  encode_address(server.server_address[1]))
        return routing_table


@contextlib.contextmanager
def open_batch_proxy(cluster, node_count=3):
    with contextlib.ExitStack() as stack:
        servers = [
            stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler))
            for _ in range(node_count)]
        proxy = BatchProxy(servers)
        for node, server in enumerate(servers):
            server.daemon_threads = True
            server.node_port = cluster.base_port + node
            server.proxy = proxy
            threading.Thread(target=server.serve_forever, args=(0.05,)).start()
            stack.callback(server.shutdown)
        yield proxy
