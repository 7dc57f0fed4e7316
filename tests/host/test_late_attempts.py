"""An attempt that was given up on ends while a later one runs."""

import asyncio

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from tests.host.rig import Parrot, crash_hosts, reach

BOXES = ["instances-0", "instances-1"]


def play(app, story):
    async def run():
        config = sim.layout("rig", [[InstanceConfig(name=f"box-{n}")] for n in range(2)], shards=4)
        async with sim.SimCluster(config, app, Parrot, 0) as c, asyncio.timeout(600):
            await story(c, await c.client(timeout_s=60).open("job"))

    sim.run(run())


def test_a_revoked_holder_s_result_does_not_overrule_its_successor():
    app, began, ended = stoker.App("rig"), [], []

    @app.stateful
    class Store:
        async def rewrite(self) -> int:
            began.append(step := stoker.step())
            await asyncio.sleep(1 if step.fence == 1 else 20)
            ended.append(step.fence)
            return step.fence

    @app.agent
    async def job() -> int:
        return await Store().rewrite()

    async def story(c, session):
        await reach(lambda: began)
        with c.faulty("isolate", "host", [BOXES[int(began[0].instance[-1])]]):
            await reach(lambda: len(began) == 2)
        assert await session.result() == 2 and ended == [1, 2]

    play(app, story)


@pytest.mark.parametrize("first_ends_s", [5, 9, 20])
@pytest.mark.parametrize("skip", [0, 1], ids=["either", "order"])
def test_after_a_takeover_an_abandoned_attempt_s_failure_does_not_count(first_ends_s, skip):
    app, began = stoker.App("rig"), []

    @app.tool
    async def work() -> str:
        began.append(stoker.step().instance)
        if len(began) == 1:
            await asyncio.sleep(first_ends_s)
            raise ConnectionError("the cut broke my connection")
        await asyncio.sleep(30)
        return "worked"

    @app.tool
    async def where() -> str:
        return stoker.step().instance

    @app.agent
    async def job() -> str:
        while await where() != f"box-{skip}":
            pass
        return await work()

    async def story(c, session):
        await reach(lambda: began)
        with c.faulty("isolate", "host", [BOXES[int(began[0][-1])]]):
            await asyncio.sleep(6)
            assert len(began) == 2
            await crash_hosts(c)
        assert await session.result() == "worked"

    play(app, story)


def test_after_a_takeover_the_only_attempt_s_failure_counts():
    app, began = stoker.App("rig"), []

    @app.tool
    async def work() -> None:
        began.append(1)
        await asyncio.sleep(10)
        raise ValueError("its own fault")

    @app.agent
    async def job() -> None:
        await work()

    async def story(c, session):
        await reach(lambda: began)
        await crash_hosts(c)
        with pytest.raises(stoker.SessionFailed, match="its own fault"):
            await session.result()
        assert len(began) == 1

    play(app, story)


@pytest.mark.parametrize("wait_s", [2.5, 200], ids=["after a takeover", "out of memory"])
def test_snapshots_that_were_replaced_do_not_fill_a_session(monkeypatch, wait_s):
    for module in "core.proposals", "serving.service":
        monkeypatch.setattr(f"stoker.host.{module}.SESSION_BYTES_MAX", 300_000)
    app = stoker.App("rig")

    @app.stateful
    class Heavy:
        async def fill(self, letter: str) -> None:
            self.text = letter * 100_000

    @app.tool
    async def brief() -> str:
        await asyncio.sleep(3)
        return "fits"

    @app.agent
    async def child() -> None:
        heavy = Heavy()
        for letter in "abcdefgh":
            await heavy.fill(letter)
        await asyncio.sleep(10_000)

    @app.agent
    async def job() -> list[str]:
        helper = child()
        results = [await brief(), await stoker.receive(str)]
        helper.cancel()
        return results

    async def story(c, session):
        await asyncio.sleep(wait_s)
        await crash_hosts(c)
        await session.send("fits too")
        assert await session.result() == ["fits", "fits too"]

    play(app, story)


def test_an_abandoned_attempts_failure_does_not_count_if_the_later_one_is_lost():
    app, began = stoker.App("rig"), []

    @app.tool
    async def work() -> str:
        began.append(stoker.step().instance)
        if len(began) == 1:
            await asyncio.sleep(20)
            raise ConnectionError("the cut broke my connection")
        return await asyncio.sleep(30, "worked")

    @app.agent
    async def job() -> str:
        try:
            return await work()
        except stoker.CallFailed as error:
            return error.kind

    async def story(c, session):
        await reach(lambda: began)
        with c.faulty("isolate", "host", [BOXES[int(began[0][-1])]]):
            await reach(lambda: len(began) == 2)
            c.kill(BOXES[int(began[1][-1])])
            await crash_hosts(c)
        results.append(await session.result())

    results = []
    play(app, story)
    assert results == ["worked"]
