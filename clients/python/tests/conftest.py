import contextlib
import http.server
import json
import os
import pathlib
import subprocess
import threading
import time
import types
import uuid

import pytest

import curie

CURIE_COMMAND = pathlib.Path(__file__).parents[3] / "bin" / "curie"


def wait_until(condition, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.1)


class Cluster:
    """Two sites of three nodes, with TLS."""

    def __init__(self, directory):
        self.directory = directory

    def run_command(self, arguments):
        subprocess.run(
            [CURIE_COMMAND, *arguments.split()],
            env={**os.environ, "CURIE_DIRECTORY": str(self.directory)},
            check=True,
        )

    def connect(self, *site_indexes, **options):
        """The client gets only the first node of each site."""
        description = json.loads((self.directory / "cluster.json").read_text())
        urls = [
            description["sites"][index]["nodes"][0]["http"] for index in site_indexes
        ]
        defaults = {
            "token": description["token"],
            "ca_file": self.directory / description["ca_certificate"],
            "request_timeout_seconds": 60,
        }
        return curie.Client(urls[0], failover_sites=urls[1:], **defaults | options)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        cluster.run_command("dev up --sites 2 --tls")
        yield cluster
    finally:
        cluster.run_command("dev down")


@pytest.fixture
def cases(cluster):
    with cluster.connect(0) as client:
        table = client.get_table(f"cases_{uuid.uuid4().hex[:8]}")
        table.create()
        yield table


@pytest.fixture
def start_mock_site():
    """Its `respond` returns a body, an error code, or None to drop the connection.

    `respond_to_probe` does the same for the paths outside of `/v1/tables`.
    """
    servers = []

    def start(respond, name=None, respond_to_probe=lambda request: {}):
        site = types.SimpleNamespace(requests=[], name=name or f"site{len(servers)}")
        # The paths that a load balancer answers itself.
        site.unnamed_paths = ()

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.body = json.loads(content or "null")
                self.site_name = site.name
                if self.headers.get("Curie-Site", self.site_name) != self.site_name:
                    self.send_body(421, "invalid_request")
                elif self.path.startswith("/v1/tables"):
                    site.requests.append(self)
                    self.send_body(503, respond(self))
                else:
                    self.send_body(503, respond_to_probe(self))

            def send_body(self, error_status, response):
                if response is None:
                    return
                is_error = isinstance(response, str)
                body = (
                    {"error": {"code": response, "message": ""}}
                    if is_error
                    else response
                )
                with contextlib.suppress(ConnectionError):
                    self.send_response(error_status if is_error else 200)
                    if self.path not in site.unnamed_paths:
                        self.send_header("Curie-Site", self.site_name)
                    self.end_headers()
                    self.wfile.write(json.dumps(body).encode())

            def log_message(self, *arguments):
                pass

            do_PATCH = do_POST = do_PUT = do_GET

        servers.append(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, args=(0.01,)).start()
        site.url = f"http://127.0.0.1:{servers[-1].server_port}"
        return site

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()
