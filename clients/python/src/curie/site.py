"""The nodes of one site."""

import json
import random
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from .encoding import Json, check_header_value
from .errors import CurieError
from .node import Node, NoResponseError, NotSentError
from .tasks import PeriodicTask

DISCOVERY_PERIOD_SECONDS = 30
PROBE_PERIOD_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 1.0
STATUS_TIMEOUT_SECONDS = 5.0
MAX_PROBED_NODE_COUNT = 8
SITE_PROBE_NODE_COUNT = 3


@dataclass(frozen=True)
class ConnectionSettings:
    get_token: Callable[[], str]
    ssl_context: ssl.SSLContext | None
    parse_float: Callable[[str], Any]


class Site:
    """Discovers a site's nodes, and sends each attempt to one that answers."""

    def __init__(self, urls: str | Sequence[str], settings: ConnectionSettings) -> None:
        if not urls:
            raise ValueError("a site needs the URL of at least one node")
        self._settings = settings
        self._seeds = [
            Node(url, settings.ssl_context)
            for url in ([urls] if isinstance(urls, str) else urls)
        ]
        self._nodes = self._seeds
        self._next_discovery_time = 0.0
        self._maintenance = PeriodicTask(PROBE_PERIOD_SECONDS, self._maintain_nodes)

    def send_attempt(
        self,
        method: str,
        target: str,
        body: bytes | None,
        headers: Mapping[str, str],
        timeout_seconds: float,
    ) -> Json:
        """Fails with `outcome_unknown` if a node may have received the request."""
        token = check_header_value("token", self._settings.get_token().strip())
        self._maintenance.start_if_due()
        node = self._rank_nodes()[0]
        try:
            status, content = node.send_request(
                method,
                target,
                body,
                {"Authorization": f"Bearer {token}", **headers},
                timeout_seconds,
            )
        except NotSentError as error:
            raise CurieError("no_quorum", str(error)) from None
        except NoResponseError as error:
            raise CurieError("outcome_unknown", str(error)) from None
        try:
            response: Json = json.loads(content, parse_float=self._settings.parse_float)
            if status < 300:
                return response
            failure = CurieError(
                response["error"]["code"], response["error"]["message"]
            )
        except (ValueError, KeyError, TypeError):
            failure = CurieError(
                "outcome_unknown",
                f"status {status} of {node.endpoint} is not a response of Curie",
            )
        if failure.code in ("no_quorum", "outcome_unknown"):
            node.failure_time = time.monotonic()
        raise failure

    def fetch_status(self, headers: Mapping[str, str]) -> Json | None:
        """Returns None after any failure."""
        try:
            return self.send_attempt(
                "GET", "/v1/status", None, headers, STATUS_TIMEOUT_SECONDS
            )
        except CurieError:
            return None

    def is_ready(self) -> bool:
        """Asks the site whether clients should use it."""
        return any(
            _probe_node(node, "/sitez")
            for node in self._rank_nodes()[:SITE_PROBE_NODE_COUNT]
        )

    def close(self) -> None:
        for node in self._nodes:
            node.close()

    def _rank_nodes(self) -> list[Node]:
        return sorted(
            self._nodes, key=lambda node: (node.failure_time or 0, random.random())
        )

    def _maintain_nodes(self) -> None:
        if time.monotonic() >= self._next_discovery_time:
            self._discover_nodes()
        suspects = [
            node for node in self._rank_nodes() if node.failure_time is not None
        ]
        for node in suspects[:MAX_PROBED_NODE_COUNT]:
            node.failure_time = (
                None if _probe_node(node, "/readyz") else time.monotonic()
            )

    def _discover_nodes(self) -> None:
        status = self.fetch_status({})
        if status is None or not status.get("nodes"):
            return
        self._next_discovery_time = time.monotonic() + DISCOVERY_PERIOD_SECONDS
        endpoints = {node["endpoint"] for node in status["nodes"]} | {
            seed.endpoint for seed in self._seeds
        }
        nodes = [node for node in self._nodes if node.endpoint in endpoints]
        for endpoint in endpoints - {node.endpoint for node in nodes}:
            nodes.append(
                Node(
                    f"{self._seeds[0].scheme}://{endpoint}", self._settings.ssl_context
                )
            )
            # Behind a load balancer, the node may be unreachable.
            nodes[-1].failure_time = time.monotonic()
        self._nodes = nodes


def _probe_node(node: Node, path: str) -> bool:
    try:
        return node.send_request("GET", path, None, {}, PROBE_TIMEOUT_SECONDS)[0] == 200
    except (NotSentError, NoResponseError):
        return False
