"""The operations on one table."""

import copy
import urllib.parse
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from typing import Any

from .dispatcher import RECORD_TIMEOUT_SECONDS, Call, Dispatcher
from .encoding import Json, escape_segment, format_query, list_names
from .errors import CurieError
from .feed import Change, ChangePage
from .history import (
    History,
    HistoryEntry,
    PartialRevertError,
    RevertResult,
    decode_entry,
    decode_revert_result,
)
from .index import Index
from .record import Record
from .writes import BulkCall, Delete, Requirement, Update, WriteResult, encode_write

FOLLOW_WAIT_SECONDS = 5
HISTORY_PAGE_SIZE = 1000


class Table:
    """A handle of a table. Each write returns its version. Thread-safe."""

    def __init__(self, dispatcher: Dispatcher, name: str) -> None:
        self.name = name
        self._dispatcher = dispatcher
        self._path = f"/v1/tables/{escape_segment(name)}"
        self._attribution: dict[str, str] = {}

    def with_attribution(
        self, *, user: str | None = None, job: str | None = None
    ) -> "Table":
        """Returns a handle whose writes name an end user and a job in the history."""
        table = copy.copy(self)
        table._attribution = dict(self._attribution)
        for header, value in (("Curie-User", user), ("Curie-Job", job)):
            if value is not None:
                table._attribution[header] = urllib.parse.quote(value, safe="")
        return table

    def create(self, **definition: Any) -> None:
        """Declares the table for all sites, with the HTTP API's members."""
        self._dispatcher.change_definition("PUT", self._path, definition)

    def drop(self) -> None:
        self._dispatcher.change_definition("DELETE", self._path)

    def get_index(self, name: str) -> Index:
        """Returns a handle, without checking that the index exists."""
        return Index(self._dispatcher, self, self._get_index_path(name))

    def create_index(self, name: str, fields: Sequence[str]) -> Index:
        """Defines or replaces an index, which is then built in the background."""
        self._dispatcher.change_definition(
            "PUT", self._get_index_path(name), {"fields": list_names(fields)}
        )
        return self.get_index(name)

    def get(
        self, key: str, *, fields: Sequence[str] = (), omit_context: bool = False
    ) -> Record | None:
        """Returns None if the record is absent."""
        target = self._get_record_path(key) + format_query(
            fields, omit_context=omit_context
        )
        try:
            return Record(
                self,
                self._dispatcher.execute(
                    Call("GET", target, None, RECORD_TIMEOUT_SECONDS)
                ),
            )
        except CurieError as error:
            if error.code == "not_found":
                return None
            raise

    def get_many(
        self,
        keys: Sequence[str],
        *,
        fields: Sequence[str] = (),
        omit_context: bool = False,
    ) -> list[Record | None]:
        """Returns records that are causally consistent with each other."""
        body = {
            "keys": list_names(keys),
            "fields": list_names(fields),
            "omit_context": omit_context,
        }
        response = self._dispatcher.execute(
            Call("POST", self._path + "/multi-get", body)
        )
        return [self._decode_record(content) for content in response["records"]]

    def update(
        self, key: str, update: Update, *, idempotency_key: str | None = None
    ) -> str:
        """Updates or creates the record."""
        return self._write_record(
            "PATCH", self._get_record_path(key), encode_write(update), idempotency_key
        )

    def delete(
        self,
        key: str,
        *,
        context: str | None = None,
        require: Requirement | None = None,
        overwrite: bool | None = None,
        idempotency_key: str | None = None,
    ) -> str:
        # Unlike a URL, a bulk has room for any context.
        delete = Delete(context=context, require=require, overwrite=overwrite)
        (result,) = self.write_bulk([(key, delete)], idempotency_key=idempotency_key)
        if result.error is not None:
            raise result.error
        return str(result.version)

    def erase(self, key: str) -> str:
        """Erases the record for good: later writes of its key fail in every site."""
        return self._write_record(
            "POST", self._get_record_path(key) + "/erase", None, None
        )

    def write_bulk(
        self,
        writes: Iterable[tuple[str, Update | Delete]],
        *,
        idempotency_key: str | None = None,
    ) -> list[WriteResult]:
        """Applies each write on its own. It raises an error that all of them share."""
        operations = [{"key": key, **encode_write(write)} for key, write in writes]
        call = BulkCall(self._path + "/bulk", operations, idempotency_key)
        call.headers = self._attribution
        try:
            self._dispatcher.execute(call)
        except CurieError as error:
            if not call.has_results():
                raise
            return call.list_results(error)
        return call.list_results(None)

    def write_atomically(
        self,
        writes: Iterable[tuple[str, Update | Delete]],
        *,
        idempotency_key: str | None = None,
    ) -> str:
        """Applies 1 to 100 writes of distinct keys, all or none; returns a version."""
        operations = [{"key": key, **encode_write(write)} for key, write in writes]
        if not operations:
            raise ValueError("writes is empty")
        call = Call(
            "POST",
            self._path + "/bulk",
            {"operations": operations, "atomic": True},
            RECORD_TIMEOUT_SECONDS,
            is_write=True,
            idempotency_key=idempotency_key,
            headers=self._attribution,
        )
        return str(self._dispatcher.execute(call)["results"][0]["version"])

    def scan(
        self,
        *,
        fields: Sequence[str] = (),
        omit_context: bool = False,
        segment: int = 0,
        segment_count: int = 1,
        page_size: int = 1000,
    ) -> Iterator[Record]:
        """Yields every record of the segment, in no order. A scan is not a snapshot."""
        for page in self._read_pages(
            "/records",
            fields,
            limit=page_size,
            omit_context=omit_context,
            segment=segment,
            segment_count=segment_count,
        ):
            yield from (Record(self, content) for content in page["records"])

    def list_conflicts(self, field: str | None = None) -> Iterator[str]:
        """Yields the keys of records with a conflict, or with one in `field`."""
        for page in self._read_pages("/conflicts", (), limit=1000, field=field):
            yield from page["keys"]

    def read_changes(
        self,
        cursor: str | None = None,
        *,
        follow: bool = False,
        fields: Sequence[str] = (),
        omit_context: bool = False,
        segment: int = 0,
        segment_count: int = 1,
        any_site: bool = False,
        page_size: int = 1000,
    ) -> Iterator[ChangePage]:
        """Yields the change feed up to an empty page, or with `follow` without end.

        Without a `cursor` it starts with every record, and with "now" without any.
        """

        def fetch_page(position: str | None, wait_seconds: int) -> ChangePage:
            query = format_query(
                fields,
                cursor=position,
                limit=page_size,
                wait_s=wait_seconds,
                omit_context=omit_context,
                segment=segment,
                segment_count=segment_count,
                any_site=any_site,
            )
            page = self._dispatcher.execute(
                Call("GET", f"{self._path}/changes{query}", wait_seconds=wait_seconds)
            )
            changes = [
                Change(each["key"], self._decode_record(each["record"]))
                for each in page["changes"]
            ]
            return ChangePage(changes, page["cursor"])

        def read_pages(position: str | None) -> Iterator[ChangePage]:
            while True:
                page = fetch_page(position, FOLLOW_WAIT_SECONDS if follow else 0)
                position, is_last = page.cursor, not (follow or page.changes)
                yield page
                if is_last:
                    return

        if cursor != "now":
            return read_pages(cursor)
        # A generator would fix that position only at its first use.
        first_page = fetch_page(cursor, 0)
        has_more = follow or first_page.changes
        return chain([first_page], read_pages(first_page.cursor) if has_more else [])

    def read_history(self, key: str, *, limit: int | None = None) -> History:
        """Returns the newest `limit` writes to the record, or all of them."""
        entries: list[HistoryEntry] = []
        pending_sites: set[str] = set()
        cursor = None
        while True:
            page_size = HISTORY_PAGE_SIZE if limit is None else limit - len(entries)
            body = {
                "key": key,
                "limit": min(page_size, HISTORY_PAGE_SIZE),
                "cursor": cursor,
            }
            page = self._dispatcher.execute(Call("POST", self._path + "/history", body))
            entries.extend(decode_entry(entry) for entry in page["entries"])
            pending_sites.update(page["pending_sites"])
            if (cursor := page["cursor"]) is None or len(entries) == limit:
                return History(entries, sorted(pending_sites))

    def revert_job(self, job: str, *, dry_run: bool = False) -> list[RevertResult]:
        """Undoes the job's writes. Repeat it if a result has an `error`."""
        target = f"{self._path}/jobs/{escape_segment(job)}/revert"
        headers = dict(self._attribution)
        headers.pop("Curie-Job", None)
        results: list[RevertResult] = []
        cursor = None
        site_index, site_name = None, ""
        while True:
            body = {"dry_run": dry_run, "limit": HISTORY_PAGE_SIZE, "cursor": cursor}
            call = Call("POST", target, body, is_write=not dry_run, headers=headers)
            if cursor is not None and not dry_run:
                # The earlier pages have applied, and another site may lack them.
                call.site_index, call.site_name = site_index, site_name
                call.may_have_applied = True
            try:
                page = self._dispatcher.execute(call)
            except CurieError as error:
                if cursor is None or dry_run:
                    raise
                failure = PartialRevertError(
                    "outcome_unknown", f"a part of the job is reverted; {error}"
                )
                failure.results = results
                raise failure from None
            site_index, site_name = call.site_index, call.site_name
            results.extend(decode_revert_result(each) for each in page["results"])
            if (cursor := page["cursor"]) is None:
                return results

    def _read_pages(
        self, suffix: str, fields: Sequence[str], **parameters: object
    ) -> Iterator[Json]:
        cursor = None
        while True:
            target = (
                self._path + suffix + format_query(fields, cursor=cursor, **parameters)
            )
            page = self._dispatcher.execute(Call("GET", target))
            yield page
            if (cursor := page["cursor"]) is None:
                return

    def _write_record(
        self, method: str, target: str, body: Json | None, idempotency_key: str | None
    ) -> str:
        call = Call(
            method,
            target,
            body,
            RECORD_TIMEOUT_SECONDS,
            is_write=True,
            idempotency_key=idempotency_key,
            headers=self._attribution,
        )
        return str(self._dispatcher.execute(call)["version"])

    def _decode_record(self, content: Json | None) -> Record | None:
        return None if content is None else Record(self, content)

    def _get_record_path(self, key: str) -> str:
        if not key:
            raise CurieError("invalid_request", "key is empty")
        return f"{self._path}/records/{escape_segment(key)}"

    def _get_index_path(self, name: str) -> str:
        return f"{self._path}/indexes/{escape_segment(name)}"
