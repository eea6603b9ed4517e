"""Chooses the site that serves a client."""

import logging
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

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
        self._lock = threading.Lock()
        self._unready_time: float | None = None
        self._first_site_ready_time: float | None = None
        self._probe = PeriodicTask(PROBE_PERIOD_SECONDS, self._probe_sites)

    def select_site(self) -> int:
        if len(self.sites) > 1:
            self._probe.start_if_due()
        return self.current_index

    def leave_site(self, site_index: int) -> None:
        """Moves from `site_index` to the first other site that is ready, if any."""
        for index, site in enumerate(self.sites):
            if self.current_index == site_index != index and site.is_ready():
                self._move_client(site_index, index)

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
            self._unready_time = self._first_site_ready_time = None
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
        if index != 0 and self._is_first_site_current():
            self._first_site_ready_time = ready_time = (
                self._first_site_ready_time or time.monotonic()
            )
            if time.monotonic() - ready_time >= self._failback_seconds:
                self._move_client(index, 0)
        else:
            self._first_site_ready_time = None

    def _is_first_site_current(self) -> bool:
        headers = format_after_header(self.versions.list_awaited_versions(0))
        return (
            self.sites[0].is_ready() and self.sites[0].fetch_status(headers) is not None
        )
