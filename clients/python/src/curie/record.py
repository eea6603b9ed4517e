"""A record as one read returned it."""

import dataclasses
from collections.abc import Iterator, Mapping, Set
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from .encoding import Json
from .writes import Update

if TYPE_CHECKING:
    from .table import Table


@dataclass(frozen=True)
class Candidate:
    """One of a field's concurrent values."""

    value: Any = field(repr=False)
    site: str
    time: str
    id: str
    type: str | None  # "set" or "counter", and None for any other value.


class Record:
    """Its methods write with the read's context, so they replace no unseen edit."""

    def __init__(self, table: "Table", content: Json) -> None:
        self.key: str = content["key"]
        self.fields: dict[str, Any] = content["fields"]
        self.conflicts: dict[str, list[Candidate]] = {
            name: [
                Candidate(
                    each["value"],
                    each["site"],
                    each["time"],
                    each["id"],
                    each.get("type"),
                )
                for each in candidates
            ]
            for name, candidates in content["conflicts"].items()
        }
        self.deleted_concurrently: bool = content["deleted_concurrently"]
        self.context: str = content["context"]
        self.version: str = content["version"]
        self._table = table

    def update(self, update: Update, *, idempotency_key: str | None = None) -> str:
        update = dataclasses.replace(update, context=self.context)
        return self._table.update(self.key, update, idempotency_key=idempotency_key)

    def save_form(
        self, inputs: Mapping[str, Any], *, idempotency_key: str | None = None
    ) -> str:
        """Writes only what differs from the read. A Python set creates a set."""
        types = {
            path: "set"
            for name, value in inputs.items()
            for path, leaf in flatten_value(name, value)
            if isinstance(leaf, Set)
        }
        return self.update(
            Update(form=inputs, types=types), idempotency_key=idempotency_key
        )

    def resolve_conflict(self, name: str, kept: Candidate) -> str:
        """Discards the other values in `conflicts[name]`."""
        if kept not in self.conflicts.get(name, ()):
            raise ValueError("kept is not one of the field's conflicting values")
        ids = [each.id for each in self.conflicts[name] if each.id != kept.id]
        return self.update(Update(discard={name: ids}))

    def delete(self) -> str:
        return self._table.delete(self.key, context=self.context)


def escape_name(name: str) -> str:
    return name.replace("\\", "\\\\").replace(".", "\\.")


def flatten_value(path: str, value: Any) -> Iterator[tuple[str, Any]]:
    """Yields the dotted name and the value of each leaf."""
    if isinstance(value, Mapping) and value:
        for name, member in value.items():
            yield from flatten_value(f"{path}.{escape_name(name)}", member)
    else:
        yield path, value
