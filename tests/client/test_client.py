"""The client against a real host, over HTTP and with no sockets."""

import asyncio
import math
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import date
from pathlib import Path
from random import Random

import pydantic
import pytest
from msgspec import Raw

from stoker.client import AsyncClient, Client, Provisional, SessionEnded, SessionFailed
from stoker.errors import BadRequest, ConfigError, Conflict, NotFound, TooLarge
from tests.api.app import Point
from tests.api.rig import running, running_aside


@pytest.fixture(params=["http", "direct"])
async def client(request):
    async with (
        running() as rig,
        AsyncClient(rig.url if request.param == "http" else rig.host) as client,
    ):
        yield client


async def test_values_keep_their_types(client):
    class Model(pydantic.BaseModel):
        x: int
        y: int

    session = await client.open("mirror", {"point": Model(x=1, y=2)})
    assert await session.result(Point) == Point(2, 1)
    assert await session.result(Model) == Model(x=2, y=1)
    assert await session.result() == {"x": 2, "y": 1}
    assert (await session.next_event(Point)).value == Point(1, 2)
    with pytest.raises(BadRequest, match="the result does not fit"):
        await session.result(int)


async def test_an_answer_reaches_no_other_question_with_its_number(client):
    """A restore from a backup numbers later questions again."""
    session = await client.open("survey")
    question = await session.next_event()
    with pytest.raises(Conflict, match="asked at another time"):
        await session.answer(replace(question, at=question.at - 1), Point(0, 0))
    with pytest.raises(BadRequest, match="not a question's id"):
        await session.answer(question.seq, Point(0, 0))
    await session.answer(question.id, Point(1, 2))
    with pytest.raises(Conflict, match="asked at another time"):
        await session.answer(replace(question, at=question.at - 1), Point(1, 2))
    assert (await session.next_event(Point)).value == Point(1, 2)


async def test_opening_again_rejoins_unless_the_arguments_differ(client):
    first = await client.open("same", {"value": 1}, id="a:b@c")
    again = await client.open("same", {"value": 1}, id="a:b@c")
    assert (await first.status()).created_at == (await again.status()).created_at
    with pytest.raises(Conflict):
        await client.open("same", {"value": 2}, id="a:b@c")


async def test_a_conversation(client):
    session = await client.open("echo")
    for message_id, text in [("1", "one"), ("1", "one"), ("2", "two\nlines\r\n\n"), ("3", "bye")]:
        await session.send(text, id=message_id)
    assert (await session.next_event(str)).value == "one"
    assert [(e.seq, e.value) async for e in session.events(str)] == [(2, "two\nlines\r\n\n")]
    assert await session.result(int) == 2
    with pytest.raises(SessionEnded, match="is done"):
        await session.next_event()
    with pytest.raises(Conflict):
        await session.send("too late")


async def test_more_events_than_fit_a_page_all_arrive(client):
    session = await client.open("count", {"to": 2500})
    await session.result()
    assert [(await session.next_event()).value for _ in range(2500)] == list(range(1, 2501))
    assert [event.value async for event in session.events(after=7)] == list(range(8, 2501))


async def test_a_value_of_several_megabytes(client):
    text = 'é"\\' * 1_000_000
    session = await client.open("echo")
    await session.send(text)
    await session.send("bye")
    assert [event.value async for event in session.events()] == [text]


async def test_a_failure_comes_after_the_events_before_it(client):
    session = await client.open("fail", {"message": "no luck"})
    seen = []
    with pytest.raises(SessionFailed, match="ValueError: no luck"):
        async for event in session.events():
            seen.append(event.value)
    assert seen == ["about to fail"]
    with pytest.raises(SessionFailed) as failure:
        await session.result()
    assert failure.value.status.error.kind == "ValueError"


@pytest.mark.parametrize(("verb", "state"), [("cancel", "cancelled"), ("close", "closed")])
async def test_stopping_a_session_ends_its_streams(client, verb, state):
    session = await client.open("echo")
    following = asyncio.ensure_future(anext(session.events(), "ended"))
    await getattr(session, verb)()
    assert await following == "ended"
    with pytest.raises(SessionFailed, match=state):
        await session.result()


async def test_tokens_add_up_to_the_reply(client):
    session = await client.open("talk", {"prompt": "hello"}, stream=True)
    pieces = [item async for item in session.stream() if isinstance(item, Provisional)]
    assert pieces
    assert (await session.result(str)).startswith("".join(piece.text for piece in pieces))


