"""A cancellation that races with an outcome: the call counts everywhere, or nowhere."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from random import Random

import pytest

import stoker
from stoker.workflow.replay.run import WorkflowRun
from tests.host import rig
from tests.host.rig import reach_state, simulated

app = stoker.App("rig")
CALL_S, REFUSED = 0.2, True
DEADLINES_S = [CALL_S + ms / 1000 for ms in range(-4, 40)]


@dataclass
class Receipt:
    item: str

    def __post_init__(self) -> None:
        if isinstance(asyncio.get_running_loop(), WorkflowRun) and REFUSED:
            raise ValueError("no such file on this machine")


@app.stateful
class Shelf:
    def __init__(self) -> None:
        self.items: list[str] = []

    async def put(self, item: str) -> str:
        self.items.append(item)
        await asyncio.sleep(CALL_S)
        return item

    async def put_stubbornly(self, item: str) -> str:
        with suppress(asyncio.CancelledError):
            await self.put(item)
        return item

    async def put_with_receipt(self, item: str) -> Receipt:
        return Receipt(await self.put(item))

    async def read(self) -> list[str]:
        return self.items


@app.tool
async def pause(seconds: float) -> None:
    await asyncio.sleep(seconds)


@app.tool
async def fail_after(seconds: float) -> None:
    await asyncio.sleep(seconds)
    raise OSError("the sibling has failed")


@app.agent
async def put_and_tell(shelf: Shelf, item: str) -> None:
    stoker.emit(await shelf.put(item))


async def put(shelf, item):
    stoker.emit(await shelf.put(item))


async def by_timeout(shelf, item, seconds):
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await put(shelf, item)


async def by_wait_for(shelf, item, seconds):
    with suppress(TimeoutError):
        stoker.emit(await asyncio.wait_for(shelf.put(item), seconds))


async def by_task_group(shelf, item, seconds):
    with suppress(ExceptionGroup):
        async with asyncio.TaskGroup() as group:
            group.create_task(put(shelf, item))
            group.create_task(fail_after(seconds - 0.02))


async def by_task_cancel(shelf, item, seconds):
    task = asyncio.create_task(put(shelf, item))
    await pause(seconds - 0.02)
    task.cancel()
    await asyncio.wait([task])


async def by_cancelling_its_agent(shelf, item, seconds):
    with suppress(TimeoutError):
        await asyncio.wait_for(put_and_tell(shelf, item), seconds - 0.01)


WAYS = {
    way.__name__: way
    for way in (by_timeout, by_wait_for, by_task_group, by_task_cancel, by_cancelling_its_agent)
}


@app.agent
async def racer(shelf: Shelf, way: str, name: str) -> None:
    for number, seconds in enumerate(DEADLINES_S):
        await WAYS[way](shelf, f"{name}{number}", seconds)


@app.agent
async def races(way: str, children: int) -> list[str]:
    shelf = Shelf()
    if children:
        await asyncio.gather(*(racer(shelf, way, f"{n}-") for n in range(children)))
    else:
        await racer.function(shelf, way, "")
    return await shelf.read()


@app.agent
async def borrower(shelf: Shelf) -> None:
    pass


@app.agent
async def stopped() -> None:
    await borrower(shelf := Shelf())
    await shelf.read()
    await stoker.emit("ready")
    try:
        await put(shelf, "item")
        await asyncio.sleep(9)
    finally:
        await stoker.emit(await shelf.read())


@app.agent
async def stubborn() -> list[str]:
    await borrower(shelf := Shelf())
    with suppress(TimeoutError):
        await asyncio.wait_for(shelf.put_stubbornly("item"), CALL_S / 2)
    return await shelf.read()


@app.agent
async def picky(lends: bool) -> list[str]:
    shelf = Shelf()
    if lends:
        await borrower(shelf)
    with suppress(stoker.CallFailed):
        await shelf.put_with_receipt("item")
    return await shelf.read()


@app.agent
async def crowded() -> float:
    """Its journal is never quiet."""

    async def tick(seconds):
        while True:
            await pause(seconds)

    await borrower(shelf := Shelf())
    tasks = [asyncio.create_task(tick(n / 1000)) for n in range(16)]
    await shelf.read()
    began = stoker.now()
    await shelf.put("item")
    assert not any(task.done() for task in tasks)
    return (stoker.now() - began).total_seconds()


@app.agent
async def impatient(seconds: float) -> str | None:
    with suppress(TimeoutError):
        return await asyncio.wait_for(stoker.ask_user("Well?", returns=str), seconds)


@pytest.fixture(autouse=True)
def this_app(monkeypatch):
    monkeypatch.setattr(rig, "make_app", lambda runs: app)


async def told(session):
    return [event.value async for event in session.events(after=0)]


@pytest.mark.parametrize("children", [0, 1])
@pytest.mark.parametrize("way", WAYS)
@simulated()
async def test_an_object_keeps_just_the_writes_whose_results_were_got(c, way, children):
    session = await c.user.open("races", {"way": way, "children": children})
    kept = await session.result()
    assert kept == await told(session)
    assert 0 < len(kept) < len(DEADLINES_S), "the deadlines must fall on both sides"


@pytest.mark.parametrize("seed", range(10))
@simulated()
async def test_so_it_does_for_several_agents_while_hosts_die(c, seed):
    way, rng = [*WAYS][seed % len(WAYS)], Random(seed)
    session = await c.user.open("races", {"way": way, "children": 2})
    for _ in range(4):
        await asyncio.sleep(rng.uniform(0.5, 2))
        await c.fault("kill", "", [rng.choice([*c.hosts])], 0.1)
    assert sorted(await session.result()) == sorted(await told(session))


@simulated()
async def test_so_it_does_when_its_session_is_cancelled(c):
    outcomes = set()
    for seconds in DEADLINES_S:
        session = await c.user.open("stopped")
        await session.next_event()
        await asyncio.sleep(seconds - 0.02)
        await session.cancel()
        _, *got, kept = await told(session)
        assert kept == got
        outcomes.add(len(kept))
    assert outcomes == {0, 1}


@simulated()
async def test_a_result_that_its_agent_cannot_read_is_undone_or_parks(c, monkeypatch):
    assert await (await c.user.open("picky", {"lends": False})).result() == []
    await reach_state(session := await c.user.open("picky", {"lends": True}), "parked")
    assert "no such file" in (await session.status()).error.message
    monkeypatch.setitem(globals(), "REFUSED", False)
    await session.resume()
    assert await session.result() == ["item"]


@simulated()
async def test_an_agents_other_calls_cannot_hold_a_result_back_for_long(c):
    assert await (await c.user.open("crowded")).result() < CALL_S + 0.1


@simulated()
async def test_an_answer_is_confirmed_only_if_its_agent_reads_it(c):
    outcomes = set()
    for seconds in DEADLINES_S:
        session = await c.user.open("impatient", {"seconds": seconds})
        question = await session.next_event()
        await asyncio.sleep(CALL_S)
        confirmed = None
        with suppress(stoker.Conflict):
            await session.answer(question, "yes")
            confirmed = "yes"
        assert await session.result() == confirmed
        outcomes.add(confirmed)
    assert outcomes == {"yes", None}


def test_a_rehearsal_undoes_a_call_that_outlives_its_cancellation(rehearse):
    assert rehearse(app, stubborn).result == []
