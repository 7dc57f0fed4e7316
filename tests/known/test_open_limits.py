"""Open bugs of takeovers, upgrades, values and sandboxes that were once listed as mere limits."""

import asyncio
import os
from datetime import timedelta
from typing import Annotated

import pydantic
import pytest

import stoker
from stoker import sim
from stoker.protocol import requests as rq
from stoker.workflow.encoding.clients import write_message
from tests.cluster.test_private_files import MOUNTS_A_VOLUME, layout, running
from tests.formats import odd
from tests.formats.test_old_ledgers import restarted
from tests.host import test_history_in_blobs as in_blobs
from tests.host.test_history_in_blobs import one_disk  # noqa: F401
from tests.host.test_takeover import one_shard, open_working, resumed, take_over  # noqa: F401
from tests.known.test_open_agents import open_bug
from tests.sandbox.rig import forker_of
from tests.workflow.doors import answer, received, tool_of
from tests.workflow.driver import Driver
from tests.workflow.test_ordinary_values import counted


@open_bug("a session keeps the place in the replay that a request once gave it")
@one_shard
async def test_a_cancelled_request_no_longer_hurries_its_session(c):
    sessions = await open_working(c)
    heir, shard = await take_over(c)
    request = asyncio.create_task(heir.ask(rq.Cancel(sessions[-1].id, None)))
    await asyncio.sleep(0.01)
    request.cancel()
    await asyncio.wait([request])
    assert next(iter(heir._owned_shards.takeovers.replayer._queue)) != (shard, sessions[-1].id)


@open_bug("only the first write of a record of over 250 KB is paced")
@pytest.mark.usefixtures("one_disk")
@pytest.mark.parametrize(("size", "count"), [(60_000, 200), (500_000, 24)])
def test_a_flood_of_middling_values_does_not_delay_another_tenants_steps(size, count):
    in_blobs.check_a_flood_delays_no_other_tenant(size=size, count=count)


@open_bug("each host paces only its own writes, so a commit can wait behind one from each")
@pytest.mark.usefixtures("one_disk")
def test_a_flood_of_large_values_delays_no_turn_of_another_tenant():
    for seed in range(10):
        in_blobs.check_a_flood_delays_no_other_tenant(size=2_000_000, count=12, seed=seed)


@open_bug("it parks, since the older release cancelled by other rules")
def test_an_older_session_finishes_its_clean_up_with_no_resume():
    async def story():
        async with restarted("odd-2.json", odd.app) as client:
            with pytest.raises(stoker.SessionFailed):
                await client.session("cancelled").result()
            return (await client.session("cancelled").status()).state

    assert sim.run(story()) == "cancelled"


@pytest.mark.xfail(strict=True, raises=stoker.BadRequest, reason="a client writes it by Pydantic")
@pytest.mark.parametrize(
    ("kind", "period"),
    [
        (timedelta, timedelta(days=400)),
        (Annotated[timedelta, pydantic.PlainSerializer(lambda t: t.total_seconds())], timedelta(1)),
    ],
    ids=["over a year", "serializer"],
)
def test_an_older_session_gets_a_pydantic_dataclass_that_pydantic_spells_otherwise(kind, period):
    @pydantic.dataclasses.dataclass
    class Keep:
        period: kind

    assert received(Keep, write_message(Keep(period)), rules=2) == Keep(period)


@open_bug("such a record is checked whole for each call, in one step")
def test_the_calls_that_take_a_future_into_a_validated_record_share_the_work_of_checking_it():
    doc, made = counted()
    tool = tool_of(pydantic.create_model("Query", doc=(doc, ...), number=(int, ...)), doc)

    async def main():
        source = tool()
        await asyncio.gather(*[tool({"doc": source, "number": n}) for n in range(50)])

    answer(Driver(main), 0, b"{}")
    assert len(made) < 10


@open_bug("only the node passes a mount on, and only new calls wait for that")
async def test_a_running_call_sees_a_new_volume_at_once(tmp_path, until):
    (volume := tmp_path / "volume").mkdir()
    async with running(layout(tmp_path), (*MOUNTS_A_VOLUME, str(volume))) as (cluster, ask):
        forker = forker_of(int(await ask("by_shell", script="echo $PPID")))
        (node := forker.parents()[1]).suspend()
        try:
            (tmp_path / "volume wanted").touch()
            await until(lambda: len(list(tmp_path.glob("volume.*"))) == len(cluster.children))
            seen = await asyncio.to_thread(os.listdir, f"/proc/{forker.pid}/root{volume}")
        finally:
            node.resume()
    assert seen == ["mounted"]
