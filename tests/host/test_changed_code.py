"""A deploy ends no session: it parks, and a rollback brings it back."""

import asyncio
import random
from contextlib import suppress
from dataclasses import replace

import pytest

import stoker
from stoker.host.execution.local import LocalExecutor
from stoker.workflow.calls import Parked
from stoker.workflow.encoding.signatures import Signature
from tests.host.rig import reach_state, simulated, turn
from tests.host.test_shipping import deploy


def release(flaw=""):
    app = stoker.App("rig")
    app.code = f"with {flaw}"

    @app.tool
    async def work(seconds: int) -> int:
        if flaw == "refusal":
            raise Parked("mend the code")
        await asyncio.sleep(seconds)
        return seconds

    @app.agent
    async def main() -> None:
        stoker.emit(await stoker.receive(int))
        try:
            if flaw == "behind a clean-up":
                raise KeyError(flaw)
        finally:
            if flaw == "behind a clean-up":
                await work(0)
        if flaw == "return":
            return
        if flaw == "a call":
            await work(0)
        while True:
            if flaw == "failure":
                raise KeyError(flaw)
            if flaw == "giving up":
                raise stoker.Fail(flaw)
            call = work(await stoker.receive(int))
            if flaw == "in mid-work":
                raise KeyError(flaw)
            stoker.emit(await call)

    @app.agent
    async def parent() -> int:
        return await child()

    @app.agent
    async def child() -> int:
        await work(0)
        if flaw == "in a child":
            raise KeyError(flaw)
        return await work(60)

    return app


async def waiting_session(c):
    await deploy(c, release())
    session = await c.user.open("main")
    await turn(session, 0)
    return session


@pytest.mark.parametrize(
    ("flaw", "quiet_s"),
    [
        ("failure", 1), ("failure", 200), ("return", 3), ("return", 200), ("a call", 3),
        ("behind a clean-up", 0), ("behind a clean-up", 200), ("refusal", 1),
    ],
)  # fmt: skip
@simulated()
async def test_a_waiting_session_parks_until_the_rollback(c, flaw, quiet_s):
    session = await waiting_session(c)
    await asyncio.sleep(quiet_s)
    await deploy(c, release(flaw))
    await session.send(1)
    await reach_state(session, "parked")
    await asyncio.sleep(200)
    await deploy(c, release(flaw))
    await reach_state(session, "parked")
    await deploy(c, release())
    assert (await session.next_event()).value == 1


@simulated(hosts=1)
async def test_a_deploy_straight_after_a_turn_ends_no_session(c):
    session = await waiting_session(c)
    await asyncio.sleep(0.05)
    shards = c.hosts["host-0"]._owned_shards
    for shard in list(shards.managers):
        shards.give_up(shard)
    await asyncio.sleep(0.05)
    await deploy(c, release("return"))
    await reach_state(session, "parked")


@simulated()
async def test_working_sessions_park_until_the_rollback(c):
    session = await waiting_session(c)
    await session.send(60)
    parent = await c.user.open("parent")
    await asyncio.sleep(5)
    for flaw, broken in ("in mid-work", session), ("in a child", parent):
        await deploy(c, release(flaw))
        await reach_state(broken, "parked")
        assert "KeyError" in (await broken.status()).error.message
    await deploy(c, release())
    assert (await session.next_event()).value == await parent.result() == 60


@simulated()
async def test_a_working_session_parks_only_for_an_exception_that_is_new(c):
    def release(code, settings):
        app = stoker.App("rig")
        app.code = code

        @app.tool
        async def work(seconds: int) -> int:
            await asyncio.sleep(seconds)
            return seconds

        @app.agent
        async def main() -> int:
            try:
                return int("many")
            except ValueError:
                try:
                    return await work(settings["seconds"])
                finally:
                    await work(0)

        return app

    await deploy(c, release("first", {"seconds": 100}))
    session = await c.user.open("main")
    await asyncio.sleep(2)
    await deploy(c, release("harmless", {"seconds": 100}))
    await asyncio.sleep(10)
    assert (await session.status()).state == "working"
    await deploy(c, release("broken", {}))
    await reach_state(session, "parked")
    assert "KeyError" in (await session.status()).error.message
    await deploy(c, release("mended", {"seconds": 100}))
    assert await session.result() == 100


