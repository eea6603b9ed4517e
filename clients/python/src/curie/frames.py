"""Loads results into pandas, which is imported on first use."""

from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

from .encoding import ExactFloat, Json, escape_name, flatten_value
from .record import Record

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
    frame = create_frame(rows, {CONFLICT_COLUMN: "boolean"})
    return frame.set_axis(keys).rename_axis("key")


def create_frame(
    rows: Sequence[Json], fixed_types: Mapping[str, str]
) -> "pandas.DataFrame":
    """Without rows, the frame has the columns of `fixed_types`."""
    import pandas

    if not rows:
        return pandas.DataFrame(columns=list(fixed_types)).astype(fixed_types)
    columns = {}
    for name in dict.fromkeys(name for row in rows for name in row):
        values = [row.get(name) for row in rows]
        columns[name] = pandas.Series(values, dtype=_choose_type(values))
    return pandas.DataFrame(columns)


def _choose_type(values: list[Any]) -> str:
    """By itself, pandas would round the integers of a column that has gaps."""
    types = {
        float if type(value) is ExactFloat else type(value)
        for value in values
        if value is not None
    }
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
