"""Sequences of responses that a real cluster does not produce on demand."""

import time

import pytest

from curie import Client, CurieError, Update
from curie.versions import VersionHistory

INCREMENT = Update(increment={"count": 1})
WRITTEN = {"version": "BBBB"}
RECORD = {
    "key": "k",
    "fields": {},
    "conflicts": {},
    "deleted_concurrently": False,
    "context": "",
    "version": "AAAA",
}


def respond_in_order(*responses):
    """The last response repeats."""
    remaining = list(responses)
    return lambda request: remaining.pop(0) if len(remaining) > 1 else remaining[0]


def connect(first, *others, **options):
    return Client(
        first.url,
        token="token",
        failover_sites=[site.url for site in others],
        request_timeout_seconds=3,
        failover_delay_seconds=0.1,
        **options,
    ).get_table("cases")


def create_error(code):
    return {"error": {"code": code, "message": ""}}


def test_retries_share_one_idempotency_key(start_mock_site):
    site = start_mock_site(respond_in_order(None, "no_quorum", WRITTEN))
    assert connect(site).update("k", INCREMENT) == "BBBB"
    keys = [request.headers["Idempotency-Key"] for request in site.requests]
    assert keys[0] and keys == [keys[0]] * 3


@pytest.mark.parametrize("later_code", ["no_quorum", "unauthenticated", "disk_full"])
def test_write_of_unknown_outcome_stays_in_its_site(start_mock_site, later_code):
    first = start_mock_site(respond_in_order(None, later_code))
    second = start_mock_site(respond_in_order(WRITTEN))
    with pytest.raises(CurieError, match="^outcome_unknown"):
        connect(first, second).update("k", INCREMENT)
    assert second.requests == []


def test_write_with_own_key_stays_in_first_site(start_mock_site):
    first = start_mock_site(respond_in_order("no_quorum"))
    second = start_mock_site(respond_in_order(WRITTEN))
    with pytest.raises(CurieError, match="^no_quorum"):
        connect(first, second).update("k", INCREMENT, idempotency_key="message-1")
    assert second.requests == []


def test_new_site_waits_for_a_write_that_preceded_an_older_read(start_mock_site):
    first = start_mock_site(respond_in_order(WRITTEN, RECORD, "no_quorum"))
    second = start_mock_site(respond_in_order("site_behind", RECORD))
    events = []
    cases = connect(first, second, on_failover=events.append)
    cases.update("k", INCREMENT)
    for _ in range(3):
        cases.get("k")
    assert [request.headers["Curie-After"] for request in second.requests] == [
        "BBBB",
        None,
        None,
    ]
    assert [event.type for event in events] == ["site_changed", "changes_missing"]


def test_bulk_moves_only_keys_without_an_applied_operation(start_mock_site):
    first = start_mock_site(
        respond_in_order({"results": [WRITTEN, create_error("no_quorum")]}, "no_quorum")
    )
    second = start_mock_site(respond_in_order({"results": [{"version": "CCCC"}]}))
    results = connect(first, second).write_bulk([("a", INCREMENT), ("b", INCREMENT)])
    assert [result.version for result in results] == ["BBBB", "CCCC"]
    assert [each["key"] for each in second.requests[0].body["operations"]] == ["b"]


def test_partly_applied_bulk_ends_with_its_results(start_mock_site):
    partial = {"results": [WRITTEN, create_error("outcome_unknown")]}
    first = start_mock_site(respond_in_order(partial, "no_quorum"))
    second = start_mock_site(respond_in_order({"results": [WRITTEN] * 2}))
    results = connect(first, second).write_bulk([("a", INCREMENT)] * 2)
    assert (results[0].version, results[1].error.code) == ("BBBB", "outcome_unknown")
    assert len(first.requests[-1].body["operations"]) == 2
    assert second.requests == []


def test_query_starts_over_and_skips_yielded_keys(start_mock_site):
    site = start_mock_site(
        respond_in_order(
            {"keys": ["a"], "cursor": "C"},
            "cursor_expired",
            {"keys": ["a", "b"], "cursor": None},
        )
    )
    assert list(connect(site).get_index("index").query_keys({})) == ["a", "b"]
    assert [request.body["cursor"] for request in site.requests] == [None, "C", None]


def test_retry_is_not_applied_in_another_site_behind_a_load_balancer(start_mock_site):
    def switch_site(request):
        load_balancer.name = "west"
        return None if request.site_name == "east" else WRITTEN

    load_balancer = start_mock_site(switch_site, "east")
    cases = connect(load_balancer)
    for _ in range(2):
        with pytest.raises(CurieError, match="leads to site west"):
            cases.update("k", INCREMENT, idempotency_key="message-1")
    assert cases.update("k", INCREMENT) == "BBBB"
    assert [each.site_name for each in load_balancer.requests] == ["east", "west"]


