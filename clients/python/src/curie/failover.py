"""Chooses the site that serves a client."""

import logging
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from .errors import CurieError
from .locks import ProcessLock
from .site import PROBE_PERIOD_SECONDS, Site
from .tasks import PeriodicTask
from .versions import VersionHistory, format_after_header

_LOGGER = logging.getLogger("curie")


@dataclass(frozen=True)
class FailoverEvent:
    """The client has moved to a site, or that site lacks changes that it has seen."""

    type: Literal["site_changed", "changes_missing"]
    site_index: int


class SiteSelector:
    """Leaves a site that fails or is not ready, and returns to the first one."""

    def __init__(
        self,
        sites: list[Site],
        failover_seconds: float,
        failback_seconds: float,
        listener: Callable[[FailoverEvent], None] | None,
    ) -> None:
        self.sites = sites
        self.versions = VersionHistory(len(sites))
        self.failover_seconds = failover_seconds
        self.current_index = 0
        self._failback_seconds = failback_seconds
        self._listener = listener
        self._lock = ProcessLock()
        self._unready_time: float | None = None
        self._first_site_ready_time: float | None = None
        self._refusal_time: float | None = None
        self._probe = PeriodicTask(PROBE_PERIOD_SECONDS, self._probe_sites)
        self._version_probe = PeriodicTask(PROBE_PERIOD_SECONDS, self._probe_versions)

    def select_site(self) -> int:
        if len(self.sites) > 1:
            self._probe.start_if_due()
        if self.versions.missing_versions_by_site:
            self._version_probe.start_if_due()
        return self.current_index

    def leave_site(self, site_index: int) -> None:
        """Moves from `site_index` to the next site that is ready, if any."""
        for offset in range(1, len(self.sites)):
            index = (site_index + offset) % len(self.sites)
            if self.current_index == site_index and self.sites[index].is_ready():
                self._move_client(site_index, index)

    def record_result(self, site_index: int, error_code: str | None) -> None:
        """Leaves a failover site that lacks a token, table or index of a split."""
        if site_index == 0 or site_index != self.current_index:
            return
        if error_code in (None, "not_found"):
            self._refusal_time = None
        elif error_code == "unauthenticated":
            self.leave_site(site_index)
        elif error_code in ("unknown_table", "unknown_index"):
            self._refusal_time = refusal_time = self._refusal_time or time.monotonic()
            if time.monotonic() - refusal_time >= self.failover_seconds:
                self.leave_site(site_index)

    def report_missing_versions(self, site_index: int, versions: list[str]) -> None:
        """No request waits for versions in that site until a probe finds them there."""
        self.versions.settle_versions(site_index, versions)
        self.versions.missing_versions_by_site[site_index] = versions
        self.report_event(FailoverEvent("changes_missing", site_index))

    def report_event(self, event: FailoverEvent) -> None:
        _LOGGER.warning("%s: site_index=%d", event.type, event.site_index)
        if self._listener is not None:
            try:
                self._listener(event)
            except Exception:
                # It must not hide the outcome of a write.
                _LOGGER.exception("on_failover raised an exception")

    def _move_client(self, source_index: int, target_index: int) -> None:
        with self._lock:
            if self.current_index != source_index:
                return
            self.current_index = target_index
            if target_index != 0:
                self.versions.forget_missing_versions(target_index)
            self._unready_time = self._first_site_ready_time = None
            self._refusal_time = None
        self.report_event(FailoverEvent("site_changed", target_index))

    def _probe_sites(self) -> None:
        index = self.current_index
        start_time = time.monotonic()
        if self.sites[index].is_ready():
            self._unready_time = None
        else:
            self._unready_time = unready_time = self._unready_time or start_time
            if time.monotonic() - unready_time >= self.failover_seconds:
                self.leave_site(index)
        if index != 0 and self._is_first_site_current(index):
            self._first_site_ready_time = ready_time = (
                self._first_site_ready_time or time.monotonic()
            )
            if time.monotonic() - ready_time >= self._failback_seconds:
                self._move_client(index, 0)
        else:
            self._first_site_ready_time = None

    def _is_first_site_current(self, current_index: int) -> bool:
        versions = self.versions.list_own_versions(current_index).union(
            self.versions.list_awaited_versions(0)
        )
        return self.sites[0].is_ready() and self._has_versions(0, sorted(versions))

    def _probe_versions(self) -> None:
        missing_versions_by_site = self.versions.missing_versions_by_site
        for index, versions in missing_versions_by_site.copy().items():
            if self._has_versions(index, versions):
                missing_versions_by_site.pop(index, None)

    def _has_versions(self, site_index: int, versions: list[str]) -> bool:
        """Drops the versions that a rotation of the cluster's secret made invalid."""
        try:
            self.sites[site_index].fetch_status(format_after_header(versions))
            return True
        except CurieError as error:
            if error.code != "invalid_request" or not versions:
                return False
        if len(versions) > 1:
            return all(self._has_versions(site_index, [each]) for each in versions)
        if versions[0] in self.versions.list_awaited_versions(site_index):
            self.report_event(FailoverEvent("changes_missing", site_index))
        self.versions.forget_version(versions[0])
        return True
