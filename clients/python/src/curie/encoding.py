"""Converts Python values to the URLs and the JSON of the HTTP API."""

import datetime
import decimal
import json
import numbers
import re
import secrets
import urllib.parse
from collections.abc import Mapping, Sequence, Set
from typing import Any

Json = dict[str, Any]

# The json module cannot write a number's own text, so it passes as a marked string.
_NUMBER_MARK = secrets.token_hex(16)
_MARKED_NUMBER = re.compile(f'"{_NUMBER_MARK}([^"]*)"')


def _convert_value(value: object) -> object:
    if isinstance(value, decimal.Decimal) and value.is_finite():
        return f"{_NUMBER_MARK}{value}"
    # The missing time of pandas is a date that differs from itself.
    if isinstance(value, datetime.date) and value == value:
        return value.isoformat()
    if isinstance(value, numbers.Integral):
        return int(value)
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, Set):
        return list(value)
    raise TypeError(f"a value of type {type(value).__name__} has no JSON form")


def encode_json(body: Json) -> bytes:
    text = json.dumps(
        body,
        default=_convert_value,
        allow_nan=False,
        ensure_ascii=False,
        separators=(",", ":"),
    )
    return _MARKED_NUMBER.sub(r"\1", text).encode()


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
