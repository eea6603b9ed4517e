"""Writes, and the call that sends several as one bulk."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Literal

from .dispatcher import Call
from .encoding import Json
from .errors import TRANSIENT_CODES, CurieError, combine_with_unknown_attempt

Requirement = Literal["exists", "absent", "unchanged"]


@dataclass(frozen=True, kw_only=True, repr=False)
class Update:
    """An atomic change of one record, with the members of the HTTP API's update."""

    set: Mapping[str, Any] | None = None
    unset: Sequence[str] | None = None
    add: Mapping[str, Collection[Any]] | None = None
    remove: Mapping[str, Collection[Any]] | None = None
    increment: Mapping[str, int] | None = None
    form: Mapping[str, Any] | None = None
    types: Mapping[str, str] | None = None
    discard: Mapping[str, Sequence[str]] | None = None
    keep: bool | None = None
    event_time: datetime | str | None = None
    context: str | None = None
    require: Requirement | None = None
    overwrite: bool | None = None


@dataclass(frozen=True, kw_only=True, repr=False)
class Delete:
    """The deletion of one record."""

    context: str | None = None
    require: Requirement | None = None
    overwrite: bool | None = None


@dataclass(frozen=True)
class WriteResult:
    """The outcome of one operation of a bulk: a version or an error."""

    version: str | None = None
    error: CurieError | None = None


def encode_write(write: Update | Delete) -> Json:
    members = {name: value for name, value in vars(write).items() if value is not None}
    if isinstance(write, Delete):
        return {"delete": True, **members}
    set_types = {
        name: "set"
        for name, value in (write.form or {}).items()
        if isinstance(value, (set, frozenset))
    }
    if set_types:
        members["types"] = {**set_types, **(write.types or {})}
    return members


class BulkCall(Call):
    """Repeats all operations of each key that has a transient error."""

    def __init__(
        self, target: str, operations: list[Json], idempotency_key: str | None
    ) -> None:
        super().__init__(
            "POST",
            target,
            {"operations": operations},
            is_write=True,
            idempotency_key=idempotency_key,
        )
        self._operations = operations
        self._sent_indexes = list(range(len(operations)))
        self._unknown_indexes: set[int] = set()
        self._results: dict[int, WriteResult] = {}

    def has_results(self) -> bool:
        return bool(self._results)

    def may_have_effect(self) -> bool:
        return self.may_have_applied or self.has_results()

    def record_unknown_attempt(self) -> None:
        super().record_unknown_attempt()
        self._unknown_indexes.update(self._sent_indexes)

    def check_response(self, response: Json) -> None:
        errors_by_key: dict[str, CurieError] = {}
        for index, result in zip(self._sent_indexes, response["results"], strict=True):
            if "error" not in result:
                self._results[index] = WriteResult(version=result["version"])
                continue
            error = CurieError(result["error"]["code"], result["error"]["message"])
            if error.may_have_applied:
                self._unknown_indexes.add(index)
            if error.code not in TRANSIENT_CODES:
                self._results.setdefault(index, self._create_failure(index, error))
            elif index not in self._results:
                # The key's later operations were not attempted, and name no cause.
                errors_by_key.setdefault(self._operations[index]["key"], error)
        if errors_by_key:
            self._sent_indexes = [
                index
                for index in self._sent_indexes
                if self._operations[index]["key"] in errors_by_key
            ]
            self.body = {
                "operations": [self._operations[index] for index in self._sent_indexes]
            }
            self.may_have_applied = any(
                index in self._results or index in self._unknown_indexes
                for index in self._sent_indexes
            )
            raise next(iter(errors_by_key.values()))

    def list_results(self, last_error: CurieError | None) -> list[WriteResult]:
        """Gives `last_error` to each operation that has no result."""
        return [
            self._results.get(index) or self._create_failure(index, last_error)
            for index in range(len(self._operations))
        ]

    def _create_failure(self, index: int, error: CurieError | None) -> WriteResult:
        if error is not None and index in self._unknown_indexes:
            return WriteResult(error=combine_with_unknown_attempt(error))
        return WriteResult(error=error)
