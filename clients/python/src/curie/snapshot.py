"""The state of one site at one instant."""

from contextlib import suppress

from .dispatcher import Call, Dispatcher
from .errors import CurieError
from .table import Table


class Snapshot:
    """Its reads fail with snapshot_expired once it is lost. Thread-safe."""

    def __init__(self, dispatcher: Dispatcher, lease_seconds: int) -> None:
        call = Call("POST", "/v1/snapshots", {"lease_s": lease_seconds})
        response = dispatcher.execute(call)
        self.token: str = response["snapshot"]
        # For each other site, the time up to which its writes are included.
        self.as_of: dict[str, str] = response["as_of"]
        self._dispatcher = dispatcher
        self._site_index = call.site_index

    def __enter__(self) -> "Snapshot":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def get_table(self, name: str) -> Table:
        """Returns a handle that reads this snapshot, and writes the current records."""
        return Table(
            self._dispatcher.bind_to_snapshot(self.token, self._site_index), name
        )

    def close(self) -> None:
        """Frees the snapshot. If the site does not answer, the lease ends it."""
        call = Call(
            "DELETE", f"/v1/snapshots/{self.token}", site_index=self._site_index
        )
        with suppress(CurieError):
            self._dispatcher.execute(call)
