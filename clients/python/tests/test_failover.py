"""The choice of a site, with sites whose responses are scripted."""

import contextlib
import json
import multiprocessing
import threading
import time

import pytest
from conftest import wait_until
from test_retries import INCREMENT, RECORD, WRITTEN, respond_in_order

from curie import Client, CurieError, Update

OTHER_AUTHORITY = """
-----BEGIN CERTIFICATE-----
MIIBNjCB6aADAgECAhQT2SslWRAqFFDRTg90LlBp0Nk+zTAFBgMrZXAwEDEOMAwG
A1UEAwwFb3RoZXIwIBcNMjcwMTEwMDUzODAyWhgPMjEyNjEyMTcwNTM4MDJaMBAx
DjAMBgNVBAMMBW90aGVyMCowBQYDK2VwAyEAU9A+7RYZSTfETc8Osi/Dx8yhtI8W
PVxYxTNJIaLTAT2jUzBRMB0GA1UdDgQWBBQSe1JxJdgFL0siLl0nt2Bfr7KYYTAf
BgNVHSMEGDAWgBQSe1JxJdgFL0siLl0nt2Bfr7KYYTAPBgNVHRMBAf8EBTADAQH/
MAUGAytlcANBAI1LjdzrI0FTdQfZ3L02gy/jZ1VVIECgEPtK6U3Lvw1c7mGSe1hq
qAPiothdO6i3d29dRxRKqt9wtuN3R0IPlQ0=
-----END CERTIFICATE-----
"""


def create_client(first, *others, **options):
    events = []
    defaults = {
        "token": "token",
        "failover_sites": [site.url for site in others],
        "failover_delay_seconds": 0.1,
        "failback_delay_seconds": 3600,
        "on_failover": lambda event: events.append(event.type),
    }
    client = Client(first.url, **defaults | options)
    return client, client.get_table("cases"), events


def report_unready(request):
    return "no_quorum" if request.path == "/sitez" else {}


def read_record(cases):
    with contextlib.suppress(CurieError):
        return cases.get("k")


def test_node_that_fails_during_a_long_poll_moves_no_client(start_mock_site):
    def drop_first_poll(request):
        if len(first.requests) == 1:
            return time.sleep(1.1)
        return {"changes": [], "cursor": "C"}

    first = start_mock_site(drop_first_poll)
    second = start_mock_site(respond_in_order("invalid_request"))
    _, cases, events = create_client(first, second)
    assert next(cases.read_changes("B", follow=True)).cursor == "C"
    assert events == []


def test_one_slow_attempt_moves_no_client(start_mock_site):
    first = start_mock_site(
        lambda request: time.sleep(0.3) if len(first.requests) == 1 else RECORD
    )
    second = start_mock_site(respond_in_order(RECORD))
    _, cases, events = create_client(first, second)
    assert cases.get("k") and events == []


def test_versions_are_abandoned_although_each_request_times_out(start_mock_site):
    first = start_mock_site(respond_in_order(WRITTEN, "no_quorum"))
    second = start_mock_site(
        lambda request: time.sleep(3) if request.headers["Curie-After"] else RECORD
    )
    _, cases, events = create_client(first, second, request_timeout_seconds=2)
    cases.update("k", INCREMENT)
    wait_until(lambda: read_record(cases), 20)
    assert events == ["site_changed", "changes_missing"]


def test_definitions_go_to_the_current_site(start_mock_site):
    first = start_mock_site(respond_in_order(RECORD), None, report_unready)
    second = start_mock_site(respond_in_order(RECORD))
    client, cases, _ = create_client(first, second)
    wait_until(lambda: cases.get("k") and client.current_site_index == 1)
    cases.create()
    assert second.requests[-1].command == "PUT"


@pytest.mark.parametrize("code", ["unauthenticated", "unknown_table"])
def test_client_leaves_a_failover_site_that_refuses_it(start_mock_site, code):
    first = start_mock_site(respond_in_order("no_quorum"), None, report_unready)
    second = start_mock_site(respond_in_order(code))
    third = start_mock_site(respond_in_order(RECORD))
    _, cases, _ = create_client(first, second, third)
    wait_until(lambda: read_record(cases), 20)