@pytest.mark.parametrize("seed", range(8))
@simulated()
async def test_no_run_of_deploys_and_rollbacks_changes_what_a_session_says(c, seed):
    rng, session = random.Random(seed), await waiting_session(c)
    flaws = ["harmless", "also harmless", "failure", "return", "a call", "behind a clean-up"]
    for number in range(1, 4):
        await asyncio.sleep(rng.choice([3, 3, 200]))
        for flaw in rng.choices(flaws, k=3):
            await deploy(c, release(flaw))
            await asyncio.sleep(rng.choice([0, 10]))
        await deploy(c, release())
        assert await turn(session, number) == number
        assert (await session.status()).events == number + 1


@pytest.mark.parametrize("other", [lambda: 0, lambda seconds, more: 0])
@simulated()
async def test_a_sandbox_with_other_parameters_fails_no_call(c, other):
    session = await waiting_session(c)
    routine = c.app.routines["work"]
    c.app.routines["work"] = replace(routine, signature=Signature("work", other))
    await session.send(1)
    await asyncio.sleep(20)
    assert (await session.status()).state == "working"
    c.app.routines["work"] = routine
    assert (await session.next_event()).value == 1


@pytest.mark.parametrize("parked_s", [0, 300])
@simulated()
async def test_a_rollback_of_sandboxes_alone_lifts_their_refusal(c, parked_s):
    session = await waiting_session(c)
    sandboxes = [name for name in c.running if name not in c.hosts]
    await deploy(c, release("refusal"), only=sandboxes)
    await session.send(1)
    await reach_state(session, "parked")
    await asyncio.sleep(parked_s)
    await deploy(c, release(), only=sandboxes)
    await asyncio.sleep(30)
    assert (await session.next_event()).value == 1


@simulated()
async def test_a_resume_accepts_a_failure_only_if_it_is_on_purpose(c):
    session = await waiting_session(c)
    await deploy(c, release("failure"))
    await reach_state(session, "parked")
    await session.resume()
    await asyncio.sleep(20)
    assert "raised KeyError" in (await session.status()).error.message
    await deploy(c, release("giving up"))
    await reach_state(session, "parked")
    await session.resume()
    await reach_state(session, "failed")


@simulated()
async def test_a_sandbox_that_lacks_a_tool_fails_no_call(c):
    session = await waiting_session(c)
    routine = c.app.routines.pop("work")
    await session.send(1)
    await asyncio.sleep(20)
    assert (await session.status()).state == "working"
    c.app.routines["work"] = routine
    assert (await session.next_event()).value == 1


@simulated()
async def test_a_restarted_child_does_not_answer_a_changed_call(c):
    def release(target):
        app = stoker.App("rig")
        app.code = target

        @app.agent
        async def child(target: str, again: bool = False) -> str:
            if not again:
                stoker.restart(target, True)
            await asyncio.sleep(60)
            return target

        @app.agent
        async def main() -> str:
            return await child(target)

        return app

    await deploy(c, release("production"))
    session = await c.user.open("main")
    await asyncio.sleep(2)
    await deploy(c, release("staging"))
    await reach_state(session, "parked")
    await deploy(c, release("production"))
    assert await session.result() == "production"


@simulated()
async def test_a_question_is_asked_again_only_if_its_type_changes(c):
    def release(kind):
        async def main() -> object:
            return await stoker.ask_user("How many?", returns=kind)

        (app := stoker.App("rig")).agent(main)
        return app

    await deploy(c, release(str))
    session = await c.user.open("main")
    await session.next_event()
    for kind, events in (str, 1), (int, 2):
        await deploy(c, release(kind))
        await asyncio.sleep(10)
        assert (await session.status()).events == events


def chatting(words, version="1", previous=(), named=True, formats=False, **was):
    app = stoker.App("rig", version, previous)
    app.code, model = words, app.model("model")
    system = app.prompt("system", words, **was) if named else words

    @app.agent
    async def main(chat: stoker.Chat | None = None) -> None:
        chat = chat or model.chat(system=system.format(who="Ann") if formats else system)
        await stoker.receive()
        stoker.emit(str(chat.history()[0]["content"]))
        stoker.restart(chat)

    app.check()
    return app


