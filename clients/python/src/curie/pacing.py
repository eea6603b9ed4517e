"""The pacing of a bulk load by the lag of the other sites."""

import threading
import time
from collections.abc import Callable

from .encoding import Json
from .errors import CurieError

MAX_LAG_SECONDS = 2
POLL_INTERVAL_SECONDS = 0.25
# A site that admits nothing for so long has stalled, and a pause would not help it.
PROGRESS_TIMEOUT_SECONDS = 30
# A smaller advance may be the error of two measurements.
MIN_PROGRESS_SECONDS = 1


class LoadPacer:
    """Keeps a bulk load from outrunning the other sites. Thread-safe.

    A site that is cut off or in a catch-up pauses no load, and neither does a
    failure to read the status.
    """

    def __init__(self, fetch_status: Callable[[], Json]) -> None:
        self._fetch_status = fetch_status
        self._lock = threading.Lock()
        # The connected sites have admitted the writes up to _admitted_time.
        self._admitted_time = self._progress_time = time.monotonic()
        self._poll_time = self._admitted_time - POLL_INTERVAL_SECONDS

    def wait_for_other_sites(self) -> None:
        """Returns at once, unless a connected site is over 2 s behind this site."""
        with self._lock:
            if time.monotonic() - self._poll_time < POLL_INTERVAL_SECONDS:
                return
            start_time = time.monotonic()
            while self._poll_should_pause(start_time):
                time.sleep(POLL_INTERVAL_SECONDS)

    def _poll_should_pause(self, start_time: float) -> bool:
        try:
            lag_seconds = (self._fetch_status().get("outbound_lag_ms") or 0) / 1000
        except CurieError:
            lag_seconds = 0
        self._poll_time = time.monotonic()
        admitted_time = self._poll_time - lag_seconds
        is_lagging = lag_seconds > MAX_LAG_SECONDS
        advance_seconds = abs(admitted_time - self._admitted_time)
        if not is_lagging or advance_seconds >= MIN_PROGRESS_SECONDS:
            self._admitted_time = admitted_time
            self._progress_time = self._poll_time
        # Once the load's own writes are admitted, the remaining lag has another cause.
        return (
            is_lagging
            and admitted_time < start_time
            and self._poll_time - self._progress_time < PROGRESS_TIMEOUT_SECONDS
        )
