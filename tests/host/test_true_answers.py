"""A confirmation means that the thing was done, and a status or a page leaves nothing out."""

import asyncio
from datetime import date, datetime
from zoneinfo import ZoneInfo

import pydantic
import pytest

import stoker
from stoker.config import TenantConfig
from stoker.errors import Conflict, NotFound, Unavailable
from stoker.host.execution.local import LocalExecutor
from stoker.host.execution.playback import Playback
from stoker.host.operations.budgets import Budgets
from stoker.host.storage import history
from stoker.protocol import requests as rq
from stoker.protocol.operations import Used
from stoker.settings import Tenants
from stoker.workflow.calls import Blocking
from tests.host import rig
from tests.host.rig import crash_hosts, reach_state, simulated, turn


class Patch(pydantic.BaseModel):
    email: str | None = None


@pytest.fixture(autouse=True)
def more_agents(monkeypatch):
    make_app = rig.make_app

    def with_more(runs):
        app = make_app(runs)
        model = app.model("model")

        @app.agent
        async def asker() -> None:
            while True:
                await stoker.ask_user("Go on?", returns=bool)

        @app.agent
        async def batches(first: bool = True) -> None:
            for _ in range(2 * first):
                await stoker.receive(int)
            await stoker.ask_user("Go on?", returns=bool)
            stoker.restart(False)

        @app.agent
        async def patcher(value: Patch | datetime) -> None:
            await asyncio.sleep(3600)

        @app.agent
        async def chatter() -> None:
            chat = model.chat("Be brief.")
            await chat.ask("hello")
            await stoker.receive()

        return app

    monkeypatch.setattr(rig, "make_app", with_more)


@simulated(hosts=1, idle_expiry_s=5)
async def test_a_session_that_waits_for_an_answer_does_not_expire(c):
    asking, idle = await c.user.open("asker"), await c.user.open("mirror")
    question = await asking.next_event()
    await asyncio.sleep(300)
    assert (await idle.status()).state == "closed"
    await asking.answer(question, True)


def nine_in(zone):
    return datetime(2031, 1, 10, 9, tzinfo=ZoneInfo(zone))


@pytest.mark.parametrize(
    ("first", "other"),
    [(Patch(), Patch(email=None)), (nine_in("Europe/London"), nine_in("Africa/Accra"))],
)
@simulated(hosts=1)
async def test_a_repeat_that_differs_only_in_its_notes_is_a_conflict(c, first, other):
    for _ in range(2):
        session = await c.user.open("patcher", {"value": first}, id="s")
        await session.send(first, id="m")
    with pytest.raises(Conflict):
        await session.send(other, id="m")
    with pytest.raises(Conflict):
        await c.user.open("patcher", {"value": other}, id="s")


@simulated(hosts=1)
async def test_an_answer_needs_its_own_question_even_once_that_is_dropped(c):
    session = await c.user.open("asker")
    question = await session.next_event()
    await session.answer(question, True)
    await session.drop_events()
    await session.answer(question, True)
    with pytest.raises(Conflict):
        await session.answer(f"1@{question.at - 1}", True)


@simulated(hosts=1)
async def test_answers_do_not_push_out_the_ids_of_messages(c, monkeypatch):
    monkeypatch.setattr(history, "MESSAGE_IDS_KEPT", 2)
    session = await c.user.open("asker")
    await session.send(1, id="m")
    for _ in range(3):
        await session.answer(await session.next_event(), True)
    await session.drop_events()
    assert (await session.send(1, id="m")).unread == 1


@simulated(hosts=1)
async def test_a_listing_says_why_a_session_failed_after_it_has_left_memory(c):
    await reach_state(await c.user.open("retrying", {"failures": 9}), "failed")
    (first,) = await c.user.list()
    await asyncio.sleep(200)
    (later,) = await c.user.list()
    assert later.error == first.error
    assert "flake" in later.error.message


