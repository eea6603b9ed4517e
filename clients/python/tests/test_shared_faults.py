"""One set of fault scenarios for Java, Python and the command line, on real nodes.

Each client must apply a write at most once, and report its outcome truly.
"""

import json
import os
import pathlib
import subprocess
import urllib.error
import urllib.parse
import urllib.request
import uuid

import pytest
from conftest import CURIE_COMMAND, Cluster, wait_until
from fault_proxy import Fault, FaultProxy

import curie

ROOT = CURIE_COMMAND.parents[1]
INCREMENT = curie.Update(increment={"n": 1})
REVERT_PAGE_SIZE = 1000
LONG_TIMEOUT_SECONDS = 60
SHORT_TIMEOUT_SECONDS = 1
FINAL_CODES = ("forbidden", "unauthenticated", "unknown_table", "internal")

# The faults of the successive attempts of a write, and the outcome that they require.
SCENARIOS = {
    "lost_request": ([Fault.LOSE_REQUEST, Fault.NONE], "applied"),
    "late_request": ([Fault.DELAY_REQUEST, Fault.NONE], "applied"),
    "lost_response": ([Fault.LOSE_RESPONSE, Fault.NONE], "applied"),
    "truncated_response": ([Fault.TRUNCATE_RESPONSE, Fault.NONE], "applied"),
    "silent_node": ([Fault.WITHHOLD_RESPONSE, Fault.NONE], "applied"),
    "transient_errors": (
        ["no_quorum", "outcome_unknown", "site_behind", "overloaded", Fault.NONE],
        "applied",
    ),
    "refusals": (["no_quorum", "overloaded", "forbidden"], "not_applied"),
    "full_disk": (["disk_full", "forbidden"], "not_applied"),
    "internal_error": (["internal"], "unknown"),
    "late_request_then_no_quorum": ([Fault.DELAY_REQUEST, "no_quorum"], "unknown"),
    "unknown_then_overloaded": (["outcome_unknown", "overloaded"], "unknown"),
    "lost_then_revoked": ([Fault.LOSE_RESPONSE, "unauthenticated"], "unknown"),
    "lost_then_forbidden": ([Fault.LOSE_RESPONSE, "forbidden"], "unknown"),
    "lost_then_dropped": ([Fault.LOSE_RESPONSE, "unknown_table"], "unknown"),
    "lost_then_stopped": ([Fault.STOP_SITE], "unknown"),
    "lost_then_switched": ([Fault.SWITCH_SITE, Fault.NONE], "unknown"),
}


class Sites:
    """Two sites of one node, without TLS, and a table of its own for each test."""

    def __init__(self, directory):
        description = json.loads((directory / "cluster.json").read_text())
        self.token = description["token"]
        self.urls = [site["nodes"][0]["http"] for site in description["sites"]]
        self.clients = [
            curie.Client(url, token=self.token, request_timeout_seconds=60)
            for url in self.urls
        ]

    def create_table(self, **definition):
        name = f"cases_{uuid.uuid4().hex[:8]}"
        self.clients[0].get_table(name).create(**definition)
        self.await_replication(name, source_index=0)
        return name

    def await_replication(self, table, source_index):
        source = self.clients[source_index].get_table(table)
        version = source.update("marker", INCREMENT)
        request = urllib.request.Request(
            f"{self.urls[1 - source_index]}/v1/tables/{table}/records/marker",
            headers={"Authorization": f"Bearer {self.token}", "Curie-After": version},
        )

        def is_replicated():
            try:
                return urllib.request.urlopen(request).close() is None
            except urllib.error.HTTPError:
                return False

        wait_until(is_replicated)

    def sum_counters(self, table):
        """Includes the increments of the second site."""
        self.await_replication(table, source_index=1)
        records = self.clients[0].get_table(table).scan()
        return sum(each.fields["n"] for each in records if each.key != "marker")

    def run_operation(self, driver, operation, table, faults, expected, **options):
        """Returns the outcome, after comparing it with the `expected` one."""
        ports = [urllib.parse.urlsplit(url).port for url in self.urls]
        ends_by_itself = expected == "applied" or faults[-1] in FINAL_CODES
        timeout = LONG_TIMEOUT_SECONDS if ends_by_itself else SHORT_TIMEOUT_SECONDS
        with FaultProxy(ports, table, faults, **options) as proxy:
            outcome = driver(proxy.url, self.token, timeout, operation, table)
            for send_request in proxy.delayed_requests:
                send_request()
        # On a busy machine, the short timeout can end before the first attempt.
        assert outcome == expected or (outcome, proxy.attempt_count) == (
            "not_applied",
            0,
        )
        return outcome


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("shared"))
    try:
        cluster.run_command("dev up --sites 2 --nodes 1 --round-trip-ms 0")
        yield Sites(cluster.directory)
    finally:
        cluster.run_command("dev down")


