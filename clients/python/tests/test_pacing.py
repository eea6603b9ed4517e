import pytest

import curie
from curie import pacing


class FakeClock:
    def __init__(self):
        self.now = 0.0

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds


@pytest.mark.parametrize(
    "get_lag_seconds, expected_pause_seconds",
    [
        pytest.param(lambda now: 2, 0, id="low lag"),
        pytest.param(lambda now: 6 - 4 * now, 1, id="falling lag"),
        pytest.param(lambda now: 3, 3, id="steady lag of other writes"),
        pytest.param(lambda now: 3 + now, 30, id="stalled site"),
    ],
)
def test_pause_follows_the_lag(monkeypatch, get_lag_seconds, expected_pause_seconds):
    clock = FakeClock()
    monkeypatch.setattr(pacing, "time", clock)
    pacer = curie.LoadPacer(
        lambda: {"outbound_lag_ms": 1000 * get_lag_seconds(clock.now)}
    )

    pacer.wait_for_other_sites()

    assert clock.now == expected_pause_seconds
