"""Converts Python values to the URLs and the JSON of the HTTP API."""

import datetime
import decimal
import json
import numbers
import re
import secrets
import urllib.parse
from collections.abc import Iterator, Mapping, Sequence, Set
from typing import Any

Json = dict[str, Any]

# The json module cannot write a number's own text, so it passes as a marked string.
_NUMBER_MARK = secrets.token_hex(16)
_MARKED_NUMBER = re.compile(f'"{_NUMBER_MARK}([^"]*)"')


class ExactFloat(float):
    """The nearest float to a stored number. It prints and is written as `text`."""

    # It is empty if a library has converted its result to this type, as `mean` does.
    text = ""

    def __repr__(self) -> str:
        return self.text or super().__repr__()


def parse_fraction(text: str) -> float:
    """Returns an `ExactFloat` if writing a plain float would change the number."""
    number = float(text)
    if repr(number) == text or decimal.Decimal(repr(number)) == decimal.Decimal(text):
        return number
    exact = ExactFloat(number)
    exact.text = text
    return exact


def _convert_value(value: Any) -> object:
    """The `default` hook of the json module is not called for a subclass of float."""
    if isinstance(value, ExactFloat) and value.text:
        return _NUMBER_MARK + value.text
    if value is None or isinstance(value, (str, int, float)):
        return value
    if isinstance(value, (dict, Mapping)):
        return {name: _convert_value(member) for name, member in value.items()}
    if isinstance(value, (set, frozenset)):
        # A retry must have the same body, but each process iterates in its own order.
        return sorted(map(_convert_value, value), key=_format_json)
    if isinstance(value, (list, tuple, Set)):
        return [_convert_value(element) for element in value]
    if isinstance(value, decimal.Decimal) and value.is_finite():
        return f"{_NUMBER_MARK}{value}"
    # The missing time of pandas is a date that differs from itself.
    if isinstance(value, (datetime.date, datetime.time)) and value == value:
        return value.isoformat()
    if type(value).__module__ == "numpy":
        # A timedelta64 counts as Integral, but its integer lacks the unit.
        kind = value.dtype.kind if getattr(value, "shape", None) == () else None
        if kind in ("b", "i", "u"):
            return value.item()
        if kind == "f":
            # Widening a float32 would append digits to its shortest text.
            return float(str(value))
        if kind == "M" and value == value:
            return str(value)
    elif isinstance(value, numbers.Integral):
        return int(value)
    raise TypeError(f"a value of type {type(value).__name__} has no JSON form")


def encode_json(body: Json) -> bytes:
    return _format_json(_convert_value(body)).encode()


def _format_json(converted_value: object) -> str:
    text = json.dumps(
        converted_value,
        allow_nan=False,
        ensure_ascii=False,
        separators=(",", ":"),
    )
    return _MARKED_NUMBER.sub(r"\1", text)


def escape_name(name: str) -> str:
    return name.replace("\\", "\\\\").replace(".", "\\.")


def flatten_value(path: str, value: Any) -> Iterator[tuple[str, Any]]:
    """Yields the dotted name and the value of each leaf."""
    if isinstance(value, Mapping) and value:
        for name, member in value.items():
            yield from flatten_value(f"{path}.{escape_name(str(name))}", member)
    else:
        yield path, value


def escape_segment(text: str) -> str:
    return urllib.parse.quote(text, safe="")


def list_names(names: Sequence[str]) -> list[str]:
    """Refuses a single name, which would otherwise become a list of its characters."""
    if isinstance(names, str):
        raise TypeError("expected a list of names, but got a str")
    return list(names)


def format_query(fields: Sequence[str] = (), **parameters: object) -> str:
    """Returns a query string without the parameters that are None or False."""
    parts = [
        f"{name}={'true' if value is True else escape_segment(str(value))}"
        for name, value in parameters.items()
        if value is not None and value is not False
    ]
    if names := list_names(fields):
        if any("," in name for name in names):
            raise ValueError("a URL cannot select a field whose name has a comma")
        parts.append("fields=" + ",".join(map(escape_segment, names)))
    return "?" + "&".join(parts) if parts else ""


def check_header_value(name: str, value: str) -> str:
    """Unlike the check of http.client, its error does not show the value."""
    if not (value.isascii() and value.isprintable()):
        raise ValueError(f"{name} must consist of printable ASCII characters")
    return value