def run_python(url, token, timeout, operation, table_name):
    with curie.Client(url, token=token, request_timeout_seconds=timeout) as client:
        table = client.get_table(table_name)
        try:
            {
                "update": lambda: table.update("a", INCREMENT),
                "batch": lambda: table.write_atomically(
                    [("a", INCREMENT), ("b", INCREMENT)]
                ),
                "revert": lambda: table.revert_job("job"),
                "get": lambda: table.get("a"),
            }[operation]()
            return "applied"
        except curie.CurieError as error:
            return "unknown" if error.may_have_applied else "not_applied"


def run_command_line(url, token, timeout, operation, table):
    arguments = {
        "update": ["a", "--increment", "n=1"],
        "batch": [json.dumps([{"key": key, "increment": {"n": 1}} for key in "ab"])],
        "revert": ["--job", "job"],
        "get": ["a"],
    }[operation]
    exit_code = subprocess.run(
        [CURIE_COMMAND, operation, table, *arguments, f"--timeout={timeout}"],
        env={**os.environ, "CURIE_URL": url, "CURIE_TOKEN": token},
        stdout=subprocess.DEVNULL,
    ).returncode
    return {0: "applied", 5: "unknown"}.get(exit_code, "not_applied")


@pytest.fixture(scope="module", params=["java", "python", "command_line"])
def driver(request, sites):
    """Runs one operation with a new client, and returns its outcome."""
    if request.param != "java":
        yield run_python if request.param == "python" else run_command_line
        return
    script = 'source bin/find-jdk.sh; export_java_home; exec "$JAVA_HOME/bin/java" "$@"'
    source = pathlib.Path(__file__).with_name("JavaDriver.java")
    with subprocess.Popen(
        ["bash", "-c", script, "java", "-cp", "target/builds/current/lib/*", source],
        cwd=ROOT,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:

        def run_java(*arguments):
            print(*arguments, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        yield run_java


def check_write(sites, driver, operation, scenario, is_advertised=False):
    table = sites.create_table()
    outcome = sites.run_operation(
        driver, operation, table, *SCENARIOS[scenario], is_advertised=is_advertised
    )
    key_count = 2 if operation == "batch" else 1
    allowed_sums = {
        "applied": [key_count],
        "not_applied": [0],
        "unknown": [0, key_count],
    }
    assert sites.sum_counters(table) in allowed_sums[outcome]


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_update_applies_at_most_once(sites, driver, scenario):
    check_write(sites, driver, "update", scenario)


@pytest.mark.parametrize(
    "scenario",
    ["late_request", "lost_response", "lost_then_forbidden", "lost_then_switched"],
)
def test_batch_applies_at_most_once(sites, driver, scenario):
    check_write(sites, driver, "batch", scenario)


def test_write_stays_in_its_site_if_nodes_advertise_the_load_balancer(sites, driver):
    check_write(sites, driver, "update", "lost_then_switched", is_advertised=True)


@pytest.mark.parametrize(
    "faults, expected",
    [
        ([Fault.LOSE_RESPONSE, Fault.NONE], "applied"),
        (["no_quorum", "forbidden"], "not_applied"),
        ([Fault.NONE, "no_quorum"], "unknown"),
        ([Fault.NONE, "forbidden"], "unknown"),
    ],
)
def test_revert_of_two_pages_is_reported_truly(sites, driver, faults, expected):
    table = sites.create_table(history_days=1)
    record_count = REVERT_PAGE_SIZE + 500
    writer = sites.clients[0].get_table(table).with_attribution(job="job")
    writer.write_bulk((f"k{index}", INCREMENT) for index in range(record_count))
    outcome = sites.run_operation(
        driver, "revert", table, faults, expected, is_advertised=False
    )
    if outcome != "unknown":
        assert sites.sum_counters(table) == (
            0 if outcome == "applied" else record_count
        )


@pytest.mark.parametrize(
    "faults, expected",
    [
        ([Fault.TRUNCATE_RESPONSE, "outcome_unknown", Fault.NONE], "applied"),
        ([Fault.LOSE_RESPONSE], "not_applied"),
    ],
)
def test_read_has_no_unknown_outcome(sites, driver, faults, expected):
    table = sites.create_table()
    sites.clients[0].get_table(table).update("a", INCREMENT)
    sites.run_operation(driver, "get", table, faults, expected, is_advertised=False)


@pytest.mark.xfail(
    strict=True, raises=curie.CurieError, reason="each attempt opens a snapshot"
)
def test_lost_responses_of_one_opening_occupy_one_snapshot(sites):
    ports = [urllib.parse.urlsplit(url).port for url in sites.urls]
    faults = [Fault.LOSE_RESPONSE] * 8 + [Fault.NONE]
    with FaultProxy(ports, "/v1/snapshots", faults, is_advertised=False) as proxy:
        with curie.Client(
            proxy.url, token=sites.token, request_timeout_seconds=5
        ) as client:
            client.open_snapshot().close()
