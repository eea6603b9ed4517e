"""The versions that another site must have before it answers this client."""

import base64
import time
from collections.abc import Iterable

from .locks import ProcessLock

# A node waits this long for a version before it answers `site_behind`.
NODE_WAIT_SECONDS = 3


class VersionHistory:
    """Each site's last write and newest version. Thread-safe."""

    def __init__(self, site_count: int) -> None:
        self._lock = ProcessLock()
        self._newest_versions = [""] * site_count
        self._written_versions = [""] * site_count
        self._settled_versions: list[set[str]] = [set() for _ in range(site_count)]
        self._wait_start_times: dict[int, float] = {}
        # While a site lacks versions, only a probe waits for newer ones.
        self.missing_versions_by_site: dict[int, list[str]] = {}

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

    def list_own_versions(self, site_index: int) -> set[str]:
        versions = self._newest_versions[site_index], self._written_versions[site_index]
        return set(versions) - {""}

    def forget_version(self, version: str) -> None:
        with self._lock:
            for versions in (self._newest_versions, self._written_versions):
                versions[:] = ["" if each == version else each for each in versions]

    def forget_missing_versions(self, site_index: int) -> None:
        """Drops that site's versions that were reported as missing in another site.

        A rebuild of the site makes them missing for good, so nothing may wait for them.
        """
        own_versions = self.list_own_versions(site_index)
        for index, versions in self.missing_versions_by_site.copy().items():
            if reported_versions := own_versions.intersection(versions):
                if others := sorted(set(versions) - reported_versions):
                    self.missing_versions_by_site[index] = others
                else:
                    self.missing_versions_by_site.pop(index, None)
                for version in reported_versions:
                    self.forget_version(version)

    def record_timeout(self, site_index: int, start_time: float) -> bool:
        """Returns whether attempts have timed out for as long as a node would wait."""
        first_time = self._wait_start_times.setdefault(site_index, start_time)
        return time.monotonic() - first_time >= NODE_WAIT_SECONDS

    def settle_versions(self, site_index: int, versions: Iterable[str]) -> None:
        """Records that the site has `versions`, or that waiting for them has failed."""
        with self._lock:
            self._wait_start_times.pop(site_index, None)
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
