"""A record as one read returned it."""

import dataclasses
from collections.abc import Iterator, Mapping, Set
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from .encoding import ExactFloat, Json, escape_name
from .writes import Update

if TYPE_CHECKING:
    from .table import Table

# The member names that lead to a number in an array, without indexes, and its float.
_NumberKey = tuple[tuple[str, ...], float]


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
        read_values = dict(_list_members("", self.fields))
        form = {}
        for name, value in inputs.items():
            # A name from `fields` is not escaped, and can have a literal dot.
            path = escape_name(name) if name in self.fields else name
            form[path] = _restore_numbers(value, read_values.get(path))
        types = {path: "set" for path, value in form.items() if isinstance(value, Set)}
        update = Update(form=form, types=types or None)
        return self.update(update, idempotency_key=idempotency_key)

    def resolve_conflict(self, name: str, kept: Candidate) -> str:
        """Discards the other values in `conflicts[name]`."""
        if kept not in self.conflicts.get(name, ()):
            raise ValueError("kept is not one of the field's conflicting values")
        ids = [each.id for each in self.conflicts[name] if each.id != kept.id]
        return self.update(Update(discard={name: ids}))

    def delete(self) -> str:
        return self._table.delete(self.key, context=self.context)


def _list_members(prefix: str, members: Json) -> Iterator[tuple[str, Any]]:
    """Yields the dotted name and the value of each member, at any depth."""
    for name, value in members.items():
        path = prefix + escape_name(name)
        yield path, value
        if isinstance(value, dict):
            yield from _list_members(path + ".", value)


def _restore_numbers(value: Any, read_value: Any) -> Any:
    """Replaces each plain float that equals the `ExactFloat` of the read by that."""
    if isinstance(value, Mapping) and isinstance(read_value, dict):
        return {
            name: _restore_numbers(member, read_value.get(name))
            for name, member in value.items()
        }
    if isinstance(value, (list, tuple, Set)) and isinstance(read_value, list):
        exact = dict(_list_exact_floats((), read_value))
        if isinstance(value, Set):
            if not exact:
                return value
            # Two stored numbers can have the same float, which a set has only once.
            kept = [e for e in read_value if isinstance(e, float) and e in value]
            return [*kept, *sorted(value - frozenset(kept), key=repr)]
        return [
            _restore_numbers(element, read_value[index])
            if index < len(read_value) and element == read_value[index]
            else _replace_floats((), element, exact)
            for index, element in enumerate(value)
        ]
    is_rounded = _is_plain_float(value) and isinstance(read_value, ExactFloat)
    return read_value if is_rounded and value == read_value else value


def _list_exact_floats(
    names: tuple[str, ...], value: Any
) -> Iterator[tuple[_NumberKey, float]]:
    if isinstance(value, ExactFloat):
        yield (names, value), value
    elif isinstance(value, dict):
        for name, member in value.items():
            yield from _list_exact_floats((*names, name), member)
    elif isinstance(value, list):
        for element in value:
            yield from _list_exact_floats(names, element)


def _replace_floats(
    names: tuple[str, ...], value: Any, exact: Mapping[_NumberKey, float]
) -> Any:
    """Restores the numbers of an array's element that was edited or moved."""
    if isinstance(value, Mapping):
        return {
            name: _replace_floats((*names, name), member, exact)
            for name, member in value.items()
        }
    if isinstance(value, (list, tuple)):
        return [_replace_floats(names, element, exact) for element in value]
    return exact.get((names, value), value) if _is_plain_float(value) else value


def _is_plain_float(value: Any) -> bool:
    return isinstance(value, float) and not isinstance(value, ExactFloat)
