"""Bugs about model servers that are still open."""

import asyncio
from datetime import datetime

import msgspec
import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.engines import open_engine
from stoker.protocol.outcomes import Retry
from stoker.standins.samples import sample_json
from tests.control.test_blame import Fragile, fleet, restart_machine
from tests.control.test_soundness import fails
from tests.control.test_stalls import on_fleet
from tests.engines.mock import engine_on
from tests.engines.test_models import listing
from tests.host.rig import Parrot, crash_hosts, reach, simulated
from tests.host.test_late_attempts import BOXES, play


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("a server's first list of models is kept only in its controller's memory")
async def test_a_server_that_takes_any_name_is_held_to_its_model_through_a_restart():
    async with engine_on(kind="llamacpp", pages=listing("llamacpp", "a.gguf")) as (_, mock):
        mock.pages |= listing("llamacpp", "tiny.gguf")
        restarted = open_engine(InstanceConfig(name="m", pool="p", url=mock.url, engine="llamacpp"))
        instance = await restarted.describe()
        await restarted.close()
    assert instance is None


@open_bug("a new owner takes a lone attempt for the current one")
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


@open_bug("a suspect is sent before the record of its trial has committed")
def test_a_request_that_ends_its_machine_at_once_fails(monkeypatch):
    async def main():
        fallen = asyncio.Event()

        async def end_machine(self, completion):
            fallen.set()
            await asyncio.Future()

        monkeypatch.setattr(Fragile, "complete", end_machine)
        async with fleet(1) as (_, answer, cluster):
            asking = asyncio.create_task(answer(0, True))
            try:
                for _ in range(12):
                    await asyncio.wait_for(fallen.wait(), 60)
                    fallen.clear()
                    await restart_machine(cluster, 1)
            except TimeoutError:
                return await asking
            asking.cancel()

    assert sim.run(main()) == "CrashesEngine"


@open_bug("a canary asks for one token, so such a server counts as sound")
def test_a_server_that_fails_only_larger_requests_fails_no_call():
    async def main(servers):
        servers[0].takes = fails("EngineError", Retry.COUNTED, only=["0.3"])
        answers.extend(await asyncio.gather(*(servers.ask() for _ in range(8))))

    answers = []
    on_fleet(2, main)
    assert {result for result, _ in answers} == {"ok"}


@open_bug("the check sees only the servers of its own cell that have answered")
def test_a_second_tenant_is_refused_beside_a_hosted_api_that_is_away(monkeypatch):
    @simulated()
    async def story(c):
        monkeypatch.setattr(Parrot, "describe", lambda _: asyncio.sleep(0))
        await c.user.add_server("hosted", "nowhere", "http://one", engine="openai")
        await c.user.set_tenant("ops")
        outcomes.extend(await asyncio.gather(c.user.set_tenant("acme"), return_exceptions=True))

    outcomes = []
    story()
    assert isinstance(outcomes[0], stoker.Conflict)


@open_bug("the schema of a datetime says only that it is text")
def test_a_stand_ins_reply_fits_a_datetime():
    wanted = {"type": "json_schema", "json_schema": {"schema": msgspec.json.schema(datetime)}}
    assert sample_json(wanted)[1:5].isdigit()
