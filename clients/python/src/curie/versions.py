"""The versions that another site must have before it answers this client."""

import base64
import threading
from collections.abc import Iterable


class VersionHistory:
    """Each site's last write and newest version. Thread-safe."""

    def __init__(self, site_count: int) -> None:
        self._lock = threading.Lock()
        self._newest_versions = [""] * site_count
        self._written_versions = [""] * site_count
        self._settled_versions: list[set[str]] = [set() for _ in range(site_count)]

    def record_versions(
        self, site_index: int, versions: list[str], is_write: bool
    ) -> None:
        """A read can return an old version. A site's versions sort by their bytes."""
        with self._lock:
            self._newest_versions[site_index] = max(
                {self._newest_versions[site_index], *versions},
                key=lambda version: base64.urlsafe_b64decode(version + "=="),
            )
            if is_write and versions:
                self._written_versions[site_index] = versions[-1]

    def list_awaited_versions(self, site_index: int) -> list[str]:
        return sorted(
            self._get_foreign_versions(site_index) - self._settled_versions[site_index]
        )

    def settle_versions(self, site_index: int, versions: Iterable[str]) -> None:
        """Records that the site has `versions`, or that waiting for them has failed."""
        with self._lock:
            settled = self._settled_versions[site_index].union(versions)
            self._settled_versions[site_index] = settled & self._get_foreign_versions(
                site_index
            )

    def _get_foreign_versions(self, site_index: int) -> set[str]:
        return {
            version
            for versions in (self._newest_versions, self._written_versions)
            for index, version in enumerate(versions)
            if index != site_index and version
        }


def format_after_header(versions: list[str]) -> dict[str, str]:
    return {"Curie-After": ", ".join(versions)} if versions else {}
