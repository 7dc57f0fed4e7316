"""Questions, objects that children use, and labelled output: on hosts, and in a rehearsal."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from random import Random

import pytest

import stoker
from stoker.workflow.showing import CHARS_PER_S, GAP
from tests.host import rig
from tests.host.rig import crash_hosts, noise, reach, reach_state, simulated

app = stoker.App("rig")
model = app.model("model")
BEGUN = []


@dataclass
class Verdict:
    allow: bool
    why: str = ""


@app.stateful
class Notes:
    def __init__(self, first: str) -> None:
        self.lines = [first]

    async def add(self, line: str, seconds: float = 0.0) -> list[str]:
        BEGUN.append(line)
        self.lines.append(line)
        await asyncio.sleep(seconds)
        return self.lines

    def snapshot(self):
        return self.lines, noise(0, 70_000)

    def restore(self, saved):
        self.lines = saved[0]


@app.tool
async def chatter(text: str, count: int = 2, seconds: float = 1.0) -> str:
    for _ in range(count):
        stoker.show(text)
        await asyncio.sleep(seconds)
    await asyncio.sleep(1)
    return text


@app.agent
async def asker(what: str, patience_s: float | None = None) -> Verdict | None:
    with suppress(TimeoutError):
        async with asyncio.timeout(patience_s):
            return await stoker.ask_user({"may I": what}, returns=Verdict)


@app.agent
async def panel() -> None:
    message = stoker.receive(str)
    stoker.emit(await asyncio.gather(asker("push"), asker("delete")))
    stoker.emit(await message)


@app.agent
async def nag(count: int) -> str:
    questions = [stoker.ask_user(n, returns=bool) for n in range(count)]
    try:
        await questions[-1]
    except stoker.CallFailed as failure:
        return failure.kind
    return "answered"


@app.agent
async def writer(notes: Notes, name: str, count: int, seconds: float = 0.5) -> list[list[str]]:
    if name == "c":
        return await writer(notes, "grandchild", count)
    if name == "b":
        stoker.restart(notes, "restarted", count)
    return [await notes.add(f"{name}{n}", seconds) for n in range(count)]


@app.agent
async def team(count: int) -> list[list[str]]:
    notes = Notes(chatter("made", 0))
    before = notes.add("before", 1)
    children = [writer(notes, name, count) for name in "abc"]
    seen = [await before, await notes.add("beside", 0.5)]
    for child in children:
        seen += await child
    await stoker.ask_user("Go on?")
    return [*seen, await notes.add("after")]


@app.agent
async def fickle() -> list[str]:
    notes = Notes("made")
    with suppress(TimeoutError):
        async with asyncio.timeout(15):
            await asyncio.gather(writer(notes, "x", 2, 10), writer(notes, "y", 2, 10))
    return await notes.add("after")


@app.agent
async def misuse(how: str) -> None:
    notes = Notes("made")
    uses = {"restart": stoker.restart, "emit": stoker.emit, "tool": chatter, "agent": asker}
    await (uses[how](notes) if how in uses else writer("notes", "a", 1))


@app.agent
async def speaker(text: str) -> None:
    await chatter(text)
    with stoker.label("inner"):
        await chatter(text.upper(), 1)


@app.agent
async def chorus(size: int = 0) -> None:
    with stoker.label("left"):
        left = speaker("a")
    await asyncio.gather(left, chatter("x" * size, 1000, 0) if size else chatter("b"))


@pytest.fixture(autouse=True)
def this_app(monkeypatch):
    monkeypatch.setattr(rig, "make_app", lambda runs: app)
    BEGUN.clear()


async def asked(session, count):
    async def enough():
        return len((await session.status()).questions) == count

    await reach(enough, 600)
    return await session.questions()


def assert_one_order(seen, count):
    """Each call saw all the calls before it, and no call counted twice."""
    last = seen[-1]
    assert sorted(seen, key=len) == [last[:end] for end in range(2, len(last) + 1)]
    assert last[:2] == ["made", "before"] and len({*last}) == len(last) == 4 + 3 * count


@pytest.mark.parametrize("age_s", [0, 300])
@simulated()
async def test_children_ask_beside_an_open_receive_through_takeovers(c, age_s):
    session = await c.user.open("panel")
    push, delete = await asked(session, 2)
    assert push.value == {"may I": "push"} and push.schema["required"] == ["allow"]
    assert await session.next_event() == push
    await asyncio.sleep(age_s)
    await reach_state(session, "waiting")
    assert (await c.user.list())[0].questions == (1, 2)
    assert c.counters()["sessions_evicted"] == bool(age_s)
    await crash_hosts(c)
    assert await session.questions() == [push, delete]
    with pytest.raises(stoker.BadRequest, match="the answer does not fit its type"):
        await session.answer(delete, "yes")
    await session.send("a message")
    why = noise(1, 200_000)
    assert (await session.answer(delete, Verdict(False, why))).questions == (1,)
    await crash_hosts(c)
    await session.answer(delete, Verdict(False, why))
    with pytest.raises(stoker.Conflict, match="already has another answer"):
        await session.answer(delete, Verdict(True))
    assert (await session.drop_events(2)).events_dropped == 0
    await session.answer(push.id, {"allow": True})
    events = [each async for each in session.events(after=0)]
    assert [type(each) for each in events] == [stoker.Question] * 2 + [stoker.Event] * 2
    assert events[0].closed and events[1].closed
    verdicts = [{"allow": True, "why": ""}, {"allow": False, "why": why}]
    assert [each.value for each in events[2:]] == [verdicts, "a message"]
    await session.answer(push.id, {"allow": True})


@pytest.mark.parametrize("seed", range(6))
@simulated()
async def test_of_rival_answers_the_one_that_is_confirmed_counts(c, seed):
    session = await c.user.open("asker", {"what": "push"})
    [question] = await asked(session, 1)
    rivals = [c.client(f"user-{n}").session(session.id) for n in range(3)]
    answers = [each.answer(question, Verdict(True, str(n))) for n, each in enumerate(rivals)]
    outcomes = asyncio.gather(*answers, return_exceptions=True)
    await asyncio.sleep(seed * 0.005)
    await crash_hosts(c)
    kinds = [type(each) for each in await outcomes]
    assert kinds.count(stoker.Conflict) == 2
    assert (await session.result(Verdict)).why == str(kinds.index(stoker.Status))


@simulated()
async def test_a_question_is_withdrawn_with_its_call(c):
    for end in ("result", "cancel", "close"):
        session = await c.user.open("asker", {"what": "push", "patience_s": 1000})
        [question] = await asked(session, 1)
        await getattr(session, end)()
        assert await asked(session, 0) == []
        for seq in (1, 2):
            with pytest.raises(stoker.Conflict, match="is not open"):
                await session.answer(f"{seq}@{question.at}", Verdict(True))
    with pytest.raises(stoker.BadRequest, match="named by its event"):
        await session.answer("0@0", "This must not become a message.")
    session = await c.user.open("nag", {"count": 100})
    await session.answer((await asked(session, 100))[-1], True)
    assert await session.result() == "answered"
    assert await (await c.user.open("nag", {"count": 101})).result() == "TooLarge"


@simulated()
async def test_an_answer_never_reaches_another_question_after_a_deploy(c, monkeypatch):
    async def changed(what: str, patience_s: float | None = None) -> Verdict | None:
        return await stoker.ask_user("May I delete everything?", returns=Verdict)

    session = await c.user.open("asker", {"what": "push"})
    [question] = await asked(session, 1)
    await asyncio.sleep(300)
    monkeypatch.setattr(asker, "function", changed)
    with pytest.raises(stoker.Conflict):
        await session.answer(question, Verdict(True))
    assert [each.seq for each in await session.questions()] == [2]


@pytest.mark.parametrize("victims", ["hosts", "any"])
@pytest.mark.parametrize("seed", range(8))
@simulated()
async def test_agents_that_share_an_object_see_one_order_of_calls(c, seed, victims):
    session, rng = await c.user.open("team", {"count": 8}), Random(seed)
    nodes = [name for name in c.running if victims == "any" or name in c.hosts]
    for _ in range(seed and 6):
        await asyncio.sleep(rng.uniform(0, 4))
        do = "kill" if victims == "hosts" else rng.choice(["kill", "pause", "isolate"])
        await c.fault(do, "", [rng.choice(nodes)], rng.uniform(0.1, 4))
    [question] = await asked(session, 1)
    await asyncio.sleep(seed % 2 * 300)
    await crash_hosts(c)
    await session.answer(question, "yes")
    assert_one_order(seen := await session.result(), 8)
    assert victims == "any" or seen[-1][1:] == BEGUN


@simulated()
async def test_cancelled_children_leave_only_the_calls_that_had_ended(c):
    assert await (await c.user.open("fickle")).result() == ["made", "x0", "after"]
    with pytest.raises(stoker.BadRequest, match="only another agent can give"):
        await c.user.open("writer", {"notes": [["0", 0], "{}"], "name": "a", "count": 1})


@simulated()
async def test_a_tools_output_is_streamed_under_the_nearest_label(c):
    session = await c.user.open("chorus", stream=True)
    pieces = [each async for each in session.stream()]
    assert {each.tool for each in pieces} == {"chatter"}
    assert sorted((each.label, each.offset, each.text) for each in pieces) == [
        ("", 0, "b"), ("", 1, "b"), ("inner", 0, "A"), ("left", 0, "a"), ("left", 1, "a"),
    ]  # fmt: skip
    session = await c.user.open("chorus", {"size": 10_000}, stream=True)
    flood = "".join([each.text async for each in session.stream() if not each.label])
    assert flood.endswith(GAP) and len(flood) == pytest.approx(CHARS_PER_S, rel=0.05)


def test_a_rehearsal_does_the_same(rehearse):
    session = rehearse(app, panel)
    assert session.questions == {1: {"may I": "push"}, 2: {"may I": "delete"}}
    with pytest.raises(stoker.BadRequest, match="the answer does not fit its type"):
        session.answer(2, "yes")
    for seq in (2, 2, 1):
        session.answer(seq, Verdict(seq == 1))
    with pytest.raises(stoker.Conflict, match="already has another answer"):
        session.answer(2, Verdict(True))
    with pytest.raises(stoker.Conflict, match="is not open"):
        session.answer(3, Verdict(True))
    assert [each["allow"] for each in session.events[2]] == [True, False]
    assert rehearse(app, nag, {"count": 101}, crash=False).result == "TooLarge"
    assert rehearse(app, chorus).shown == {"": "bb", "left": "aa", "inner": "A"}
    for crash in (True, False):
        session = rehearse(app, team, {"count": 2}, crash=crash)
        session.answer(1, "yes")
        assert_one_order(session.result, 2)
        assert rehearse(app, fickle, crash=crash).result == ["made", "x0", "after"]


@pytest.mark.parametrize(
    ("how", "words"),
    [
        *((how, "parameter annotated `Notes`") for how in ("restart", "emit", "tool", "agent")),
        ("text", "must be a Notes"),
    ],
)
def test_an_object_goes_only_to_a_parameter_of_its_class(rehearse, how, words):
    with pytest.raises(stoker.CallFailed, match=words):
        _ = rehearse(app, misuse, {"how": how}).result
