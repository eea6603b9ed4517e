"""The sites that know the caller's own idempotency keys."""

import collections
import time

from .locks import ProcessLock

RETENTION_SECONDS = 600
MAX_KEY_COUNT = 100_000


class KeySites:
    """Keeps a repeated write in its site after a load balancer's switch."""

    def __init__(self) -> None:
        self._lock = ProcessLock()
        self._entries: collections.OrderedDict[
            str, tuple[str, float]
        ] = collections.OrderedDict()

    def assign_site(self, idempotency_key: str, site_name: str) -> str:
        """Returns the site of the key's first use, which may be this one."""
        now = time.monotonic()
        with self._lock:
            while self._entries and (
                len(self._entries) > MAX_KEY_COUNT
                or next(iter(self._entries.values()))[1] < now - RETENTION_SECONDS
            ):
                self._entries.popitem(last=False)
            return self._entries.setdefault(idempotency_key, (site_name, now))[0]
