#!/usr/bin/env python3
"""A case registry over the HTTP API. See examples/README.md."""

import base64
import json
import os
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from typing import Any

Json = dict[str, Any]

REQUEST_TIMEOUT_SECONDS = 10
RETRY_DELAY_SECONDS = 1
ATTEMPT_COUNT_PER_SITE = 4


class CurieError(Exception):
    """An error response, or the lack of any response."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code

    def is_outcome_unknown(self) -> bool:
        return self.code in ("outcome_unknown", "internal")

    def is_unavailable(self) -> bool:
        return self.code in ("unreachable", "overloaded", "no_quorum", "site_behind")


class Table:
    """One user's session with a table, which moves to the next site after an outage."""

    def __init__(self, site_urls: list[str], token: str, name: str) -> None:
        self.site_index = 0
        self._site_urls = site_urls
        self._token = token
        self._name = name
        self._newest_versions: dict[int, str] = {}
        self._written_versions: dict[int, str] = {}

    def get_record(self, key: str) -> Json:
        return self.send_request("GET", f"/records/{urllib.parse.quote(key, safe='')}")

    def update_record(self, key: str, update: Json) -> None:
        path = f"/records/{urllib.parse.quote(key, safe='')}"
        self.send_request("PATCH", path, update)

    def send_request(self, method: str, path: str, body: Json | None = None) -> Json:
        headers = {"Authorization": f"Bearer {self._token}"}
        if method == "PATCH":
            headers["Idempotency-Key"] = str(uuid.uuid4())
        versions = {*self._newest_versions.values(), *self._written_versions.values()}
        if versions:
            # Another site answers only once it has everything that this session saw.
            headers["Curie-After"] = ", ".join(versions)
        may_have_applied = False
        while True:
            for _ in range(ATTEMPT_COUNT_PER_SITE):
                try:
                    response = self._send_once(method, path, body, headers)
                    if "version" in response:
                        self._record_version(response["version"], method == "PATCH")
                    return response
                except CurieError as error:
                    if not (error.is_unavailable() or error.is_outcome_unknown()):
                        raise
                    may_have_applied |= method == "PATCH" and error.is_outcome_unknown()
                    if error.code == "site_behind" and "Curie-After" in headers:
                        del headers["Curie-After"]
                        print("this site lacks recent changes", file=sys.stderr)
                        self._newest_versions.clear()
                        self._written_versions.clear()
                    last_error = error
                    time.sleep(RETRY_DELAY_SECONDS)
            # Only the site that received an idempotency key can recognize it.
            if may_have_applied:
                raise CurieError("outcome_unknown", "check the record before retrying")
            if self.site_index + 1 == len(self._site_urls):
                raise last_error
            self.site_index += 1

    def _record_version(self, version: str, is_write: bool) -> None:
        """A read can return an old version. A site's versions sort by their bytes."""
        self._newest_versions[self.site_index] = max(
            version,
            self._newest_versions.get(self.site_index, version),
            key=lambda text: base64.urlsafe_b64decode(text + "=="),
        )
        if is_write:
            self._written_versions[self.site_index] = version

    def _send_once(
        self, method: str, path: str, body: Json | None, headers: dict[str, str]
    ) -> Json:
        url = f"{self._site_urls[self.site_index]}/v1/tables/{self._name}{path}"
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(url, data, headers, method=method)
        try:
            with urllib.request.urlopen(
                request, timeout=REQUEST_TIMEOUT_SECONDS
            ) as response:
                result: Json = json.load(response)
                return result
        except urllib.error.HTTPError as error:
            raise CurieError(**json.load(error)["error"]) from None
        except OSError as error:
            cause = error.reason if isinstance(error, urllib.error.URLError) else error
            is_refused = isinstance(cause, ConnectionRefusedError)
            code = "unreachable" if is_refused else "outcome_unknown"
            raise CurieError(code, str(cause)) from error


def create_table(cases: Table) -> None:
    cases.send_request("PUT", "", {})
    cases.send_request("PUT", "/indexes/by_area", {"fields": ["postcode", "status"]})
    while cases.send_request("GET", "/indexes/by_area")["state"] != "ready":
        time.sleep(0.1)