@simulated(hosts=1)
async def test_a_restart_between_two_pages_skips_no_message(c):
    session = await c.user.open("batches")
    for number in range(1, 6):
        await session.send(number)
    await session.answer(await session.next_event(), True)
    await session.next_event()
    page = await c.hosts["host-0"].ask(rq.ReadMessages(session.id, None, after=3))
    assert [each.value for each in page.events] == [b"4", b"5"]
    assert [each.value for each in await session.messages()] == [3, 4, 5]


@pytest.mark.parametrize("seq", [1, 2], ids=["renumbered", "forgotten"])
@simulated(hosts=1)
async def test_a_cursor_from_before_a_restore_is_refused(c, seq):
    session = await c.user.open("mirror")
    await turn(session, 1)
    session.cursor, session._last = seq, (seq, 1.5)
    for use in (session.next_event, session.drop_events, lambda: anext(session.events())):
        with pytest.raises(Conflict, match="restore"):
            await asyncio.wait_for(use(), 10)


@simulated(hosts=1, tenants={"acme": TenantConfig(), "beta": TenantConfig()})
async def test_an_operator_finds_its_session_of_an_id_that_another_tenant_had_first(c):
    host = c.hosts["host-0"]
    first, own = [await c.user.open("mirror", id="job", tenant=it) for it in ("acme", "beta")]
    generation = (await own.status()).generation
    found = await host.ask(rq.Describe("job", None, generation=generation, caller="beta"))
    assert found.tenant == "beta"
    await first.delete()
    with pytest.raises(Conflict):
        await host.ask(rq.Open("job", "root", "mirror", b"{}", exclusive=True))
    await host.ask(rq.Close("job", None, delete=True, generation=generation, caller="beta"))
    assert not await c.user.list()


@simulated(hosts=1)
async def test_delete_removes_an_opening_that_lands_just_before_its_bar(c):
    host = c.hosts["host-0"]
    ask, late = host.ask, [rq.Open("s", "default", "mirror", b"{}")]

    async def deliver_first(request):
        if isinstance(request, rq.Close) and late:
            await ask(late.pop())
        return await ask(request)

    host.ask = deliver_first
    await c.user.session("s").delete()
    assert not late
    with pytest.raises(NotFound):
        await c.user.session("s").status()


@simulated(hosts=1)
async def test_a_close_during_a_replay_keeps_the_true_count(c, monkeypatch):
    session = await c.user.open("mirror")
    await turn(session, 1)
    start, starting = LocalExecutor.start, asyncio.Event()

    def start_slowly(*args):
        starting.set()
        asyncio.get_running_loop().call_later(0.3, start, *args)

    monkeypatch.setattr(LocalExecutor, "start", start_slowly)
    await crash_hosts(c)
    await starting.wait()
    assert (await c.hosts["host-0"].ask(rq.Close(session.id, None))).unread == 0


@simulated(hosts=1, shards=1)
async def test_a_session_that_was_parked_for_blocking_shows_its_chats(c, monkeypatch):
    session = await c.user.open("chatter")
    await reach_state(session, "waiting")
    step = Playback._step

    def block_on_message(playback, entry):
        if entry is not None and entry.timing is None:
            c.runs["blocked"] += 1
            raise Blocking("it blocks")
        return step(playback, entry)

    monkeypatch.setattr(Playback, "_step", block_on_message)
    await session.send("go")
    await reach_state(session, "parked")
    assert (await session.chats())[0].message["content"] == "Be brief."
    assert c.runs["blocked"] == 1


async def test_a_failed_read_of_usage_does_not_open_a_spent_budget():
    today, failures = date(2031, 1, 1), [Unavailable("an election")]

    async def read_month(name):
        if failures:
            raise failures.pop()
        return [Used(name, "model", 1, 100, 0, 0, 1.0, today)]

    budgets = Budgets(Tenants({"a": TenantConfig(tokens_per_day=1)}), read_month, lambda: today)
    await budgets.refusal("a")
    assert await budgets.refusal("a")
