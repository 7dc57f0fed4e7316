"""What a worker does differently once it holds many calls."""

import asyncio
import gc
import subprocess
import time
import weakref
from contextlib import closing

import pytest

from stoker.net.commit_tick import CommitTick
from stoker.sandbox.worker import cycles, pace

MONOTONIC, WALL = 500.0, 1000.0


@pytest.fixture
def loop(monkeypatch):
    monkeypatch.setattr(time, "time", lambda: WALL)
    with closing(pace.PacedLoop(CommitTick(0.01))) as loop:
        loop.time = lambda: MONOTONIC
        loop.calls = pace.CROWD
        yield loop


def due_in(loop, delay_s):
    return loop.call_later(delay_s, print).when() - MONOTONIC


def test_long_timers_ring_together_before_a_beat_in_order_and_never_early(loop):
    asked = [0.9991 + n * 0.0007 for n in range(10)]
    due = [due_in(loop, delay_s) for delay_s in asked]
    assert due == sorted(set(due))
    assert all(at >= delay_s for at, delay_s in zip(due, asked, strict=True))
    assert due == pytest.approx([1.006] * len(due), abs=1e-4)


def test_short_timers_late_ones_and_those_of_a_quiet_worker_are_exact(loop):
    assert due_in(loop, 1.008) == pytest.approx(1.008)
    assert due_in(loop, 0.091) == pytest.approx(0.091)
    loop.calls -= 1
    assert due_in(loop, 1.001) == pytest.approx(1.001)


@pytest.mark.parametrize(
    ("phase_s", "took_s", "held_s"),
    [(0.001, 1, 0.005), (0.0059, 1, 0), (0.008, 1, 0), (0.0095, 1, 0.0065), (0.001, 0.05, 0)],
)
def test_a_long_calls_result_waits_for_the_batch_unless_it_would_miss_a_commit(
    loop, monkeypatch, phase_s, took_s, held_s
):
    monkeypatch.setattr(time, "time", lambda: WALL + phase_s)
    assert loop.hold_s(MONOTONIC - took_s) == pytest.approx(held_s)


def test_the_loop_turns_between_the_starts_of_many_processes(monkeypatch):
    turns, started_in = [], []
    start = subprocess.Popen.__init__

    def counted(*args, **options):
        started_in.append(len(turns))
        start(*args, **options)

    async def count_turns():
        while True:
            turns.append(await asyncio.sleep(0))

    async def burst():
        counter = asyncio.create_task(count_turns())
        ways = (asyncio.create_subprocess_exec, asyncio.create_subprocess_shell) * 3
        for process in await asyncio.gather(*(way("true") for way in ways)):
            await process.wait()
        counter.cancel()

    monkeypatch.setattr(pace, "STARTS_S", 0)
    monkeypatch.setattr(subprocess.Popen, "__init__", counted)
    with asyncio.Runner(loop_factory=lambda: pace.PacedLoop(CommitTick(0.01))) as runner:
        runner.run(burst())
    assert len(set(started_in)) == 6


class Knot:
    def __init__(self):
        self.knot = self


@pytest.fixture
def collector(monkeypatch):
    thresholds = gc.get_threshold()
    monkeypatch.setattr(cycles.sys, "getallocatedblocks", lambda: 1000)
    yield cycles.CycleCollector()
    gc.unfreeze()
    gc.set_threshold(*thresholds)


def test_old_cycles_are_collected_once_calls_do_not_explain_the_heap(collector, monkeypatch):
    old = Knot()
    young_ref, old_ref = weakref.ref(Knot()), weakref.ref(old)
    collector.tend(cycles.CALLS_MIN)
    assert young_ref() is None
    del old

    def tend(calls, blocks):
        monkeypatch.setattr(cycles.sys, "getallocatedblocks", lambda: blocks)
        for _ in range(cycles.ROUNDS_BETWEEN_LOOKS):
            collector.tend(calls)

    tend(4 * cycles.CALLS_MIN, 4000)
    assert old_ref() is not None
    tend(0, 7000)
    assert old_ref() is None
