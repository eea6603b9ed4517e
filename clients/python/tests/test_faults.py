"""Counts acknowledged increments while nodes and sites fail."""

import concurrent.futures
import contextlib
import threading
import time

from conftest import wait_until

from curie import CurieError, Update

INCREMENT = Update(increment={"count": 1})


@contextlib.contextmanager
def run_increments(table):
    """Yields a list with None or the error of each increment so far."""
    outcomes = []
    stop_event = threading.Event()

    def increment(index):
        while not stop_event.wait(0.02):
            try:
                if index % 2:
                    table.update(f"case-{index}", INCREMENT)
                    outcomes.append(None)
                else:
                    results = table.write_bulk(
                        [(f"case-{key}", INCREMENT) for key in range(5)]
                    )
                    outcomes.extend(result.error for result in results)
            except CurieError as error:
                outcomes.extend([error] * (1 if index % 2 else 5))

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(increment, index) for index in range(4)]
        try:
            yield outcomes
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def wait_for_successes(outcomes):
    initial_count = outcomes.count(None)
    wait_until(lambda: outcomes.count(None) > initial_count + 100)


def sum_counters(table):
    return sum(record.fields["count"] for record in table.scan())


def wait_for_table(cluster, name):
    with cluster.connect(1) as client:
        wait_until(lambda: name in client.list_tables())


def test_loss_of_the_seed_node_fails_no_request(cluster, cases):
    with run_increments(cases) as outcomes:
        wait_for_successes(outcomes)
        for command in ("pause", "kill", "restart"):
            cluster.run_command(f"dev {command} --site 0 --node 0")
            wait_for_successes(outcomes)
    assert set(outcomes) == {None}
    assert sum_counters(cases) == len(outcomes)


def test_client_leaves_a_drained_site_and_returns(cluster, cases):
    wait_for_table(cluster, cases.name)
    with cluster.connect(0, 1, failback_delay_seconds=1) as client:
        with run_increments(client.get_table(cases.name)) as outcomes:
            cluster.run_command("site drain --site 0 --force")
            wait_until(lambda: client.current_site_index == 1)
            wait_for_successes(outcomes)
            cluster.run_command("site resume --site 0")
            wait_until(lambda: client.current_site_index == 0)
    assert set(outcomes) == {None}
    cluster.run_command("verify --wait 120")
    assert sum_counters(cases) == len(outcomes)


def test_writes_and_a_feed_survive_the_loss_of_a_site(cluster, cases):
    wait_for_table(cluster, cases.name)
    counts_by_key = {}

    def update_copy(table, cursor):
        for page in table.read_changes(cursor, any_site=True):
            counts_by_key.update(
                {each.key: each.record.fields["count"] for each in page.changes}
            )
        return page.cursor

    with cluster.connect(0, 1, request_timeout_seconds=8) as client:
        table = client.get_table(cases.name)
        table.update("case-0", INCREMENT)
        cursor = update_copy(table, None)
        with run_increments(table) as outcomes:
            wait_for_successes(outcomes)
            cluster.run_command("dev kill --site 0")
            time.sleep(1)
            wait_for_successes(outcomes)
        assert client.current_site_index == 1
        cursor = update_copy(table, cursor)
        cluster.run_command("dev restart --site 0")
        cluster.run_command("verify --wait 120")
        update_copy(table, cursor)

    success_count = 1 + outcomes.count(None)
    unknown_count = sum(error.may_have_applied for error in outcomes if error)
    assert success_count <= sum_counters(cases) <= success_count + unknown_count
    assert sum(counts_by_key.values()) == sum_counters(cases)
