"""Retries requests, and never lets a write apply twice."""

import random
import time
import uuid
from collections.abc import Mapping
from dataclasses import dataclass, field

from .encoding import Json, check_header_value, encode_json
from .errors import TRANSIENT_CODES, CurieError, combine_with_unknown_attempt
from .failover import FailoverEvent, SiteSelector
from .versions import format_after_header

MIN_BACKOFF_SECONDS = 0.01
MAX_BACKOFF_SECONDS = 0.32
OVERLOAD_BACKOFF_SECONDS = 1.0
RECORD_TIMEOUT_SECONDS = 1.0
PAGE_TIMEOUT_SECONDS = 5.0
VERSION_WAIT_SECONDS = 4.5
MAX_BODY_BYTES = 16 << 20


@dataclass(repr=False)
class Call:
    """One request, over all its attempts."""

    method: str
    target: str
    body: Json | None = None
    # It doubles with each attempt that gets no response.
    attempt_timeout_seconds: float = PAGE_TIMEOUT_SECONDS
    wait_seconds: float = 0
    is_write: bool = False
    # The caller's own. Only the first site can know whether it has applied that key.
    idempotency_key: str | None = None
    needs_first_site: bool = False
    may_have_applied: bool = False
    snapshot: str | None = None
    # If set, the only site to ask. After a success, the site that has answered.
    site_index: int | None = None
    headers: Mapping[str, str] = field(default_factory=dict)

    def check_response(self, response: Json) -> None:
        """May raise a transient error to get another attempt."""

    def record_unknown_attempt(self) -> None:
        self.may_have_applied = True


class Dispatcher:
    """Executes calls in the sites of a selector. Thread-safe."""

    def __init__(self, selector: SiteSelector, request_timeout_seconds: float) -> None:
        self._selector = selector
        self._request_timeout_seconds = request_timeout_seconds

    def execute(self, call: Call) -> Json:
        headers = dict(call.headers)
        if call.is_write:
            key = (
                uuid.uuid4().hex
                if call.idempotency_key is None
                else call.idempotency_key
            )
            headers["Idempotency-Key"] = check_header_value("idempotency_key", key)
        if call.snapshot is not None:
            headers["Curie-Snapshot"] = call.snapshot
        may_move = (
            not call.needs_first_site
            and call.idempotency_key is None
            and call.site_index is None
        )
        site_index = self._selector.select_site() if may_move else call.site_index or 0
        arrival_time = time.monotonic()
        deadline = arrival_time + self._request_timeout_seconds + call.wait_seconds
        backoff_seconds = MIN_BACKOFF_SECONDS
        while True:
            try:
                return self._send_attempt(call, site_index, headers, deadline)
            except CurieError as failure:
                error = failure
            is_failover_due = (
                time.monotonic() - arrival_time >= self._selector.failover_seconds
            )
            if is_failover_due and error.code in (
                "no_quorum",
                "outcome_unknown",
                "disk_full",
            ):
                self._selector.leave_site(site_index)
            max_delay = (
                OVERLOAD_BACKOFF_SECONDS
                if error.code == "overloaded"
                else backoff_seconds
            )
            if (
                error.code not in TRANSIENT_CODES
                or time.monotonic() + max_delay >= deadline
            ):
                raise combine_with_unknown_attempt(
                    error
                ) if call.may_have_applied else error
            time.sleep(random.uniform(0.5, 1) * max_delay)
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
            next_index = self._selector.select_site()
            if may_move and not call.may_have_applied and next_index != site_index:
                site_index, arrival_time = next_index, time.monotonic()

    def change_definition(
        self, method: str, target: str, body: Json | None = None
    ) -> Json:
        return self.execute(
            Call(method, target, body, is_write=True, needs_first_site=True)
        )

    def bind_to_snapshot(self, snapshot: str, site_index: int | None) -> "Dispatcher":
        return _SnapshotDispatcher(
            self._selector, self._request_timeout_seconds, snapshot, site_index
        )

    def _send_attempt(
        self, call: Call, site_index: int, headers: dict[str, str], deadline: float
    ) -> Json:
        versions = self._selector.versions
        awaited = [] if call.snapshot else versions.list_awaited_versions(site_index)
        try:
            response = self._send_once(
                call, site_index, headers | format_after_header(awaited), deadline
            )
        except CurieError as error:
            # A rotation of the cluster's secret makes versions invalid.
            if not awaited or error.code not in ("site_behind", "invalid_request"):
                raise
            if error.code == "site_behind":
                self._report_missing_changes(site_index, awaited)
            response = self._send_once(call, site_index, headers, deadline)
            if error.code != "site_behind":
                self._report_missing_changes(site_index, awaited)
        if awaited:
            versions.settle_versions(site_index, awaited)
        if len(self._selector.sites) > 1:
            versions.record_versions(
                site_index, _list_versions(response), call.is_write
            )
        call.check_response(response)
        call.site_index = site_index
        return response

    def _report_missing_changes(self, site_index: int, versions: list[str]) -> None:
        self._selector.versions.settle_versions(site_index, versions)
        self._selector.report_event(FailoverEvent("changes_missing", site_index))

    def _send_once(
        self, call: Call, site_index: int, headers: dict[str, str], deadline: float
    ) -> Json:
        body = None if call.body is None else encode_json(call.body)
        if body is not None and len(body) > MAX_BODY_BYTES:
            # The node would close the connection, which leaves the outcome unknown.
            raise CurieError("too_large", f"the body exceeds {MAX_BODY_BYTES} bytes")
        timeout = call.attempt_timeout_seconds + call.wait_seconds
        if "Curie-After" in headers:
            timeout += VERSION_WAIT_SECONDS
        timeout = max(MIN_BACKOFF_SECONDS, min(timeout, deadline - time.monotonic()))
        try:
            return self._selector.sites[site_index].send_attempt(
                call.method, call.target, body, headers, timeout
            )
        except CurieError as error:
            if error.may_have_applied:
                call.attempt_timeout_seconds *= 2
                if call.is_write:
                    call.record_unknown_attempt()
                elif error.code == "outcome_unknown":
                    raise CurieError("no_quorum", error.message) from None
            raise


class _SnapshotDispatcher(Dispatcher):
    """Sends all reads to one snapshot."""

    def __init__(
        self,
        selector: SiteSelector,
        request_timeout_seconds: float,
        snapshot: str,
        site_index: int | None,
    ) -> None:
        super().__init__(selector, request_timeout_seconds)
        self._snapshot = snapshot
        self._site_index = site_index

    def execute(self, call: Call) -> Json:
        if not call.is_write:
            call.snapshot, call.site_index = self._snapshot, self._site_index
        return super().execute(call)


def _list_versions(response: Json) -> list[str]:
    items = [
        response,
        *(response.get("records") or ()),
        *response.get("results", ()),
        *(change["record"] for change in response.get("changes", ())),
    ]
    return [item["version"] for item in items if item and "version" in item]
