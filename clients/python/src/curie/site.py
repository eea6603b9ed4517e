"""The nodes of one site."""

import json
import logging
import random
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

from .certificates import TrustedCertificates
from .encoding import Json, check_header_value
from .errors import CurieError
from .idempotency import KeySites
from .node import (
    CONNECT_TIMEOUT_SECONDS,
    SITE_HEADER,
    Node,
    NoResponseError,
    NotSentError,
    Reply,
)
from .tasks import PeriodicTask

DISCOVERY_PERIOD_SECONDS = 30
PROBE_PERIOD_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 1.0
STATUS_TIMEOUT_SECONDS = 5.0
MAX_PROBED_NODE_COUNT = 8
SITE_PROBE_NODE_COUNT = 3

_LOGGER = logging.getLogger("curie")


@dataclass(frozen=True)
class ConnectionSettings:
    get_token: Callable[[], str]
    certificates: TrustedCertificates
    parse_float: Callable[[str], Any]


class Site:
    """Discovers a site's nodes, and sends each attempt to one that answers.

    Each request names the site, so that a node of another site refuses it. A load
    balancer or a wrong URL can lead to such a node.
    """

    def __init__(self, urls: str | Sequence[str], settings: ConnectionSettings) -> None:
        if not urls:
            raise ValueError("a site needs the URL of at least one node")
        self._settings = settings
        self._seeds = [
            Node(url, settings.certificates)
            for url in ([urls] if isinstance(urls, str) else urls)
        ]
        self._nodes = self._seeds
        self.key_sites = KeySites()
        self._name: str | None = None
        self._next_discovery_time = 0.0
        self._maintenance = PeriodicTask(PROBE_PERIOD_SECONDS, self._maintain_nodes)

    def fetch_name(
        self, connect_timeout_seconds: float = CONNECT_TIMEOUT_SECONDS
    ) -> str:
        """Returns the site's name, which the first URL that answers has given."""
        if self._name is None:
            node = min(self._seeds, key=lambda seed: seed.failure_time or 0)
            reply = self._fetch_reply(
                node, "/healthz", {}, connect_timeout_seconds, connect_timeout_seconds
            )
            if not reply.site_name:
                # A load balancer may answer health checks itself.
                headers = self._create_token_header()
                reply = self._fetch_reply(
                    node,
                    "/v1/status",
                    headers,
                    STATUS_TIMEOUT_SECONDS,
                    connect_timeout_seconds,
                )
            self._record_name(node, reply)
        return self._name or ""

    def send_attempt(
        self,
        method: str,
        target: str,
        body: bytes | None,
        headers: Mapping[str, str],
        timeout_seconds: float,
        site_name: str,
        is_expired: Callable[[], bool] = lambda: False,
        connect_timeout_seconds: float = CONNECT_TIMEOUT_SECONDS,
    ) -> Json:
        """Fails with `outcome_unknown` if a node may have received the request."""
        token_header = self._create_token_header()
        self._maintenance.start_if_due()
        node = self._rank_nodes()[0]
        try:
            reply = node.send_request(
                method,
                target,
                body,
                {**token_header, **_format_site_header(site_name), **headers},
                timeout_seconds,
                is_expired,
                connect_timeout_seconds,
            )
        except NotSentError as error:
            raise CurieError("no_quorum", str(error)) from None
        except NoResponseError as error:
            raise CurieError("outcome_unknown", str(error)) from None
        self._record_name(node, reply)
        status, content, _ = reply
        if status == HTTPStatus.MISDIRECTED_REQUEST:
            raise CurieError(
                "no_quorum",
                f"{node.endpoint} leads to site {reply.site_name}, not to {site_name}",
            )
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

    def fetch_status(self, headers: Mapping[str, str]) -> Json:
        return self.send_attempt(
            "GET",
            "/v1/status",
            None,
            headers,
            STATUS_TIMEOUT_SECONDS,
            self.fetch_name(),
        )

    def is_ready(self) -> bool:
        """Asks the site whether clients should use it."""
        return any(
            self._probe_node(node, "/sitez")
            for node in self._rank_nodes()[:SITE_PROBE_NODE_COUNT]
        )

    def close(self) -> None:
        for node in self._nodes:
            node.close()

    def _create_token_header(self) -> dict[str, str]:
        token = check_header_value("token", self._settings.get_token().strip())
        return {"Authorization": f"Bearer {token}"}

    def _fetch_reply(
        self,
        node: Node,
        path: str,
        headers: dict[str, str],
        timeout_seconds: float,
        connect_timeout_seconds: float,
    ) -> Reply:
        """Fails with `no_quorum` unless `node` gives a final reply."""
        try:
            reply = node.send_request(
                "GET",
                path,
                None,
                headers,
                timeout_seconds,
                connect_timeout_seconds=connect_timeout_seconds,
            )
        except (NotSentError, NoResponseError) as error:
            raise CurieError("no_quorum", str(error)) from None
        if reply.status >= HTTPStatus.INTERNAL_SERVER_ERROR or (
            reply.status == HTTPStatus.TOO_MANY_REQUESTS and not reply.site_name
        ):
            node.failure_time = time.monotonic()
            raise CurieError(
                "no_quorum", f"{node.endpoint} answered with status {reply.status}"
            )
        return reply

    def _record_name(self, node: Node, reply: Reply) -> None:
        """Follows a URL that has left this site, and avoids any other foreign one."""
        name = reply.site_name
        if not self._name:
            self._name = name
        elif name and name != self._name:
            if name != node.site_name:
                _LOGGER.warning(
                    "%s leads to site %s, not to %s", node.endpoint, name, self._name
                )
            if node in self._seeds and node.site_name == self._name:
                self._name, self._nodes = name, self._seeds
                self._next_discovery_time = 0.0
            else:
                node.failure_time = time.monotonic()
        node.site_name = name or node.site_name

    def _probe_node(self, node: Node, path: str) -> bool:
        try:
            headers = _format_site_header(self._name)
            reply = node.send_request("GET", path, None, headers, PROBE_TIMEOUT_SECONDS)
        except (NotSentError, NoResponseError):
            return False
        if self._name is not None:
            self._record_name(node, reply)
        return reply.status == HTTPStatus.OK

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
                None if self._probe_node(node, "/readyz") else time.monotonic()
            )

    def _discover_nodes(self) -> None:
        try:
            status = self.fetch_status({})
        except CurieError:
            return
        if not status.get("nodes"):
            return
        self._next_discovery_time = time.monotonic() + DISCOVERY_PERIOD_SECONDS
        endpoints = {node["endpoint"] for node in status["nodes"]} | {
            seed.endpoint for seed in self._seeds
        }
        nodes = [node for node in self._nodes if node.endpoint in endpoints]
        for endpoint in endpoints - {node.endpoint for node in nodes}:
            nodes.append(
                Node(
                    f"{self._seeds[0].scheme}://{endpoint}", self._settings.certificates
                )
            )
            # Behind a load balancer, the node may be unreachable.
            nodes[-1].failure_time = time.monotonic()
        self._nodes = nodes


def _format_site_header(site_name: str | None) -> dict[str, str]:
    return {SITE_HEADER: site_name} if site_name else {}