@pytest.mark.parametrize(
    ("old", "new", "sent"),
    [
        (chatting("Hi"), chatting("Hi {who}", formats=True), None),
        (chatting("Hi"), chatting("Hi {who}", "2", [chatting("Hi")], formats=True), "Hi"),
        (chatting("Hi"), chatting("See /orders/{order_number}"), "See /orders/{order_number}"),
        (chatting("Say {x}"), chatting("Write {x}"), "Write {x}"),
        (chatting("Hi", named=False), chatting("Hello", was="Hi"), "Hello"),
    ],
)
@simulated()
async def test_a_chat_that_a_restart_carried_has_words_that_a_release_meant(c, old, new, sent):
    await deploy(c, old)
    await turn(session := await c.user.open("main"), 0)
    await asyncio.sleep(2)
    await deploy(c, new)
    if sent is None:
        await reach_state(session, "parked")
    else:
        assert [await turn(session, n) for n in range(2)] == [sent, sent]


@pytest.mark.parametrize("flaw", ["return", "a call", "harmless"])
@simulated()
async def test_a_deploy_that_kills_a_host_straight_after_a_turn_ends_no_session(c, flaw):
    session = await waiting_session(c)
    await deploy(c, release(flaw))
    await asyncio.sleep(20)
    assert (await session.status()).state == ("waiting" if flaw == "harmless" else "parked")
    await deploy(c, release())
    assert await turn(session, 1) == 1


@simulated()
async def test_work_that_follows_an_event_beside_an_open_receive_survives_a_deploy(c):
    def release(code):
        app = stoker.App("rig")
        app.code = code

        @app.tool
        async def work() -> str:
            return await asyncio.sleep(60, "done")

        @app.agent
        async def main() -> str:
            stop = asyncio.ensure_future(stoker.receive())
            await stoker.emit("working")
            result = await work()
            stop.cancel()
            return result

        return app

    await deploy(c, release("first"))
    await (session := await c.user.open("main")).next_event()
    await deploy(c, release("harmless"))
    assert await session.result() == "done"


@pytest.mark.parametrize("is_read_late", [False, True])
@simulated()
async def test_a_failure_that_a_deploy_stops_catching_parks_behind_a_clean_up(c, is_read_late):
    def release(code, caught):
        app = stoker.App("rig")
        app.code = code

        @app.tool
        async def work(seconds: int) -> float:
            return await asyncio.sleep(seconds, 60 / seconds)

        @app.agent
        async def main() -> float:
            try:
                with suppress(*caught):
                    failing = work(0)
                    await asyncio.sleep(2 * is_read_late)
                    await failing
            finally:
                result = await work(60)
            return result

        return app

    await deploy(c, release("first", [stoker.CallFailed]))
    session = await c.user.open("main")
    await asyncio.sleep(10)
    await deploy(c, release("broken", []))
    await reach_state(session, "parked")
    await deploy(c, release("mended", [stoker.CallFailed]))
    assert await session.result() == 1


@pytest.mark.parametrize("news", ["message", "sleep"])
@simulated(hosts=1)
async def test_one_agents_news_does_not_spare_another_its_trial(c, monkeypatch, news):
    def release(code):
        app = stoker.App("rig")
        app.code = code

        @app.tool
        async def pay() -> None:
            c.runs["paid"] += 1

        @app.agent
        async def approve() -> None:
            if code == "bad" or await stoker.ask_user("Pay?", returns=bool):
                await pay()

        @app.agent
        async def main() -> None:
            job = approve()
            await (stoker.receive(str) if news == "message" else asyncio.sleep(40))
            await job

        return app

    def start_child_late(self, order, start=LocalExecutor.start):
        is_late = order.task.start.name == "approve"
        asyncio.get_running_loop().call_later(3 * is_late, start, self, order)

    monkeypatch.setattr(LocalExecutor, "start", start_child_late)
    await deploy(c, release("good"))
    session = await c.user.open("main")
    await asyncio.sleep(10)
    c.app = release("bad")
    await c.fault("kill", "host", ["host-0"], 40)
    await session.send("hello")
    for _ in range(2):
        await reach_state(session, "parked")
        await asyncio.sleep(5)
        await deploy(c, release("bad"))
    await asyncio.sleep(20)
    assert not c.runs["paid"]
