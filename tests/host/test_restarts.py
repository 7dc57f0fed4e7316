"""A restart carries chats and objects, writes little, and lets a session take new code."""

import asyncio
import warnings
from collections import Counter
from functools import wraps

import pytest

import stoker
from stoker.cluster.data.sessions import LiveSession
from stoker.cluster.upgrade import check_sessions
from stoker.host.core.dispatch import Dispatch
from stoker.host.core.proposals import Proposals
from stoker.host.storage.history import weight
from stoker.host.storage.records import Restarted
from stoker.protocol.transcript import Transcript
from tests.host.rig import crash_hosts, make_app, noise, reach_state, simulated, stored_bytes, turn
from tests.host.test_shipping import broken, deploy

SIZE = 4000


def release(runs, version="1", previous=(), step=1, **options):
    app = stoker.App("rig", version, previous, **options)
    model = app.model("model")

    @app.stateful
    class Tally:
        def __init__(self) -> None:
            self.total = 0

        def snapshot(self) -> bytes:
            return b"%d" % self.total

        def restore(self, saved: bytes) -> None:
            runs["restored"] += 1
            self.total = int(saved)

        async def add(self) -> int:
            self.total += self._step()
            return self.total

        def _step(self) -> int:
            return step

    @app.agent
    async def helper(chat: stoker.Chat, tally: Tally) -> str:
        return f"{await chat.ask('child')} {await tally.add()}"

    @app.agent
    async def main(chat: stoker.Chat | None = None, tally: Tally | None = None) -> None:
        chat, tally = chat or model.chat("system"), tally or Tally()
        match await stoker.receive(str):
            case "child":
                stoker.emit(await helper(chat, tally))
            case "cut":
                chat.truncate(1)
                stoker.emit("cut")
            case "forget":
                stoker.emit("forgotten")
                stoker.restart(chat)
            case text:
                chat.add(noise(text, SIZE))
                stoker.emit(f"{await chat.ask(text)} {await tally.add()}")
        stoker.restart(chat, tally)

    @app.agent
    async def lister(count: int = 0, items: list[str] | None = None) -> None:
        items = [*(items or ()), noise(await stoker.receive(str), SIZE)]
        stoker.emit([count, [item[:8] for item in items]])
        stoker.restart(count + 1, items[-20:])

    return app


@pytest.fixture
def noted(monkeypatch):
    """The weight of each restart's record, and each prompt that a controller is sent."""
    noted, propose, prompt = {"restarts": [], "prompts": []}, Proposals.propose, Dispatch._prompt

    def proposing(self, session, record):
        noted["restarts"] += [weight(record)] * (type(record) is Restarted)
        propose(self, session, record)

    def prompting(self, step, whole):
        noted["prompts"].append(prompt(self, step, whole))
        return noted["prompts"][-1]

    monkeypatch.setattr(Proposals, "propose", proposing)
    monkeypatch.setattr(Dispatch, "_prompt", prompting)
    return noted


async def opened(c, agent="main", **options):
    await deploy(c, release(c.runs, **options))
    return await c.user.open(agent)


@pytest.mark.parametrize("between", ["nothing", "eviction", "crash"])
@simulated()
async def test_a_restart_writes_and_sends_only_what_its_turn_added(c, between, noted):
    session = await opened(c)
    for n in range(1, 9):
        assert await turn(session, f"m{n}") == f"{3 * n}:m{n} {n}"
        if between == "crash":
            await crash_hosts(c)
        await asyncio.sleep(200 * (between == "eviction"))
    assert max(noted["restarts"]) < SIZE + 1000
    assert len({each.chat for each in noted["prompts"]}) == 1
    assert [len(each.messages) for each in noted["prompts"]] == [3] + [2] * 7
    assert c.runs["restored"] == 0 or between != "nothing"


@pytest.mark.parametrize("is_lost", [False, True])
@simulated()
async def test_a_child_sends_only_what_its_server_lacks(c, is_lost, noted, monkeypatch):
    monkeypatch.setattr(
        Dispatch, "place", lambda self, step: self._servers["model-0" if step.chat else "box-0"]
    )
    session = await opened(c)
    for n in range(5):
        await turn(session, f"m{n}")
    if is_lost:
        monkeypatch.setattr(Transcript, "starts_with", lambda *_: False)
    noted["prompts"].clear()
    assert await turn(session, "child") == "17:child 6"
    assert [len(each.messages) for each in noted["prompts"]] == [1] + [17] * is_lost


@simulated()
async def test_what_was_carried_can_be_lent_to_children(c):
    session = await opened(c)
    answers = []
    for message in "a", "child", "b", "child", "child", "c":
        answers.append(await turn(session, message))
        await c.fault("kill", "host", list(c.running), 0.5)
    assert answers == ["3:a 1", "5:child 2", "6:b 3", "8:child 4", "8:child 5", "9:c 6"]


@pytest.mark.parametrize("idle_s", [1, 200])
@simulated()
async def test_an_operator_can_read_a_carried_chat(c, idle_s):
    session = await opened(c)
    await turn(session, "a")
    await asyncio.sleep(idle_s)
    assert [each.message["content"] for each in (await session.chats())[2:]] == ["a", "3:a"]


@simulated()
async def test_a_restart_frees_what_it_does_not_carry(c):
    session = await opened(c)
    for n in range(40):
        await turn(session, f"m{n}")
    await asyncio.sleep(200)
    before = stored_bytes(c)
    assert [await turn(session, it) for it in ("cut", "forget", "a")] == [
        "cut",
        "forgotten",
        "3:a 1",
    ]
    await asyncio.sleep(300)
    assert stored_bytes(c) < before / 3


