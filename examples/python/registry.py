#!/usr/bin/env python3
"""A case registry with the Python client. See examples/README.md."""

import os
import sys
import uuid

from curie import Client, Index, Record, Table, Update


def get_case(cases: Table, key: str) -> Record:
    record = cases.get(key)
    if record is None:
        raise LookupError("the case does not exist")
    return record


def register_case(cases: Table, key: str, symptom: str, contact_count: int) -> None:
    update = Update(
        set={"postcode": "02134", "status": "open"},
        add={"symptoms": [symptom]},
        increment={"contact_count": contact_count},
        require="absent",
    )
    cases.update(key, update)
    print(f"registered {key}")


def edit_case(cases: Table, key: str) -> None:
    """Two users edit the same read. Its context keeps either from erasing the other."""
    record = get_case(cases, key)
    record.save_form({"status": "confirmed"})
    print(f"edited: status is {get_case(cases, key).fields['status']}")
    record.save_form({"status": "closed"})


def resolve_conflict(cases: Table, key: str) -> None:
    record = get_case(cases, key)
    candidates = {each.value: each for each in record.conflicts["status"]}
    print(f"conflict: {', '.join(sorted(candidates))}")
    record.resolve_conflict("status", candidates["confirmed"])
    print(f"resolved: {len(get_case(cases, key).conflicts)} conflicts")


def merge_duplicate(cases: Table, key: str, duplicate_key: str) -> None:
    """Both records get both fields, so opposite merges in two sites have one winner."""
    record, duplicate = get_case(cases, key), get_case(cases, duplicate_key)
    if "duplicate" not in (record.fields["status"], duplicate.fields["status"]):
        absorb = Update(
            set={"status": record.fields["status"], "merged_into": key},
            add={"symptoms": duplicate.fields["symptoms"]},
            increment={"contact_count": duplicate.fields["contact_count"]},
            context=record.context,
            require="unchanged",
        )
        retire = Update(
            set={"status": "duplicate", "merged_into": key},
            context=duplicate.context,
            require="unchanged",
        )
        cases.write_atomically([(key, absorb), (duplicate_key, retire)])
    fields = get_case(cases, key).fields
    symptoms = ", ".join(fields["symptoms"])
    print(f"merged: {fields['contact_count']} contacts; {symptoms}")


def print_counts(index: Index) -> None:
    counts = index.count({"postcode": "02134"}, group_by="status")
    groups = (f"{group.value}={group.count}" for group in counts.groups)
    print(f"dashboard: {', '.join(groups)}")
    print(f"other sites are included as of {counts.as_of}", file=sys.stderr)


def drive_dashboard(cases: Table, index: Index) -> None:
    """Counts again whenever the change feed reports a change."""
    cursor = next(cases.read_changes("now")).cursor
    print_counts(index)
    register_case(cases, "case-3", "rash", 1)
    for page in cases.read_changes(cursor, follow=True):
        if any(change.key == "case-3" for change in page.changes):
            print_counts(index)
            return


def fail_over(client: Client, cases: Table, key: str) -> None:
    print("Stop the first site, then press Enter.", flush=True)
    sys.stdin.readline()
    cases.update(key, Update(increment={"contact_count": 1}))
    contact_count = get_case(cases, key).fields["contact_count"]
    print(f"site {client.current_site_index}: {contact_count} contacts")


def main() -> None:
    with Client(
        os.environ["CURIE_URL"],
        token=os.environ["CURIE_TOKEN"],
        failover_sites=[os.environ["CURIE_FAILOVER_URL"]],
    ) as client:
        cases = client.get_table(f"cases_{uuid.uuid4().hex[:8]}")
        cases.create()
        index = cases.create_index("by_area", ["postcode", "status"])
        index.wait_until_ready()
        register_case(cases, "case-1", "fever", 2)
        register_case(cases, "case-2", "cough", 3)
        edit_case(cases, "case-1")
        resolve_conflict(cases, "case-1")
        merge_duplicate(cases, "case-1", "case-2")
        drive_dashboard(cases, index)
        fail_over(client, cases, "case-1")


if __name__ == "__main__":
    main()