def test_write_is_of_unknown_outcome_after_a_load_balancer_switch(start_mock_site):
    def switch_site(request):
        load_balancer.name = "west"
        return None if request.site_name == "east" else WRITTEN

    load_balancer = start_mock_site(switch_site, "east")
    with pytest.raises(CurieError, match="^outcome_unknown"):
        connect(load_balancer).update("k", INCREMENT)
    assert len(load_balancer.requests) == 1


def test_url_of_another_site_gets_no_request(start_mock_site):
    first = start_mock_site(respond_in_order(None, WRITTEN))
    second = start_mock_site(respond_in_order(WRITTEN))
    cases = Client([first.url, second.url], token="token").get_table("cases")
    for _ in range(20):
        cases.update("k", INCREMENT)
    assert (len(first.requests), second.requests) == (21, [])


@pytest.mark.parametrize("clock_name", ["monotonic", "time"])
def test_write_is_not_resent_after_a_pause(start_mock_site, monkeypatch, clock_name):
    """Only the wall clock advances while a machine is suspended."""
    site = start_mock_site(respond_in_order(None, WRITTEN))
    read_clock = getattr(time, clock_name)

    def pause_process(seconds):
        monkeypatch.setattr(time, clock_name, lambda: read_clock() + 700)

    monkeypatch.setattr(time, "sleep", pause_process)
    with pytest.raises(CurieError, match="^outcome_unknown"):
        connect(site).update("k", INCREMENT)
    assert len(site.requests) == 1


def connect_with_failing_token(site):
    def get_token():
        if site.requests:
            raise ConnectionError
        return "token"

    return Client(site.url, token=get_token).get_table("cases")


def test_exception_of_token_function_hides_no_applied_write(start_mock_site):
    cases = connect_with_failing_token(start_mock_site(respond_in_order(None)))
    with pytest.raises(CurieError, match="^outcome_unknown") as raised:
        cases.update("k", INCREMENT)
    assert isinstance(raised.value.__cause__, ConnectionError)
    with pytest.raises(ConnectionError):
        cases.update("k", INCREMENT)


def test_exception_of_token_function_hides_no_result_of_a_bulk(start_mock_site):
    partial = {"results": [WRITTEN, create_error("no_quorum")]}
    cases = connect_with_failing_token(start_mock_site(respond_in_order(partial)))
    results = cases.write_bulk([("a", INCREMENT), ("b", INCREMENT)])
    assert [result.version for result in results] == ["BBBB", None]


@pytest.mark.parametrize(
    "responses",
    [
        [None, "no_quorum"],
        [{"results": [], "cursor": "C"}, "no_quorum"],
        [{"results": [], "cursor": "C"}, "precondition_failed"],
    ],
)
def test_revert_that_may_have_applied_stays_in_its_site(start_mock_site, responses):
    first = start_mock_site(respond_in_order(*responses))
    second = start_mock_site(respond_in_order({"results": [], "cursor": None}))
    with pytest.raises(CurieError, match="^outcome_unknown"):
        connect(first, second).revert_job("job")
    assert second.requests == []


def test_invalid_token_is_not_shown(start_mock_site):
    site = start_mock_site(respond_in_order(RECORD))
    with pytest.raises(ValueError, match="^token must consist of printable ASCII"):
        Client(site.url, token="secret\nsecret").list_tables()


def test_failed_revert_has_the_results_of_its_earlier_pages(start_mock_site):
    result = {"key": "k", "changes": [], "deleted": True, "kept": []}
    site = start_mock_site(
        respond_in_order({"results": [result], "cursor": "c"}, "not_found")
    )
    with pytest.raises(CurieError, match="^outcome_unknown.*not_found") as failure:
        connect(site).revert_job("job")
    assert [each.key for each in failure.value.results] == ["k"]


def test_feed_from_now_starts_at_its_call(start_mock_site):
    site = start_mock_site(lambda request: {"changes": [], "cursor": position})
    position = "before"
    pages = connect(site).read_changes("now", follow=True)
    position = "after"
    assert next(pages).cursor == "before"


def test_bulk_reports_the_cause_of_a_keys_first_failure(start_mock_site):
    results = [
        {"error": {"code": "site_behind", "message": message}}
        for message in ("cause", "not attempted")
    ]
    site = start_mock_site(respond_in_order({"results": results}))
    with pytest.raises(CurieError, match="cause"):
        connect(site).write_bulk([("k", INCREMENT)] * 2)


def test_move_keeps_the_missing_versions_of_a_third_site():
    versions = VersionHistory(3)
    versions.record_versions(1, ["BBBB"], is_write=True)
    versions.record_versions(2, ["CCCC"], is_write=True)
    versions.missing_versions_by_site[0] = ["BBBB", "CCCC"]
    versions.forget_missing_versions(1)
    assert versions.missing_versions_by_site == {0: ["CCCC"]}


def test_client_of_one_site_connects_over_a_slow_link(start_mock_site):
    site = start_mock_site(
        respond_in_order(RECORD), None, lambda request: time.sleep(1.2) or {}
    )
    assert Client(site.url, token="token").get_table("cases").get("k").key == "k"
