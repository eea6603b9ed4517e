import datetime
import decimal
import multiprocessing

import pandas
import pytest

from curie import CurieError, Delete, Update, to_data_frame


def load_cases(cases, count):
    writes = [
        (
            f"case-{index:03}",
            Update(set={"age": index, "status": ["open", "closed"][index % 2]}),
        )
        for index in range(count)
    ]
    assert all(result.error is None for result in cases.write_bulk(writes))
    return [key for key, _ in writes]


@pytest.mark.parametrize("key", ["a/b?c#d", "..", "Müller + 100%", "\N{MICROBE}\n"])
def test_record_is_written_read_and_deleted(cases, key):
    cases.update(key, Update(set={"name": key, "a,b": 1, "a": 2}, require="absent"))
    assert cases.get(key, fields=["name"]).fields == {"name": key}
    assert cases.get_many([key], fields=["a,b"])[0].fields == {"a,b": 1}
    with pytest.raises(ValueError, match="comma"):
        cases.get(key, fields=["a,b"])
    with pytest.raises(CurieError, match="^context_required"):
        cases.delete(key)
    cases.get(key).delete()
    assert (cases.get(key), cases.get_many([key])) == (None, [None])


def test_values_keep_their_text(cluster, cases):
    dose = decimal.Decimal("0.12345678901234567890120")
    cases.update("k", Update(set={"dose": dose, "onset": datetime.date(2027, 1, 3)}))
    with cluster.connect(0, parse_float=decimal.Decimal) as client:
        fields = client.get_table(cases.name).get("k").fields
    assert (str(fields["dose"]), fields["onset"]) == (str(dose), "2027-01-03")


@pytest.mark.parametrize(
    "value", [float("nan"), decimal.Decimal("NaN"), pandas.NaT, b""]
)
def test_value_without_a_json_form_is_refused(cases, value):
    with pytest.raises((TypeError, ValueError)):
        cases.update("k", Update(set={"value": value}))
    assert cases.get("k") is None


def test_oversized_write_fails_definitely(cases):
    with pytest.raises(CurieError, match="^too_large"):
        cases.update("k", Update(set={"scan": "x" * (17 << 20)}))


def test_forms_merge_and_a_conflict_is_resolved(cases):
    cases.update("k", Update(set={"status": "open", "phone": "1"}))
    record = cases.get("k")
    record.save_form({"status": "closed", "phone": "2", "lab.tests": {"pcr"}})
    record.save_form({"status": "confirmed", "phone": "1", "symptoms": {"fever"}})
    cases.update("k", Update(add={"symptoms": ["rash"], "lab.tests": ["igm"]}))
    assert list(cases.list_conflicts("status")) == ["k"]

    record = cases.get("k")
    assert "closed" not in repr((record, record.conflicts))
    record.resolve_conflict(
        "status",
        next(each for each in record.conflicts["status"] if each.value == "closed"),
    )
    assert cases.get("k").fields == {
        "status": "closed",
        "phone": "2",
        "symptoms": ["fever", "rash"],
        "lab": {"tests": ["igm", "pcr"]},
    }
    assert list(cases.list_conflicts()) == []


def test_bulk_reports_each_operation(cases):
    cases.erase("erased")
    writes = [
        ("a", Update(increment={"count": 1})),
        ("erased", Update(set={"a": 1})),
        ("b", Delete(require="exists")),
    ]
    for _ in range(2):
        results = cases.write_bulk(writes, idempotency_key="batch-1")
        assert [result.error and result.error.code for result in results] == [
            None,
            "erased",
            "precondition_failed",
        ]
    assert cases.get("a").fields == {"count": 1}


def test_atomic_writes_apply_all_or_none(cases):
    writes = [(key, Update(increment={"count": 1})) for key in "abcde"]
    with pytest.raises(CurieError, match=r"operations\[5\]") as failure:
        cases.write_atomically([*writes, ("f", Delete(require="exists"))])
    assert failure.value.code == "precondition_failed"
    assert cases.get_many(list("abcde")) == [None] * 5
    for _ in range(2):
        cases.write_atomically(writes, idempotency_key="batch-1")
    records = cases.get_many(list("abcde"))
    assert [record.fields for record in records] == [{"count": 1}] * 5