def register_case(cases: Table, key: str, symptom: str, contact_count: int) -> None:
    cases.update_record(
        key,
        {
            "set": {"postcode": "02134", "status": "open"},
            "add": {"symptoms": [symptom]},
            "increment": {"contact_count": contact_count},
            "require": "absent",
        },
    )
    print(f"registered {key}")


def edit_case(cases: Table, key: str) -> None:
    """Two users edit the same read. Its context keeps either from erasing the other."""
    context = cases.get_record(key)["context"]
    cases.update_record(key, {"set": {"status": "confirmed"}, "context": context})
    print(f"edited: status is {cases.get_record(key)['fields']['status']}")
    cases.update_record(key, {"set": {"status": "closed"}, "context": context})


def resolve_conflict(cases: Table, key: str) -> None:
    record = cases.get_record(key)
    values = sorted(candidate["value"] for candidate in record["conflicts"]["status"])
    print(f"conflict: {', '.join(values)}")
    ids = [
        candidate["id"]
        for candidate in record["conflicts"]["status"]
        if candidate["value"] != "confirmed"
    ]
    cases.update_record(key, {"discard": {"status": ids}, "context": record["context"]})
    print(f"resolved: {len(cases.get_record(key)['conflicts'])} conflicts")


def merge_duplicate(cases: Table, key: str, duplicate_key: str) -> None:
    """No transaction spans two records, so each step is safe to repeat in one site."""
    context = cases.get_record(duplicate_key)["context"]
    cases.update_record(
        duplicate_key,
        {"set": {"status": "duplicate", "merged_into": key}, "context": context},
    )
    duplicate = cases.get_record(duplicate_key)["fields"]
    record = cases.get_record(key)
    if duplicate_key not in record["fields"].get("merged_from", []):
        cases.update_record(
            key,
            {
                "add": {
                    "symptoms": duplicate["symptoms"],
                    "merged_from": [duplicate_key],
                },
                "increment": {"contact_count": duplicate["contact_count"]},
                "context": record["context"],
                "require": "unchanged",
            },
        )
    fields = cases.get_record(key)["fields"]
    symptoms = ", ".join(fields["symptoms"])
    print(f"merged: {fields['contact_count']} contacts; {symptoms}")


def print_counts(cases: Table) -> None:
    query = {"where": {"postcode": "02134"}, "group_by": "status"}
    counts = cases.send_request("POST", "/indexes/by_area/count", query)
    groups = (f"{group['value']}={group['count']}" for group in counts["groups"])
    print(f"dashboard: {', '.join(groups)}")
    print(f"other sites are included as of {counts['as_of']}", file=sys.stderr)


def drive_dashboard(cases: Table) -> None:
    """Counts again whenever the change feed reports a change."""
    cursor = cases.send_request("GET", "/changes")["cursor"]
    print_counts(cases)
    register_case(cases, "case-3", "rash", 1)
    while True:
        page = cases.send_request("GET", f"/changes?wait_s=5&cursor={cursor}")
        cursor = page["cursor"]
        if any(change["key"] == "case-3" for change in page["changes"]):
            print_counts(cases)
            return


def fail_over(cases: Table, key: str) -> None:
    print("Stop the first site, then press Enter.", flush=True)
    sys.stdin.readline()
    cases.update_record(key, {"increment": {"contact_count": 1}})
    contact_count = cases.get_record(key)["fields"]["contact_count"]
    print(f"site {cases.site_index}: {contact_count} contacts")


def main() -> None:
    site_urls = [os.environ["CURIE_URL"], os.environ["CURIE_FAILOVER_URL"]]
    cases = Table(site_urls, os.environ["CURIE_TOKEN"], f"cases_{uuid.uuid4().hex[:8]}")
    create_table(cases)
    register_case(cases, "case-1", "fever", 2)
    register_case(cases, "case-2", "cough", 3)
    edit_case(cases, "case-1")
    resolve_conflict(cases, "case-1")
    merge_duplicate(cases, "case-1", "case-2")
    drive_dashboard(cases)
    fail_over(cases, "case-1")


if __name__ == "__main__":
    main()
