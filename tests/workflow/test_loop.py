import asyncio
import contextlib
import contextvars
import gc
import itertools
import os
import re
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from typing import Annotated

import msgspec
import pytest

import stoker
from stoker.workflow.calls import Blocking, CallKind, Parked
from stoker.workflow.replay.run import WorkflowRun
from tests.workflow.driver import Box, Driver, echo, model, other


def test_sleep_takes_its_time_from_the_journal():
    async def main():
        await asyncio.sleep(0)
        await asyncio.sleep(30)
        return stoker.now().timestamp()

    d = Driver(main)
    assert [(c.kind, c.at) for c in d.out.values()] == [(CallKind.SLEEP, 130.0)]
    d.now = 129.0  # A host whose clock is behind.
    d.answer(0)
    assert d.result == 130.0


def test_a_timeout_around_each_step_does_not_cost_an_entry_each_time():
    async def main():
        while True:
            async with asyncio.timeout(10):
                await echo()

    d = Driver(main)
    for _ in range(100):
        d.now += 1
        due = [i for i, c in d.out.items() if c.kind is CallKind.SLEEP and c.at <= d.now]
        for index in due:
            d.answer(index)
        d.answer(next(i for i, c in d.out.items() if c.kind is CallKind.TOOL))
    assert len(d.journal) <= 112
    while d.run.ended is None:
        d.answer(next(i for i, c in d.out.items() if c.kind is CallKind.SLEEP))
        d.confirm_cancels()
    assert d.failure.kind == "TimeoutError"


def test_a_result_beats_a_timeout_that_an_outage_let_pass():
    async def main():
        async with asyncio.timeout(1):
            return await echo()

    d = Driver(main)
    d.now += 60
    d.answer(0, "kept")
    d.confirm_cancels()
    assert d.result == "kept"


def test_a_cancelled_timer_that_rings_anyway_moves_the_clock_no_further_than_its_time():
    async def main():
        async with asyncio.timeout(5):
            await echo()
        other(echo())

    d = Driver(main)
    for index in (0, 1, 2):
        d.answer(index)
    assert d.cancels == [1] and d.out[3].at == 105


def test_as_completed_starts_coroutines_in_the_order_given():
    async def one(n):
        return await echo(n)

    async def main():
        return [await next_one for next_one in asyncio.as_completed([one(n) for n in range(30)])]

    d = Driver(main)
    assert [d.args(i)["value"] for i in d.out] == list(range(30))
    for index in reversed(range(30)):
        d.answer(index, index)
    assert d.result == list(reversed(range(30)))


def test_a_set_of_gathers_has_the_same_order_on_each_replay():
    async def main():
        gathers = [asyncio.gather(echo(n)) for n in range(30)]
        await asyncio.wait(gathers)
        return [await next_one for next_one in asyncio.as_completed(gathers)]

    drivers = [Driver(main) for _ in range(3)]
    for d, index in itertools.product(drivers, range(30)):
        d.answer(index, index)
    assert drivers[0].result == drivers[1].result == drivers[2].result


def test_leftover_tasks_and_generators_are_closed_in_the_agent():
    async def numbers():
        try:
            yield 1
        finally:
            await other("generator")

    async def background():
        try:
            await asyncio.sleep(60)
        finally:
            await other("task")

    async def main():
        task = asyncio.create_task(background())
        kept = numbers()
        async for _ in kept:
            break
        await asyncio.sleep(0)
        return task.done()

    d = Driver(main)
    assert d.args(0) == {"value": "task"}
    d.answer(0)
    assert d.args(1) == {"value": "generator"}
    d.answer(1)
    assert d.result is False


async def test_the_host_s_loop_and_context_are_untouched():
    variable = contextvars.ContextVar("variable", default="agent")
    variable.set("host")
    loop, task = asyncio.get_running_loop(), asyncio.current_task()

    async def main():
        return variable.get()

    assert Driver(main).result == "agent"
    assert (asyncio.get_running_loop(), asyncio.current_task()) == (loop, task)


def test_chance_replays_and_differs_between_agents():
    async def main():
        return [str(stoker.uuid()), stoker.random().random()]

    assert Driver(main).result == Driver(main).result != Driver(main, path="0.1").result
    assert Driver(main).result != Driver(main, first_index=1).result


@pytest.mark.parametrize(
    ("second", "words"),
    [
        (lambda: other(1), "0.0 was tool echo, but the code now calls tool other"),
        (lambda: echo(2), "now calls tool echo with other arguments"),
        (lambda: asyncio.sleep(0), "was tool echo, but the code now has made no such call"),
    ],
)
def test_straying_from_the_journal_names_both_calls(second, words):
    calls = iter([lambda: echo(1), second])

    async def main():
        await next(calls)()

    first = Driver(main)
    first.answer(0)
    with pytest.raises(Parked, match=words):
        Driver(main).feed(first.journal[0], replaying=True)


def test_a_failed_session_is_logged_once_without_its_message(caplog):
    async def main():
        raise KeyError("private")

    Driver(main), Driver(main, replaying=True), Driver(main, path="0.1")
    assert caplog.messages == ["session s has raised KeyError: see `stoker show`"]


async def sleeps():
    time.sleep(600)  # noqa: ASYNC251


async def spins():
    for _ in itertools.count():
        pass


async def yields_for_ever():
    while True:  # noqa: ASYNC110
        await asyncio.sleep(0)


async def swallows_everything():
    while True:
        try:  # noqa: SIM105
            time.sleep(600)  # noqa: ASYNC251
        except BaseException:
            pass


async def backtracks():
    re.match(r"(a+)+$", "a" * 64 + "b")