@simulated()
async def test_other_arguments_are_stored_as_their_changes(c, noted):
    session = await opened(c, "lister")
    for n in range(30):
        held = [noise(f"m{m}", SIZE)[:8] for m in range(max(n - 20, 0), n + 1)]
        assert await turn(session, f"m{n}") == [n, held]
        await asyncio.sleep(200 * (n % 7 == 0))
    assert max(noted["restarts"]) < SIZE + 4000


@pytest.mark.parametrize("idle_s", [0, 200])
@pytest.mark.parametrize("keeps_old", [True, False])
@simulated()
async def test_the_next_turn_runs_the_newest_version_and_its_classes(c, idle_s, keeps_old):
    session = await opened(c)
    assert await turn(session, "a") == "3:a 1"
    await asyncio.sleep(idle_s + 1)
    await deploy(c, release(c.runs, "2", [release(c.runs)] * keeps_old, step=10))
    assert not await broken(c)
    assert await turn(session, "b") == "6:b 11"
    assert (await session.status()).version == "2"
    await asyncio.sleep(1)
    await deploy(c, release(c.runs))
    assert await turn(session, "c") == "9:c 12"


@simulated()
async def test_a_session_moves_only_once_every_node_has_the_version(c):
    session = await opened(c)
    await turn(session, "a")
    hosts = list(c.hosts)
    others = [name for name in c.running if name not in hosts]
    newer = release(c.runs, "2", [release(c.runs)], step=10)
    await deploy(c, newer, [*hosts, *others[1:]])
    assert await turn(session, "b") == "6:b 2"
    await asyncio.sleep(1)
    assert (await c.user.overview()).old_versions == {"1": (0, 1)}
    await deploy(c, newer, others[:1])
    assert await turn(session, "c") == "9:c 12"


@simulated()
async def test_a_live_object_never_serves_another_versions_method(c, monkeypatch):
    """The host gives up the sandbox at a switch, but may be lost before it can."""
    session = await opened(c)
    await turn(session, "a")
    older = release(c.runs)
    await deploy(c, release(c.runs, "2", [older], step=10, upgrade_at_restart=False))
    assert await turn(session, "b") == "6:b 2"
    monkeypatch.setattr("stoker.host.core.bindings.Bindings.release", lambda *_: None)
    await deploy(c, release(c.runs, "2", [release(c.runs)], step=10), list(c.hosts))
    assert await turn(session, "c") == "9:c 12"


@simulated()
async def test_a_session_that_new_code_cannot_take_stays_or_parks(c):
    def other(previous):
        app = stoker.App("rig", "2", previous)

        @app.agent
        async def main(chat: stoker.Chat | None = None) -> None: ...

        return app

    session = await opened(c)
    await turn(session, "a")
    await deploy(c, other([release(c.runs)]))
    assert await turn(session, "b") == "6:b 2"
    await asyncio.sleep(200)
    await deploy(c, other([]))
    assert await broken(c)
    await session.send("c")
    await reach_state(session, "parked")
    assert "has no parameter 'tally'" in (await session.status()).error.message
    await deploy(c, release(c.runs))
    assert (await session.next_event()).value == "9:c 3"


@pytest.mark.parametrize("raises", [False, True])
@simulated()
async def test_a_version_that_would_end_a_waiting_session_parks_it_until_a_rollback(c, raises):
    session = await opened(c)
    await turn(session, "a")
    await asyncio.sleep(200)
    newer = release(c.runs, "2", [release(c.runs)])
    handle = newer.agents["main"]

    @wraps(handle.function)
    async def ending(*args, **options):
        if raises:
            raise KeyError("oops")

    handle.function = ending
    await deploy(c, newer)
    await session.send("b")
    for _ in range(2):
        await reach_state(session, "parked")
        await crash_hosts(c)
    await deploy(c, release(c.runs))
    assert (await session.next_event()).value == "6:b 2"


@simulated()
async def test_the_upgrade_check_says_when_a_version_can_be_dropped(c):
    session = await opened(c)
    await turn(session, "a")
    fresh = await c.user.open("main")
    await asyncio.sleep(1)
    shards = (shard for host in c.hosts.values() for shard in host._rt.shards.values())
    live = {
        key: LiveSession(key, each.history, True)
        for shard in shards
        for key, each in shard.sessions.items()
    }
    restarted = [each for key, each in live.items() if fresh.id not in key]
    newer = release(c.runs, "2", [release(c.runs)])
    assert check_sessions(live.values(), newer).needed_by == {"1": 1}
    assert check_sessions(restarted, newer).needed_by == {"1": 0}
    assert not check_sessions(restarted, release(c.runs, "2")).would_park
    pinning = release(c.runs, "2", upgrade_at_restart=False)
    assert "upgrade_at_restart" in check_sessions(restarted, pinning).would_park[0].reason


def test_a_rehearsal_names_an_agent_whose_replay_grows_slow(rehearse, monkeypatch):
    monkeypatch.setattr("stoker.testing.host.SLOW_REPLAY_S", 0.0)
    app = make_app(Counter())
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        session = rehearse(app, "talker", {"shed": True}, models={"model": lambda _: "ok"})
        for message in "abc":
            session.send(message)
    (session := rehearse(app, "mirror")).send("a")
    with pytest.warns(UserWarning, match="The agent mirror takes"):
        session.send("b")


def test_a_rehearsal_carries_chats_and_objects(rehearse):
    app = release(Counter())
    session = rehearse(app, "main", models={"model": lambda request: str(len(request.messages))})
    for message in "a", "child", "b", "forget", "c":
        session.send(message)
    assert session.events == ["3 1", "5 2", "6 3", "forgotten", "9 1"]
