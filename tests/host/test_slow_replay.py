"""Sessions that are slow to replay keep a host's other sessions waiting only for a moment."""

import asyncio

import pytest

from stoker.host.execution.local import LocalExecutor
from stoker.host.shards.recovery import REPLAY_WAIT_S, SESSION_BYTES, SLICE_BYTES
from tests.host.rig import reach, simulated


@simulated(shards=1, hosts=1, policy="blind")
async def test_a_window_of_sessions_replays_at_once_and_slow_ones_leave_it(c, monkeypatch):
    for number in range(9):
        await c.user.open("once", {"label": f"s{number}", "seconds": 1})
    began_s, now = [], asyncio.get_running_loop().time
    monkeypatch.setattr("stoker.host.shards.recovery.WINDOW_SESSIONS", 3)
    monkeypatch.setattr(LocalExecutor, "start", lambda *_: began_s.append(now()))
    monkeypatch.setattr(LocalExecutor, "stop", lambda *_: None)
    await c.fault("kill", "host", ["host-0"], 1)
    await reach(lambda: len(began_s) == 9)
    rounds = [round((each - began_s[0]) / REPLAY_WAIT_S, 1) for each in began_s]
    assert rounds == [0, 0, 0, 1, 1, 1, 2, 2, 2]


@pytest.mark.parametrize(
    ("size", "count"), [(SESSION_BYTES, 140), (SLICE_BYTES, 45), (50 * SLICE_BYTES, 3)]
)
@simulated(shards=1, hosts=1, policy="blind")
async def test_each_slow_session_delays_the_others_only_for_its_size(c, monkeypatch, size, count):
    """None has a step under way. Those that have one can wait, and get a smaller window."""
    await asyncio.gather(*(c.user.open("sleeper", {"seconds": 60}) for _ in range(count)))
    began_s, now = [], asyncio.get_running_loop().time
    monkeypatch.setattr("stoker.host.shards.recovery.SESSION_BYTES", size)
    monkeypatch.setattr(LocalExecutor, "start", lambda *_: began_s.append(now()))
    monkeypatch.setattr(LocalExecutor, "stop", lambda *_: None)
    await c.fault("kill", "host", ["host-0"], 1)
    await reach(lambda: len(began_s) == count)
    each_s = min(size / SLICE_BYTES, 1) * REPLAY_WAIT_S
    assert began_s[-1] > began_s[0], "the window never filled"
    for ahead, at_s in enumerate(began_s):
        assert at_s - began_s[0] <= ahead * (each_s + 0.002)