@pytest.fixture
def short_limit(monkeypatch):
    monkeypatch.setattr("stoker.workflow.replay.watchdog.BLOCKING_S_MAX", 0.5)


@pytest.mark.parametrize("main", [sleeps, spins, yields_for_ever, swallows_everything, backtracks])
def test_a_blocking_agent_is_interrupted(short_limit, main):
    where = "" if main is yields_for_ever else ".*test_loop.py, line"
    with pytest.raises(Blocking, match=f"blocked its host at{where}"):
        Driver(main)
    assert asyncio._get_running_loop() is None


def test_reading_a_value_is_interrupted_too(short_limit):
    async def main(value: Annotated[str, msgspec.Meta(pattern=r"(a+)+$")]):
        return value

    with pytest.raises(Blocking):
        Driver(main, b'{"value":"%bb"}' % (b"a" * 64))


def test_a_validator_may_sleep_for_a_second_but_not_for_ever(monkeypatch):
    @dataclass
    class Slow:
        seconds: float

        def __post_init__(self):
            time.sleep(self.seconds)

    async def main(value: Slow):
        return value.seconds

    assert Driver(main, b'{"value":{"seconds":1}}').result == 1
    monkeypatch.setattr("stoker.workflow.replay.watchdog.BLOCKING_S_MAX", 0.5)
    with pytest.raises(Blocking):
        Driver(main, b'{"value":{"seconds":600}}')


PAUSED = """
import os, signal
from stoker.workflow.replay import watchdog
from tests.workflow.driver import Driver
watchdog.BLOCKING_S_MAX = 0.5
async def main():
    os.kill(os.getpid(), signal.SIGSTOP)
    return sum(range(1_000_000))
print(Driver(main).result)
"""


def test_a_paused_process_is_not_taken_for_a_blocking_agent():
    child = subprocess.Popen([sys.executable, "-c", PAUSED], stdout=subprocess.PIPE)
    os.waitpid(child.pid, os.WUNTRACED)
    time.sleep(1.5)  # The length of the pause under test.
    child.send_signal(signal.SIGCONT)
    assert child.communicate()[0] == b"499999500000\n"


OUT_OF_FILES = """
import resource, time
from stoker.workflow.replay import watchdog
from tests.workflow.driver import Driver
async def main(seconds: float):
    time.sleep(seconds)
Driver(main, b'{"seconds":0}')
limits = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
Driver(main, b'{"seconds":1}')
resource.setrlimit(resource.RLIMIT_NOFILE, limits)
watchdog.BLOCKING_S_MAX = 0.5
Driver(main, b'{"seconds":20}')
"""


def test_a_sleeping_agent_is_still_caught_after_a_shortage_of_files():
    child = subprocess.run([sys.executable, "-c", OUT_OF_FILES], capture_output=True, text=True)
    assert "the agent main blocked its host" in child.stderr


def test_closing_a_run_leaves_none_of_its_code_to_run_later():
    ended = []

    async def main():
        try:
            while True:
                with contextlib.suppress(asyncio.CancelledError):
                    await echo()
        finally:
            ended.append(stoker.info().replaying)

    d = Driver(main)
    d.run.close()
    assert ended == [True] and not d.run.calls


def test_a_task_that_cannot_be_ended_never_runs_as_another_agent():
    testing = True

    async def stubborn():
        while testing:
            with contextlib.suppress(asyncio.CancelledError, GeneratorExit):
                await echo("stubborn")

    async def first():
        await asyncio.gather(stubborn())

    async def second():
        gc.collect(1)
        await other()

    gc.collect()
    Driver(first).run.close()
    assert [call.name for call in Driver(second).out.values()] == ["other"]
    testing = False


async def busy():
    chat, box = model.chat("system"), Box()
    try:
        await echo()
    except stoker.CallFailed:
        stoker.emit(box.put(chat.ask(echo())))
    try:
        chat.add(echo())
        chat.copy().ask("more")
        async with asyncio.timeout(9):
            await asyncio.gather(box.put(), chat.ask("a"), stoker.receive())
    finally:
        await other()


async def simple():
    chat, box = model.chat("system"), Box()
    await box.put(chat.ask(echo()))


@pytest.mark.parametrize(
    ("main", "ending"), [(m, e) for m in (simple, busy) for e in ("close", "fail")]
)
def test_a_run_leaves_nothing_for_the_garbage_collector(main, ending):
    def alive():
        return sum(isinstance(thing, WorkflowRun | stoker.Future) for thing in gc.get_objects())

    gc.collect()
    gc.disable()
    try:
        before, d = alive(), Driver(main)
        if main is busy:
            d.fail(0)
        while ending == "fail" and d.out:
            d.fail(next(iter(d.out)))
        cancels = list(d.cancels)
        d.run.close()
        assert not d.run.calls and not d.run.cancels and d.cancels == cancels
        del d
        assert alive() <= before
    finally:
        gc.enable()


def test_nothing_that_a_task_or_a_callback_raises_reaches_the_host():
    def callback():
        raise BaseException("odd")

    async def task():
        raise KeyboardInterrupt

    async def main():
        asyncio.get_running_loop().call_soon(callback)
        with contextlib.suppress(KeyboardInterrupt):
            await asyncio.create_task(task())
        return "alive"

    assert Driver(main).result == "alive"


def test_limits_that_would_break_an_instance_never_leave_the_agent():
    async def main():
        await echo.options(timeout=sys.float_info.max)("x")

    assert Driver(main).out[0].timeout_s == 1e9
    with pytest.raises(stoker.ConfigError, match="pool of tools"):
        stoker.App("odd").model("sandbox")