def test_requests_await_no_further_versions_until_the_split_ends(start_mock_site):
    is_healed = threading.Event()

    def respond_in_split(request):
        is_behind = request.headers["Curie-After"] and not is_healed.is_set()
        return "site_behind" if is_behind else RECORD

    first = start_mock_site(
        lambda request: {"version": f"{len(first.requests):04}"}
        if request.command == "PATCH"
        else RECORD,
        None,
        report_unready,
    )
    second = start_mock_site(respond_in_split, None, respond_in_split)
    client, cases, events = create_client(first, second)

    def write_and_read():
        cases.update("k", INCREMENT, idempotency_key="message")
        return cases.get("k")

    wait_until(lambda: write_and_read() and "changes_missing" in events)
    second.requests.clear()
    events.clear()
    write_and_read()
    assert [each.headers["Curie-After"] for each in second.requests] == [None]
    assert events == ["changes_missing"]
    is_healed.set()
    wait_until(lambda: write_and_read() and second.requests[-1].headers["Curie-After"])


def test_context_that_a_site_lacks_discards_no_versions(start_mock_site):
    first = start_mock_site(respond_in_order(WRITTEN, "no_quorum"))
    second = start_mock_site(
        lambda request: "site_behind" if request.command == "PATCH" else RECORD
    )
    _, cases, events = create_client(first, second, request_timeout_seconds=2)
    cases.update("k", INCREMENT)
    with pytest.raises(CurieError, match="^site_behind"):
        cases.update("k", Update(set={"a": 1}, context="C"))
    cases.get("k")
    assert second.requests[-1].headers["Curie-After"] == "BBBB"
    assert events == ["site_changed"]


def test_client_returns_although_its_versions_became_invalid(start_mock_site):
    first = start_mock_site(
        respond_in_order("no_quorum", "no_quorum"),
        None,
        lambda request: "invalid_request" if request.headers["Curie-After"] else {},
    )
    second = start_mock_site(respond_in_order(WRITTEN, "not_found"))
    client, cases, events = create_client(first, second, failback_delay_seconds=2)
    cases.update("k", INCREMENT)
    wait_until(lambda: read_record(cases) or "changes_missing" in events, 20)
    wait_until(lambda: read_record(cases) or events.count("site_changed") > 1, 20)


def test_child_process_inherits_no_held_lock(start_mock_site):
    sites = [start_mock_site(respond_in_order(RECORD)) for _ in range(2)]
    client, cases, _ = create_client(*sites)
    selector = client._selector
    with selector._probe._lock, selector.versions._lock:
        child = multiprocessing.get_context("fork").Process(
            target=cases.get, args=("k",)
        )
        child.start()
        child.join(20)
        child.kill()
    assert child.exitcode == 0


def test_client_trusts_an_authority_that_replaced_its_file(cluster, tmp_path):
    description = json.loads((cluster.directory / "cluster.json").read_text())
    authority = cluster.directory / description["ca_certificate"]
    ca_file = tmp_path / "ca.pem"
    ca_file.write_text(OTHER_AUTHORITY)
    with cluster.connect(0, ca_file=ca_file) as client:
        ca_file.write_text(authority.read_text())
        assert client.fetch_status()["site"] == "site0"


def test_write_stays_in_its_site_if_a_load_balancer_answers_health_checks(
    start_mock_site,
):
    def switch_after_first_write(request):
        balancer.name = "west"
        return WRITTEN if len(balancer.requests) > 1 else None

    balancer = start_mock_site(switch_after_first_write, "east")
    balancer.unnamed_paths = ("/healthz",)
    _, cases, _ = create_client(balancer, request_timeout_seconds=3)
    with pytest.raises(CurieError, match="outcome_unknown"):
        cases.update("k", INCREMENT, idempotency_key="message-1")
    assert [each.headers["Curie-Site"] for each in balancer.requests] == ["east"]


def test_unused_key_follows_a_load_balancer(start_mock_site):
    balancer = start_mock_site(respond_in_order(RECORD, WRITTEN), "east")
    _, cases, _ = create_client(balancer)
    cases.get("k")
    balancer.name = "west"
    cases.update("k", INCREMENT, idempotency_key="message-1")
    assert [each.site_name for each in balancer.requests] == ["east", "west"]


def test_client_returns_although_a_reported_version_stays_missing(start_mock_site):
    is_down = threading.Event()

    def respond_in_first_site(request):
        if is_down.is_set():
            return "no_quorum"
        return "site_behind" if "BBBB" in request.headers.get("Curie-After", "") else {}

    first = start_mock_site(
        lambda request: respond_in_first_site(request) or RECORD,
        None,
        respond_in_first_site,
    )
    second = start_mock_site(respond_in_order(RECORD))
    client, cases, _ = create_client(first, second, failback_delay_seconds=0.1)
    selector = client._selector
    selector.versions.record_versions(1, ["BBBB"], is_write=True)
    selector.report_missing_versions(0, ["BBBB"])

    is_down.set()
    wait_until(lambda: read_record(cases) and client.current_site_index == 1, 20)
    is_down.clear()

    wait_until(lambda: read_record(cases) and client.current_site_index == 0, 20)
