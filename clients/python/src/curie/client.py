"""The entry point of the package."""

import os
from collections.abc import Callable, Sequence
from typing import Any

from .certificates import TrustedCertificates
from .dispatcher import Call, Dispatcher
from .encoding import Json, parse_fraction
from .failover import FailoverEvent, SiteSelector
from .pacing import LoadPacer
from .site import ConnectionSettings, Site
from .snapshot import Snapshot
from .table import Table

# A site remembers an idempotency key for 10 minutes.
MAX_REQUEST_TIMEOUT_SECONDS = 300


class Client:
    """The connections to a site and its failover sites. Thread-safe.

    A site is given as the URLs of one or more of its nodes.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | Callable[[], str],
        ca_file: str | os.PathLike[str] | None = None,
        failover_sites: Sequence[str | Sequence[str]] = (),
        request_timeout_seconds: float = 15,
        failover_delay_seconds: float = 2,
        failback_delay_seconds: float = 10,
        on_failover: Callable[[FailoverEvent], None] | None = None,
        parse_float: Callable[[str], Any] = float,
    ) -> None:
        if not 0 < request_timeout_seconds <= MAX_REQUEST_TIMEOUT_SECONDS:
            raise ValueError(
                f"{request_timeout_seconds=} must be above 0 "
                f"and at most {MAX_REQUEST_TIMEOUT_SECONDS}"
            )
        settings = ConnectionSettings(
            token if callable(token) else lambda: str(token),
            TrustedCertificates(ca_file),
            parse_fraction if parse_float is float else parse_float,
        )
        sites = [Site(each, settings) for each in (urls, *failover_sites)]
        self._selector = SiteSelector(
            sites, failover_delay_seconds, failback_delay_seconds, on_failover
        )
        self._dispatcher = Dispatcher(self._selector, request_timeout_seconds)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        for site in self._selector.sites:
            site.close()

    @property
    def current_site_index(self) -> int:
        """0 for the first site, and from 1 for the failover sites."""
        return self._selector.current_index

    def get_table(self, name: str) -> Table:
        """Returns a handle, without checking that the table exists."""
        return Table(self._dispatcher, name)

    def open_snapshot(self, lease_seconds: int = 300) -> Snapshot:
        """Opens a snapshot of the current site, which outlasts its last read."""
        return Snapshot(self._dispatcher, lease_seconds)

    def list_tables(self) -> list[str]:
        response = self._dispatcher.execute(Call("GET", "/v1/tables"))
        return [table["name"] for table in response["tables"]]

    def create_load_pacer(self) -> LoadPacer:
        """Returns a pacer for one bulk load, which all its threads may share."""
        return LoadPacer(self.fetch_status)

    def fetch_status(self) -> Json:
        return self._dispatcher.execute(Call("GET", "/v1/status"))
