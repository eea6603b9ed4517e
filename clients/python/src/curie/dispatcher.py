"""Retries requests, and never lets a write apply twice."""

import random
import time
import uuid
from collections.abc import Mapping
from dataclasses import dataclass, field

from .encoding import Json, check_header_value, encode_json
from .errors import TRANSIENT_CODES, CurieError, combine_with_unknown_attempt
from .failover import SiteSelector
from .node import CONNECT_TIMEOUT_SECONDS
from .versions import format_after_header

MIN_BACKOFF_SECONDS = 0.01
MAX_BACKOFF_SECONDS = 0.32
OVERLOAD_BACKOFF_SECONDS = 1.0
RECORD_TIMEOUT_SECONDS = 1.0
PAGE_TIMEOUT_SECONDS = 5.0
VERSION_WAIT_SECONDS = 4.5
MAX_BODY_BYTES = 16 << 20

# A site remembers an idempotency key for 10 minutes.
MAX_RESEND_AGE_SECONDS = 480


@dataclass(repr=False)
class Call:
    """One request, over all its attempts."""

    method: str
    target: str
    body: Json | None = None
    # It doubles with each attempt that gets no response.
    attempt_timeout_seconds: float = PAGE_TIMEOUT_SECONDS
    connect_timeout_seconds: float = CONNECT_TIMEOUT_SECONDS
    wait_seconds: float = 0
    is_write: bool = False
    # The caller's own. Only the first site can know whether it has applied that key.
    idempotency_key: str | None = None
    may_have_applied: bool = False
    snapshot: str | None = None
    # If set, the only site to ask. After a success, the site that has answered.
    site_index: int | None = None
    # The site that the last attempt named. A retry that may repeat a write keeps it.
    site_name: str = ""
    headers: Mapping[str, str] = field(default_factory=dict)

    def check_response(self, response: Json) -> None:
        """May raise a transient error to get another attempt."""

    def extend_connect_timeout(self, attempt_seconds: float) -> None:
        if attempt_seconds >= self.connect_timeout_seconds:
            self.connect_timeout_seconds = min(
                2 * self.connect_timeout_seconds, PAGE_TIMEOUT_SECONDS
            )
            self.attempt_timeout_seconds = max(
                self.attempt_timeout_seconds, self.connect_timeout_seconds
            )

    def record_unknown_attempt(self) -> None:
        self.may_have_applied = True

    def may_have_effect(self) -> bool:
        return self.may_have_applied


class _Deadline:
    """Also reads the wall clock: the monotonic one stops in a suspended machine."""

    def __init__(self, timeout_seconds: float) -> None:
        self._end_time = time.monotonic() + timeout_seconds
        self._end_wall_time = time.time() + MAX_RESEND_AGE_SECONDS

    def get_remaining_seconds(self) -> float:
        return min(self._end_time - time.monotonic(), self._end_wall_time - time.time())

    def is_expired(self) -> bool:
        return self.get_remaining_seconds() <= 0


