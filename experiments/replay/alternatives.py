"""Three choices of the workflow runtime, each beside the option that lost.

python experiments/replay/alternatives.py
"""

import asyncio
import dataclasses
import timeit

import msgspec

import stoker
from stoker.protocol.outcomes import Entry, OutcomeStatus
from stoker.workflow.calls import CallKind, RunStart
from stoker.workflow.encoding.values import Owned, fill, to_json
from stoker.workflow.replay.loop import AgentLoop


def best_us(action, number):
    return min(timeit.repeat(action, number=number, repeat=30)) / number * 1e6


# Finding the futures among a call's arguments: holes left by the encoder, or a walk in Python.


class Pending(Owned):
    def _as_argument(self):
        return self


def walk(value, found, known):
    if isinstance(value, Pending):
        found.append(value)
        return known
    if isinstance(value, list | tuple):
        return [walk(item, found, known) for item in value]
    if isinstance(value, dict):
        return {key: walk(item, found, known) for key, item in value.items()}
    if dataclasses.is_dataclass(value):
        return walk(vars(value), found, known)
    return value


def by_walking(value):
    copy = walk(value, [], Pending())
    return msgspec.json.encode(walk(copy, [], "text"))


def by_holes(value):
    holes = []
    return fill(to_json(value, "", holes), [b'"text"'] * len(holes), "")


def arguments():
    for rows in (1, 1000):
        value = {"rows": [{"id": n, "tags": ["a", "b"]} for n in range(rows)], "next": Pending()}
        assert by_holes(value) == by_walking(value)
        holes, walking = (best_us(lambda f=f, v=value: f(v), 20) for f in (by_holes, by_walking))
        print(f"arguments of {rows} rows: holes {holes:.1f} us, walking {walking:.1f} us")


# Resuming an agent: a real asyncio task on its own loop, or a bare coroutine.


def resuming():
    class Pause:
        def __await__(self):
            yield

    async def bare():
        while True:
            await Pause()

    coroutine, loop, waits = bare(), AgentLoop(0.0, 0), []

    async def in_a_task():
        while True:
            waits.append(loop.create_future())
            await waits[-1]

    def resume(_):
        if waits:
            waits.pop().set_result(None)
        loop.run_ready()

    loop.spawn(in_a_task())
    task_us = best_us(lambda: loop.enter(resume, None), 1000)
    bare_us = best_us(lambda: coroutine.send(None), 1000)
    print(f"one resumption: own loop {task_us:.1f} us, bare coroutine {bare_us:.2f} us")


# Timers: one alarm that outlives its timer, or a sleep call for every timer.


def timers(steps=1000, step_s=2.0, timeout_s=60):
    app = stoker.App("timers")

    @app.tool
    async def work() -> None: ...

    @app.agent
    async def guarded() -> None:
        for _ in range(steps):
            async with asyncio.timeout(timeout_s):
                await work()

    run, now, out, entries = (
        app.begin(RunStart("s", "s", "", "0", "guarded", b"{}", 0.0)),
        0.0,
        [],
        0,
    )
    run.start(replaying=False)
    while run.ended is None:
        out += [(c.at if c.kind is CallKind.SLEEP else now + step_s, c.index, c) for c in run.calls]
        run.calls.clear()
        out.sort()
        now, index, call = out.pop(0)
        run.feed(
            Entry("0", index, call.fingerprint, OutcomeStatus.OK, b"null", now), replaying=False
        )
        entries += 1
    print(f"{steps} guarded steps: {entries} entries; a sleep for each timer needs {2 * steps}")


if __name__ == "__main__":
    arguments()
    resuming()
    timers()
