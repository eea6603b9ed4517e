"""The history of a record, and the results of a revert."""

import datetime
from dataclasses import dataclass

from .encoding import Json
from .errors import CurieError


@dataclass(frozen=True, repr=False)
class HistoryEntry:
    """One write. Each of its `changes` has the members of the HTTP API."""

    id: str
    time: datetime.datetime
    site: str
    token: str
    user: str | None
    job: str | None
    operation: str
    changes: list[Json]
    values_omitted: bool


@dataclass(frozen=True, repr=False)
class History:
    """The writes to a record, the newest first."""

    entries: list[HistoryEntry]
    # The sites of which this one has writes, but may not yet have their history.
    pending_sites: list[str]

    @property
    def is_complete(self) -> bool:
        return not self.pending_sites


@dataclass(frozen=True, repr=False)
class RevertResult:
    """What a revert did to one record. `kept` names the fields with later edits."""

    key: str
    changes: list[Json]
    deleted: bool
    kept: list[str]
    error: CurieError | None


class PartialRevertError(CurieError):
    """A revert that has failed after its first page. `results` are those so far."""

    results: list[RevertResult]


def decode_entry(content: Json) -> HistoryEntry:
    return HistoryEntry(
        content["id"],
        datetime.datetime.fromisoformat(content["time"].replace("Z", "+00:00")),
        content["site"],
        content["token"],
        content["user"],
        content["job"],
        content["operation"],
        content["changes"],
        content.get("values_omitted", False),
    )


def decode_revert_result(content: Json) -> RevertResult:
    error = content.get("error")
    return RevertResult(
        content["key"],
        content["changes"],
        content["deleted"],
        content["kept"],
        None if error is None else CurieError(error["code"], error["message"]),
    )