class Dispatcher:
    """Executes calls in the sites of a selector. Thread-safe."""

    def __init__(self, selector: SiteSelector, request_timeout_seconds: float) -> None:
        self._selector = selector
        self._request_timeout_seconds = request_timeout_seconds

    def execute(self, call: Call) -> Json:
        try:
            return self._send_attempts(call)
        except CurieError as error:
            if call.may_have_applied:
                raise combine_with_unknown_attempt(error) from None
            raise
        except Exception as error:
            # The token function is the caller's code, and can raise anything.
            if not call.may_have_effect():
                raise
            raise CurieError(
                "outcome_unknown",
                f"an earlier attempt may have applied; {type(error).__name__} ended "
                "the retries",
            ) from error

    def _send_attempts(self, call: Call) -> Json:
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
        may_move = call.idempotency_key is None and call.site_index is None
        current_index = self._selector.select_site()
        site_index = current_index if may_move else call.site_index or 0
        deadline = _Deadline(self._request_timeout_seconds + call.wait_seconds)
        backoff_seconds = MIN_BACKOFF_SECONDS
        outage_seconds = 0.0
        failure_time = time.monotonic()
        while True:
            try:
                response = self._send_attempt(call, site_index, headers, deadline)
                self._selector.record_result(site_index, None)
                return response
            except CurieError as failure:
                error = failure
            self._selector.record_result(site_index, error.code)
            if error.code == "no_quorum" and len(self._selector.sites) == 1:
                # Without another site, even a very slow link is better than none.
                call.extend_connect_timeout(time.monotonic() - failure_time)
            if error.code in ("no_quorum", "outcome_unknown", "disk_full"):
                outage_seconds += self._measure_outage(
                    call, site_index, time.monotonic() - failure_time
                )
                if outage_seconds > self._selector.failover_seconds:
                    self._selector.leave_site(site_index)
            failure_time = time.monotonic()
            max_delay = (
                OVERLOAD_BACKOFF_SECONDS
                if error.code == "overloaded"
                else backoff_seconds
            )
            if (
                error.code not in TRANSIENT_CODES
                or deadline.get_remaining_seconds() <= max_delay
            ):
                raise error
            time.sleep(random.uniform(0.5, 1) * max_delay)
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
            next_index = self._selector.select_site()
            if may_move and not call.may_have_applied and next_index != site_index:
                site_index, outage_seconds = next_index, 0.0

    def _measure_outage(
        self, call: Call, site_index: int, elapsed_seconds: float
    ) -> float:
        """Returns the part of a failed attempt's time that counts toward a failover."""
        if len(self._selector.sites) == 1:
            return 0
        max_seconds = (
            RECORD_TIMEOUT_SECONDS if call.wait_seconds else PAGE_TIMEOUT_SECONDS
        )
        if elapsed_seconds < max_seconds:
            # The failure of one node makes no outage.
            return min(elapsed_seconds, 0.51 * self._selector.failover_seconds + 1e-6)
        # A healthy site may have held a long poll, or worked on a large request.
        is_ready = self._selector.sites[site_index].is_ready()
        return 0 if is_ready else elapsed_seconds

    def change_definition(
        self, method: str, target: str, body: Json | None = None
    ) -> Json:
        return self.execute(Call(method, target, body, is_write=True))

    def bind_to_snapshot(self, snapshot: str, site_index: int | None) -> "Dispatcher":
        return _SnapshotDispatcher(
            self._selector, self._request_timeout_seconds, snapshot, site_index
        )

    def _send_attempt(
        self, call: Call, site_index: int, headers: dict[str, str], deadline: _Deadline
    ) -> Json:
        versions = self._selector.versions
        awaited = [] if call.snapshot else versions.list_awaited_versions(site_index)
        if awaited and site_index in versions.missing_versions_by_site:
            self._selector.report_missing_versions(site_index, awaited)
            awaited = []
        if awaited:
            response = self._send_after(call, site_index, headers, deadline, awaited)
        else:
            response = self._send_once(call, site_index, headers, deadline)
        if len(self._selector.sites) > 1:
            versions.record_versions(
                site_index, _list_versions(response), call.is_write
            )
        call.check_response(response)
        call.site_index = site_index
        return response

    def _send_after(
        self,
        call: Call,
        site_index: int,
        headers: dict[str, str],
        deadline: _Deadline,
        awaited: list[str],
    ) -> Json:
        versions = self._selector.versions
        start_time = time.monotonic()
        try:
            response = self._send_once(
                call, site_index, headers | format_after_header(awaited), deadline
            )
            versions.settle_versions(site_index, awaited)
            return response
        except CurieError as error:
            code = error.code
            if deadline.is_expired() and code in TRANSIENT_CODES:
                if versions.record_timeout(site_index, start_time):
                    self._selector.report_missing_versions(site_index, awaited)
                raise
            # A rotation of the cluster's secret makes versions invalid.
            if code not in ("site_behind", "invalid_request"):
                raise
        # If the error repeats without the versions, the request itself is its cause.
        try:
            response = self._send_once(call, site_index, headers, deadline)
        except CurieError as error:
            if error.code != code:
                self._selector.report_missing_versions(site_index, awaited)
            raise
        self._selector.report_missing_versions(site_index, awaited)
        return response

    def _send_once(
        self, call: Call, site_index: int, headers: dict[str, str], deadline: _Deadline
    ) -> Json:
        body = None if call.body is None else encode_json(call.body)
        if body is not None and len(body) > MAX_BODY_BYTES:
            # The node would close the connection, which leaves the outcome unknown.
            raise CurieError("too_large", f"the body exceeds {MAX_BODY_BYTES} bytes")
        timeout = call.attempt_timeout_seconds + call.wait_seconds
        if "Curie-After" in headers:
            timeout += VERSION_WAIT_SECONDS
        site = self._selector.sites[site_index]
        assignment = None
        if not call.may_have_applied:
            call.site_name = site.fetch_name(call.connect_timeout_seconds)
            if call.idempotency_key is not None:
                assignment = site.key_sites.assign_site(
                    call.idempotency_key, call.site_name
                )
                call.site_name = assignment.site_name
        elif not call.site_name and site.fetch_name():
            raise CurieError(
                "no_quorum", "a proxy has hidden the site of the earlier attempt"
            )
        timeout = max(
            MIN_BACKOFF_SECONDS, min(timeout, deadline.get_remaining_seconds())
        )
        try:
            return site.send_attempt(
                call.method,
                call.target,
                body,
                headers,
                timeout,
                call.site_name,
                deadline.is_expired,
                call.connect_timeout_seconds,
            )
        except CurieError as error:
            if error.may_have_applied:
                call.attempt_timeout_seconds *= 2
                if call.is_write:
                    call.record_unknown_attempt()
                elif error.code == "outcome_unknown":
                    raise CurieError("no_quorum", error.message) from None
            elif assignment and error.code in TRANSIENT_CODES:
                site.key_sites.record_refusal(assignment)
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
