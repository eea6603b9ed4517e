"""Loads results into pandas, which is imported on first use."""

from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any

from .encoding import Json
from .record import Record, escape_name, flatten_value

if TYPE_CHECKING:
    import pandas

# No dotted name of a field starts with a dot.
CONFLICT_COLUMN = ".has_conflict"


def to_data_frame(records: Iterable[Record]) -> "pandas.DataFrame":
    """Returns a row for each record, by its key, and a column for each dotted name."""
    keys = []
    rows = []
    for record in records:
        row = {
            path: leaf
            for name, value in record.fields.items()
            for path, leaf in flatten_value(escape_name(name), value)
        }
        row[CONFLICT_COLUMN] = bool(record.conflicts) or record.deleted_concurrently
        keys.append(record.key)
        rows.append(row)
    return create_frame(rows).set_axis(keys).rename_axis("key")


def create_frame(rows: Sequence[Json]) -> "pandas.DataFrame":
    import pandas

    columns = {}
    for name in dict.fromkeys(name for row in rows for name in row):
        values = [row.get(name) for row in rows]
        columns[name] = pandas.Series(values, dtype=_choose_type(values))
    return pandas.DataFrame(columns)


def _choose_type(values: list[Any]) -> str:
    """By itself, pandas would round the integers of a column that has gaps."""
    types = {type(value) for value in values} - {type(None)}
    bit_count = max(
        (value.bit_length() for value in values if type(value) is int), default=0
    )
    if types == {int} and bit_count <= 63:
        return "Int64"
    if types in ({float}, {int, float}) and bit_count <= 53:
        return "Float64"
    if types == {bool}:
        return "boolean"
    return "string" if types == {str} else "object"
