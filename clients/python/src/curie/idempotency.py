"""The sites that know the caller's own idempotency keys."""

import collections
import time
from dataclasses import dataclass

from .locks import ProcessLock

RETENTION_SECONDS = 600
MAX_KEY_COUNT = 100_000


@dataclass
class KeyAssignment:
    idempotency_key: str
    site_name: str
    start_time: float
    # The attempts that are in progress, or that the site may have recorded.
    attempt_count: int = 0


class KeySites:
    """Keeps a repeated write in its site after a load balancer's switch."""

    def __init__(self) -> None:
        self._lock = ProcessLock()
        self._entries: collections.OrderedDict[
            str, KeyAssignment
        ] = collections.OrderedDict()

    def assign_site(self, idempotency_key: str, site_name: str) -> KeyAssignment:
        """Counts an attempt in the site of the key's first use, or in `site_name`."""
        now = time.monotonic()
        with self._lock:
            while self._entries and (
                len(self._entries) > MAX_KEY_COUNT
                or next(iter(self._entries.values())).start_time
                < now - RETENTION_SECONDS
            ):
                self._entries.popitem(last=False)
            entry = self._entries.setdefault(
                idempotency_key, KeyAssignment(idempotency_key, site_name, now)
            )
            entry.attempt_count += 1
            return entry

    def record_refusal(self, entry: KeyAssignment) -> None:
        """Frees the key for another site if none of its attempts had an effect."""
        with self._lock:
            entry.attempt_count -= 1
            key = entry.idempotency_key
            if entry.attempt_count == 0 and self._entries.get(key) is entry:
                del self._entries[key]