def test_iterators_read_all_pages(cases):
    keys = load_cases(cases, 50)
    index = cases.create_index("by_status", ["status", "age"])
    index.wait_until_ready()
    assert (
        list(index.query_keys({"status": "open"}, order="asc", page_size=7))
        == keys[::2]
    )
    records = index.query_records(
        {"status": "closed"}, filter={"age": {"gte": 45}}, page_size=2
    )
    assert sorted(record.fields["age"] for record in records) == [45, 47, 49]
    segments = [
        cases.scan(segment=index, segment_count=3, page_size=7) for index in range(3)
    ]
    assert sorted(record.key for segment in segments for record in segment) == keys

    pages = list(cases.read_changes(page_size=7))
    assert {change.key for page in pages for change in page.changes} == set(keys)
    cases.delete(keys[0], overwrite=True)
    (change,) = next(cases.read_changes(pages[-1].cursor, follow=True)).changes
    assert (change.key, change.record) == (keys[0], None)


def test_records_load_into_pandas_without_rounding(cases):
    cases.update("a", Update(set={"id": 2**62 + 1, "address": {"postcode": "02134"}}))
    cases.update("b", Update(add={"symptoms": ["fever"]}))
    frame = to_data_frame(cases.scan())
    assert frame.loc["a", "id"] == 2**62 + 1
    assert frame.loc["a", "address.postcode"] == "02134"
    assert frame.loc["b", "symptoms"] == ["fever"]
    assert frame.loc["b", "id"] is pandas.NA
    assert not frame[".has_conflict"].any()
    assert to_data_frame([]).empty


def test_counts_load_into_pandas(cases):
    load_cases(cases, 10)
    index = cases.create_index("by_status", ["status", "age"])
    index.wait_until_ready()
    frame = index.count({}, group_by="status", aggregate="age").to_data_frame()
    assert frame[["value", "count", "aggregate_sum"]].values.tolist() == [
        ["closed", 5, 25],
        ["open", 5, 20],
    ]


def test_forked_processes_share_no_connection(cases):
    def increment_own_counter(key):
        for count in range(1, 30):
            cases.update(key, Update(increment={key: 1}))
            assert cases.get(key).fields == {key: count}

    processes = [
        multiprocessing.get_context("fork").Process(
            target=increment_own_counter, args=(key,)
        )
        for key in "ab"
    ]
    for process in processes:
        process.start()
    increment_own_counter("c")
    for process in processes:
        process.join()
    assert [process.exitcode for process in processes] == [0, 0]


def test_untrusted_certificate_is_refused(cluster):
    with cluster.connect(0, ca_file=None, request_timeout_seconds=2) as client:
        with pytest.raises(CurieError, match="CERTIFICATE_VERIFY_FAILED"):
            client.list_tables()


def test_older_event_does_not_replace_a_result(cases):
    time = datetime.datetime(2020, 1, 7, tzinfo=datetime.timezone.utc)
    cases.update("k", Update(set={"result": "positive"}, event_time=time))
    earlier = time - datetime.timedelta(days=1)
    update = Update(set={"result": "negative"}, event_time=earlier, overwrite=True)
    with pytest.raises(CurieError, match="later event_time"):
        cases.update("k", update)


def test_snapshot_keeps_the_earlier_records(cluster, cases):
    keys = load_cases(cases, 5)
    with cluster.connect(0) as client:
        with client.open_snapshot() as snapshot:
            frozen = snapshot.get_table(cases.name)
            frozen.get(keys[0]).delete()
            assert cases.get(keys[0]) is None
            assert sorted(record.key for record in frozen.scan()) == keys
        client.open_snapshot().close()
        with pytest.raises(CurieError, match="^snapshot_expired"):
            frozen.get(keys[1])
