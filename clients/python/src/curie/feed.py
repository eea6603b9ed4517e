"""The pages of a change feed."""

from dataclasses import dataclass

from .record import Record


@dataclass(frozen=True, repr=False)
class Change:
    """A changed key and its current record, which is None after a delete."""

    key: str
    record: Record | None


@dataclass(frozen=True, repr=False)
class ChangePage:
    """Save `cursor` once all `changes` are processed."""

    changes: list[Change]
    cursor: str
