"""Deploys under live sessions: reworded prompts, newer versions, and code that breaks them."""

import asyncio

import pytest

import stoker
from tests.host.rig import crash_hosts, reach, reach_state, simulated, stored, turn


def release(words="old", version="1", previous=(), plain=False, then=None, **options):
    app = stoker.App("rig", version, previous, **options)
    model, prompt = app.model("model"), app.prompt("ask", words + " {text}")

    @app.agent
    async def child() -> None:
        await model.ask(words if plain else prompt)
        await asyncio.sleep(5000)

    @app.agent
    async def parent() -> None:
        await child()

    @app.agent
    async def main(chat: stoker.Chat | None = None) -> None:
        chat = chat or model.chat()
        while (text := await stoker.receive(str)) != "restart":
            stoker.emit(await chat.ask(f"{words} {text}" if plain else prompt.format(text=text)))
            if then:
                then()
        stoker.restart(chat)

    return app


async def deploy(c, app, only=None):
    c.app = app
    await c.fault("kill", "host", only or list(c.running), 0.5)
    await asyncio.sleep(5)


async def broken(c):
    return [each for each in (await c.user.overview()).warnings if "deployed code" in each]


@pytest.mark.parametrize("idle_s", [0, 200])
@simulated()
async def test_a_live_session_gets_a_reworded_prompt_at_its_next_call(c, idle_s):
    await deploy(c, release("old"))
    session = await c.user.open("main")
    assert await turn(session, "a") == "1:old a"
    await asyncio.sleep(idle_s)
    await deploy(c, release("new"))
    assert not await broken(c)
    assert await turn(session, "b") == "3:new b"
    await deploy(c, release("old"))
    assert await turn(session, "c") == "5:old c"


@pytest.mark.parametrize("moves", [True, False])
@simulated()
async def test_a_restart_takes_the_newest_version_once_every_node_has_it(c, moves):
    await deploy(c, release("v1", plain=True))
    session = await c.user.open("main")
    assert await turn(session, "a") == "1:v1 a"
    newer = release("v2", "2", [release("v1", plain=True)], True, upgrade_at_restart=moves)
    await deploy(c, newer, only=list(c.hosts))
    await session.send("restart")
    assert await turn(session, "b") == "3:v1 b"
    await deploy(c, newer)
    assert await turn(session, "c") == "5:v1 c"
    await session.send("restart")
    version = "2" if moves else "1"
    for count, idle_s in (7, 0), (9, 200), (11, 0):
        assert await turn(session, "d") == f"{count}:v{version} d"
        await asyncio.sleep(idle_s)
        await crash_hosts(c)
        assert [each.version for each in await c.user.list()] == [version]


@pytest.mark.parametrize(
    ("agent", "bad", "said"),
    [
        ("main", {"words": "new"}, "main strayed from its journal"),
        ("parent", {"words": "new"}, "child strayed from its journal"),
        ("main", {"version": "2"}, "App(previous=[...])"),
        ("main", {"then": lambda: 1 / 0}, "it would fail with ZeroDivisionError"),
    ],
)
@simulated()
async def test_status_warns_of_waiting_sessions_that_a_deploy_has_broken(c, agent, bad, said):
    await deploy(c, release(plain=True))
    session = await c.user.open(agent, id="idle")
    if agent == "main":
        await turn(session, "a")
    await asyncio.sleep(200)
    before = stored(c)
    await deploy(c, release(plain=True, **bad))
    (warning,) = await broken(c)
    assert "cannot run 1 of the 1 waiting" in warning and "One is idle" in warning
    assert said in warning
    await asyncio.sleep(200)
    assert await broken(c) == [warning] and stored(c) == before
    await deploy(c, release(plain=True))
    await asyncio.sleep(70)
    assert not await broken(c)
    assert agent != "main" or await turn(session, "b") == "3:old b"


@simulated()
async def test_the_warning_ends_when_the_session_parks_or_is_closed(c):
    await deploy(c, release(plain=True))
    sessions = [await c.user.open("main") for _ in range(2)]
    for session in sessions:
        await turn(session, "a")
    await asyncio.sleep(200)
    await deploy(c, release("new", plain=True))
    await reach(lambda: broken(c))
    await sessions[0].send("b")
    await sessions[1].close()
    await reach_state(sessions[0], "parked")
    await asyncio.sleep(3)
    assert not await broken(c)
