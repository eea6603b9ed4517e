"""The connections to one node."""

import collections
import http.client
import os
import selectors
import time
import urllib.parse
from collections.abc import Callable, Mapping
from typing import NamedTuple

from .certificates import TrustedCertificates

SITE_HEADER = "Curie-Site"
CONNECT_TIMEOUT_SECONDS = 1.0
MAX_IDLE_CONNECTION_COUNT = 16

# A node closes a connection after 5 idle minutes, and a firewall may drop it earlier.
MAX_IDLE_SECONDS = 60


class NotSentError(Exception):
    """No byte of the request has left this process."""


class NoResponseError(Exception):
    """The node may have received the request."""


class Reply(NamedTuple):
    status: int
    content: bytes
    # Percent-encoded. It is empty in a proxy's own response, and before release 0.3.1.
    site_name: str


class Node:
    """A pool of persistent connections. Thread-safe, and usable after a fork."""

    def __init__(self, url: str, certificates: TrustedCertificates) -> None:
        parts = urllib.parse.urlsplit(url)
        if (
            parts.scheme not in ("http", "https")
            or not parts.hostname
            or parts.path.strip("/")
        ):
            raise ValueError("a node's URL must have the form https://HOST:PORT")
        self.scheme = parts.scheme
        self.endpoint = parts.netloc
        # The time of the last failure, or None if the node has answered since.
        self.failure_time: float | None = None
        # The site that the last response named.
        self.site_name = ""
        self._certificates = certificates
        self._idle_connections: collections.deque[
            tuple[http.client.HTTPConnection, int, float]
        ] = collections.deque()

    def send_request(
        self,
        method: str,
        target: str,
        body: bytes | None,
        headers: Mapping[str, str],
        timeout_seconds: float,
        is_expired: Callable[[], bool] = lambda: False,
        connect_timeout_seconds: float = CONNECT_TIMEOUT_SECONDS,
    ) -> Reply:
        """Calls `is_expired` after connecting, during which the process may pause."""
        connection = self._take_idle_connection() or self._open_connection(
            min(timeout_seconds, connect_timeout_seconds)
        )
        if is_expired():
            connection.close()
            raise NotSentError("the request's timeout has expired")
        try:
            connection.sock.settimeout(timeout_seconds)
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self.failure_time = time.monotonic()
            raise NoResponseError(
                f"{self.endpoint} sent no response: {type(error).__name__}"
            ) from None
        self.failure_time = None
        if (
            response.will_close
            or len(self._idle_connections) >= MAX_IDLE_CONNECTION_COUNT
        ):
            connection.close()
        else:
            self._idle_connections.append((connection, os.getpid(), time.monotonic()))
        return Reply(response.status, content, response.getheader(SITE_HEADER, ""))

    def close(self) -> None:
        while connection := self._take_idle_connection():
            connection.close()

    def _take_idle_connection(self) -> http.client.HTTPConnection | None:
        """Skips closed connections, on which a write's outcome would be unknown."""
        while True:
            try:
                connection, process_id, idle_time = self._idle_connections.pop()
            except IndexError:
                return None
            if (
                process_id == os.getpid()
                and time.monotonic() - idle_time < MAX_IDLE_SECONDS
            ):
                with selectors.DefaultSelector() as selector:
                    selector.register(connection.sock, selectors.EVENT_READ)
                    if not selector.select(0):
                        return connection
            connection.close()

    def _open_connection(self, timeout: float) -> http.client.HTTPConnection:
        connection = (
            http.client.HTTPSConnection(
                self.endpoint,
                timeout=timeout,
                context=self._certificates.load_context(),
            )
            if self.scheme == "https"
            else http.client.HTTPConnection(self.endpoint, timeout=timeout)
        )
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            self.failure_time = time.monotonic()
            raise NotSentError(f"cannot connect to {self.endpoint}: {error}") from None
        return connection
