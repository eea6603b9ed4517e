"""Queries and counts of one index."""

import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Literal

from .dispatcher import Call, Dispatcher
from .encoding import Json, list_names
from .errors import CurieError
from .frames import create_frame
from .record import Record

if TYPE_CHECKING:
    import pandas

    from .table import Table

Conditions = Mapping[str, Any]
Grouping = str | Mapping[str, Any]
Order = Literal["asc", "desc"]

MAX_RESTART_COUNT = 2
MAX_REMEMBERED_KEY_COUNT = 100_000
BUILD_POLL_SECONDS = 0.1


@dataclass(frozen=True)
class Group:
    """One group of a count. With two groupings, `value` is a list of two."""

    value: Any = field(repr=False)
    count: int
    aggregate: Json | None = field(repr=False)


@dataclass(frozen=True)
class Counts:
    """`as_of` has the time up to which each other site's writes are included."""

    count: int
    aggregate: Json | None = field(repr=False)
    groups: list[Group]
    as_of: dict[str, str]
    suppressed: bool  # Whether small groups were omitted for a count token.
    grouping_count: int = 1

    def to_data_frame(self) -> "pandas.DataFrame":
        """Returns a row for each group."""
        rows = []
        for group in self.groups:
            if isinstance(group.value, list):
                row = {
                    f"value_{index}": value for index, value in enumerate(group.value)
                }
            else:
                row = {"value": group.value}
            row["count"] = group.count
            for name, value in (group.aggregate or {}).items():
                row[f"aggregate_{name}"] = value
            rows.append(row)
        value_names = ["value_0", "value_1"] if self.grouping_count > 1 else ["value"]
        fixed_types = dict.fromkeys(value_names, "object") | {"count": "Int64"}
        for name in self.aggregate or ():
            fixed_types[f"aggregate_{name}"] = "Float64"
        return create_frame(rows, fixed_types)


class Index:
    """A handle of an index. Conditions and groupings are those of the HTTP API."""

    def __init__(self, dispatcher: Dispatcher, table: "Table", path: str) -> None:
        self._dispatcher = dispatcher
        self._table = table
        self._path = path

    def describe(self) -> Json:
        return self._dispatcher.execute(Call("GET", self._path))

    def wait_until_ready(self, timeout_seconds: float = 600) -> None:
        deadline = time.monotonic() + timeout_seconds
        while self.describe()["state"] != "ready":
            if time.monotonic() >= deadline:
                raise CurieError(
                    "index_building", f"not ready after {timeout_seconds=}"
                )
            time.sleep(BUILD_POLL_SECONDS)

    def drop(self) -> None:
        self._dispatcher.change_definition("DELETE", self._path)

    def query_keys(
        self,
        where: Conditions,
        *,
        filter: Conditions | None = None,
        include_conflicts: bool = False,
        order: Order | None = None,
        page_size: int = 1000,
    ) -> Iterator[str]:
        query = _encode_conditions(where, filter, include_conflicts)
        return (
            key
            for key, _ in self._read_hits(query | {"order": order, "limit": page_size})
        )

    def query_records(
        self,
        where: Conditions,
        *,
        filter: Conditions | None = None,
        include_conflicts: bool = False,
        order: Order | None = None,
        fields: Sequence[str] = (),
        omit_context: bool = False,
        page_size: int = 100,
    ) -> Iterator[Record]:
        query = _encode_conditions(where, filter, include_conflicts)
        query.update(
            order=order,
            limit=page_size,
            fields=list_names(fields),
            omit_context=omit_context,
        )
        return (Record(self._table, content) for _, content in self._read_hits(query))

    def count(
        self,
        where: Conditions,
        *,
        filter: Conditions | None = None,
        include_conflicts: bool = False,
        group_by: Grouping | Sequence[Grouping] | None = None,
        aggregate: str | None = None,
        top: int | None = None,
    ) -> Counts:
        query = _encode_conditions(where, filter, include_conflicts)
        query.update(group_by=group_by, aggregate=aggregate, top=top)
        result = self._dispatcher.execute(Call("POST", self._path + "/count", query))
        groups = [
            Group(each["value"], each["count"], each.get("aggregate"))
            for each in result.get("groups") or ()
        ]
        return Counts(
            result["count"],
            result.get("aggregate"),
            groups,
            result["as_of"],
            result.get("suppressed", False),
            len(group_by) if isinstance(group_by, (list, tuple)) else 1,
        )

    def _read_hits(self, query: Json) -> Iterator[tuple[str, Any]]:
        """Starts over if the cursor expires, and skips the keys that it has yielded."""
        yielded_keys: set[str] = set()
        restart_count = 0
        cursor = None
        while True:
            try:
                page = self._dispatcher.execute(
                    Call("POST", self._path + "/query", query | {"cursor": cursor})
                )
            except CurieError as error:
                if (
                    error.code != "cursor_expired"
                    or restart_count == MAX_RESTART_COUNT
                    or len(yielded_keys) == MAX_REMEMBERED_KEY_COUNT
                ):
                    raise
                restart_count += 1
                cursor = None
                continue
            for key, content in zip(page["keys"], page.get("records") or page["keys"]):
                if key not in yielded_keys:
                    if len(yielded_keys) < MAX_REMEMBERED_KEY_COUNT:
                        yielded_keys.add(key)
                    yield key, content
            if (cursor := page["cursor"]) is None:
                return


def _encode_conditions(
    where: Conditions, filter: Conditions | None, include_conflicts: bool
) -> Json:
    return {"where": where, "filter": filter, "include_conflicts": include_conflicts}
