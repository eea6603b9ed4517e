"""Background work that needs no permanent thread, which a fork would lose."""

import logging
import threading
import time
from collections.abc import Callable

from .locks import ProcessLock

_LOGGER = logging.getLogger("curie")


class PeriodicTask:
    """Runs an action on a thread of its own, at most once per period."""

    def __init__(self, period_seconds: float, action: Callable[[], None]) -> None:
        self._period_seconds = period_seconds
        self._action = action
        self._next_time = 0.0
        self._thread: threading.Thread | None = None
        self._lock = ProcessLock()

    def start_if_due(self) -> None:
        if time.monotonic() < self._next_time:
            return
        with self._lock:
            if self._thread is None or not self._thread.is_alive():
                self._next_time = time.monotonic() + self._period_seconds
                self._thread = threading.Thread(
                    target=self._run_action, name="curie-probe", daemon=True
                )
                self._thread.start()

    def _run_action(self) -> None:
        try:
            self._action()
        except Exception:
            _LOGGER.exception("a background request raised an exception")
