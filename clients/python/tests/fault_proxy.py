"""A load balancer that injects the same faults into HTTP and the binary protocol."""

import contextlib
import enum
import json
import re
import socket
import socketserver
import struct
import threading

MAGIC = b"\x89CUR"
FAILURE_TAG = b"\x02"
STATUSES = {
    "unauthenticated": 401,
    "forbidden": 403,
    "unknown_table": 404,
    "overloaded": 429,
    "internal": 500,
    "no_quorum": 503,
    "site_behind": 503,
    "outcome_unknown": 504,
    "disk_full": 507,
}
# Only these codes replace the response of a request that the node has received.
UNCERTAIN_CODES = ("internal", "outcome_unknown")


class Fault(enum.Enum):
    """What happens to one attempt. An error code in its position is the response."""

    NONE = enum.auto()
    LOSE_REQUEST = enum.auto()
    # The connection ends, and the request arrives after the client has finished.
    DELAY_REQUEST = enum.auto()
    LOSE_RESPONSE = enum.auto()
    TRUNCATE_RESPONSE = enum.auto()
    # The connection stays open.
    WITHHOLD_RESPONSE = enum.auto()
    # The response is lost, and all later connections lead to the second site.
    SWITCH_SITE = enum.auto()
    # The response is lost, and all later connections are closed at once.
    STOP_SITE = enum.auto()


class FaultProxy(socketserver.ThreadingTCPServer):
    """Applies `faults` in order to the requests with `marker`. The last one repeats.

    The nodes appear to advertise the proxy if `is_advertised`, and otherwise a port
    that refuses connections, so that no client bypasses the proxy.
    """

    daemon_threads = True

    def __init__(self, node_ports, marker, faults, is_advertised):
        super().__init__(("127.0.0.1", 0), _Connection)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.marker = marker.encode()
        self.node_ports = node_ports
        self.target_port = node_ports[0]
        self.attempt_count = 0
        self.delayed_requests = []
        self._faults = faults
        self._lock = threading.Lock()
        self._closed_socket = socket.socket()
        self._closed_socket.bind(("127.0.0.1", 0))
        advertised_socket = self.socket if is_advertised else self._closed_socket
        self._advertised_port = advertised_socket.getsockname()[1]
        threading.Thread(target=self.serve_forever, args=(0.01,)).start()

    def take_fault(self):
        with self._lock:
            self.attempt_count += 1
            return self._faults[min(self.attempt_count, len(self._faults)) - 1]

    def replace_endpoints(self, response):
        for port in self.node_ports:
            old, new = (b"127.0.0.1:%d" % n for n in (port, self._advertised_port))
            assert len(old) == len(new), "the ports must have equally many digits"
            response = response.replace(old, new)
        return response

    def server_close(self):
        self.shutdown()
        self._closed_socket.close()
        super().server_close()


class _Connection(socketserver.StreamRequestHandler):
    def handle(self):
        self.port = self.server.target_port
        if self.port is None:
            return
        self.node = socket.create_connection(("127.0.0.1", self.port))
        self.node_input = self.node.makefile("rb")
        with contextlib.suppress(ConnectionError, EOFError):
            self.is_binary = self.rfile.peek(1)[:1] == MAGIC[:1]
            if self.is_binary:
                self.node.sendall(self.rfile.read(len(MAGIC)))
            while self._relay_request(self._read_message(self.rfile)):
                pass

    def _relay_request(self, request):
        """Returns whether the connection continues."""
        proxy = self.server
        if self.port != proxy.target_port:
            return False
        fault = proxy.take_fault() if proxy.marker in request else Fault.NONE
        if isinstance(fault, str):
            if fault in UNCERTAIN_CODES:
                self._forward_request(request)
            self.wfile.write(self._encode_failure(request, fault))
            return True
        if fault is Fault.DELAY_REQUEST:
            proxy.delayed_requests.append(lambda: self._forward_request(request))
        if fault in (Fault.LOSE_REQUEST, Fault.DELAY_REQUEST):
            return False
        response = proxy.replace_endpoints(self._forward_request(request))
        if fault is Fault.NONE:
            self.wfile.write(response)
        elif fault is Fault.TRUNCATE_RESPONSE:
            self.wfile.write(response[:-1])
        elif fault is Fault.WITHHOLD_RESPONSE:
            self.rfile.read()
        elif fault is Fault.SWITCH_SITE:
            proxy.target_port = proxy.node_ports[1]
        elif fault is Fault.STOP_SITE:
            proxy.target_port = None
        return fault is Fault.NONE

    def _forward_request(self, request):
        self.node.sendall(request)
        return self._read_message(self.node_input)

    def _read_message(self, stream):
        if self.is_binary:
            head = _require_bytes(stream.read(4))
            return head + stream.read(int.from_bytes(head, "big"))
        head = b""
        while not head.endswith(b"\r\n\r\n"):
            head += _require_bytes(stream.readline())
        length = re.search(rb"(?i)content-length: *(\d+)", head)
        return head + stream.read(int(length[1]) if length else 0)

    def _encode_failure(self, request, code):
        if self.is_binary:
            request_id = request[4:12]
            content = request_id + FAILURE_TAG + b"%c%s\0" % (len(code), code.encode())
            return struct.pack(">i", len(content)) + content
        body = json.dumps({"error": {"code": code, "message": ""}}).encode()
        head = b"HTTP/1.1 %d Injected\r\nContent-Length: %d\r\n\r\n"
        return head % (STATUSES[code], len(body)) + body


def _require_bytes(content):
    if not content:
        raise EOFError
    return content