async def test_listing_goes_through_every_page(client, monkeypatch):
    monkeypatch.setattr("stoker.client.asynchronous.PAGE_SESSIONS_MAX", 4)
    ids = [f"s{number:02}" for number in range(12)]
    await asyncio.gather(*(client.open("echo", id=id, tenant=f"t{id[-1]}") for id in ids))
    assert [status.id for status in await client.list()] == ids
    assert [status.id for status in await client.list(limit=6)] == ids[:6]
    assert [status.id for status in await client.list(tenant="t1")] == ["s01", "s11"]
    assert await client.list(state="failed") == []


async def test_the_timeline_follows_the_slowest_agent(client):
    session = await client.open("team", {"naps": [[0.0], [0.2, 0.2, 0.2], [0.0]]})
    await session.result()
    turn = (await session.timeline()).turn
    assert [f.id for f in turn.futures if f.critical] == ["0.1", "0.1.0", "0.1.1", "0.1.2"]
    assert turn.finished
    assert turn.critical.service_s >= 0.59


async def test_operators_requests(client, until):
    async def sandboxes():
        return [each for each in (await client.stats()).instances if each.pool == "sandbox"]

    await until(sandboxes)
    await client.drain("box-0")

    async def draining():
        return "draining" in [each.state for each in await sandboxes()]

    await until(draining)
    assert await client.drain("box-0", undo=True) == 0
    assert (await client.overview()).app == "counter"
    with pytest.raises(NotFound):
        await client.drain("no/such one")


async def test_bad_input_is_named(client):
    deep = []
    for _ in range(70):
        deep = [deep]
    with pytest.raises(NotFound, match="nobody"):
        await client.open("nobody")
    with pytest.raises(BadRequest, match="point"):
        await client.open("mirror", {"point": 3})
    with pytest.raises(BadRequest, match="cannot be encoded"):
        await client.open("same", {"value": object()})
    with pytest.raises(TooLarge, match="64 levels"):
        await client.open("same", {"value": deep})
    with pytest.raises(NotFound, match="ghost"):
        await anext(client.session("ghost").events())
    for id in ("", "..", "a/b", "a b", "x" * 129, "a\n"):
        with pytest.raises(BadRequest, match="session id"):
            await client.open("same", id=id)


class Reading(pydantic.BaseModel):
    level: float | None


async def test_a_number_that_json_lacks_is_refused_and_not_sent_as_null(client):
    session = await client.open("echo")
    for value in (math.nan, [{"x": math.inf}], Point(math.nan, 1), Reading(level=math.nan)):
        with pytest.raises(BadRequest, match="NaN"):
            await session.send(value)
        with pytest.raises(BadRequest, match="NaN"):
            await client.open("same", {"value": value})
    with pytest.raises(BadRequest, match="base64"):
        await client.open("same", {"value": b"a"})
    await session.send({date(2024, 2, 1): [Reading(level=None), Path("a"), Raw(b"null")]})
    sent = {"2024-02-01": [{"level": None}, "a", None]}
    assert (await session.next_event()).value == sent


def test_a_token_of_two_lines_is_refused_without_being_repeated():
    with pytest.raises(ConfigError, match=r"^a token is one line of text$"):
        AsyncClient("localhost", token="secret\nmore")


@pytest.mark.parametrize("address", ["", "ftp://localhost", "http://me:secret@localhost", "[::"])
def test_a_wrong_address_is_refused_without_being_repeated(address):
    with pytest.raises(ConfigError) as error:
        AsyncClient(address)
    assert "secret" not in str(error.value)


async def test_ids_come_from_the_seed():
    ids = []
    for _ in range(2):
        async with running() as rig, AsyncClient(rig.host, rng=Random(5)) as client:
            ids.append((await client.open("same")).id)
    assert ids[0] == ids[1]


def test_the_blocking_client_may_be_shared_between_threads():
    with running_aside() as rig, Client(rig.url) as client:

        def converse(number):
            session = client.open("echo")
            with pytest.raises(TimeoutError):
                session.next_event(timeout_s=0.01)
            session.send(number)
            first = next(session.events(int))  # The stream is dropped half-way.
            session.send("bye")
            return first.value, list(session.events()), session.result(int)

        with ThreadPoolExecutor(4) as threads:
            assert list(threads.map(converse, range(8))) == [(n, [], 1) for n in range(8)]
        assert len(client.list(state="done")) == 8
    with pytest.raises(RuntimeError, match="closed"):
        client.list()


def test_a_script_that_never_closes_its_client_ends_quietly():
    script = "import stoker, sys; print(stoker.Client(sys.argv[1]).open('same').result())"
    with running_aside() as rig:
        ended = subprocess.run([sys.executable, "-c", script, rig.url], capture_output=True)
    assert (ended.stdout, ended.stderr) == (b"None\n", b"")
