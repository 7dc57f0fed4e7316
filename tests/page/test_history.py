"""Any turn can be explained later, by what its agents really waited for."""

import asyncio
import contextlib

import pytest
from playwright.async_api import expect

import stoker
from stoker import sim
from stoker.client import AsyncClient
from stoker.config import InstanceConfig
from stoker.host.storage import history
from tests.api import conftest, test_page
from tests.api.rig import Meddling
from tests.cluster.test_operating import Shell
from tests.host.rig import Parrot, crash_hosts, stored_bytes, turn

rig, page = conftest.rig, test_page.page

app = stoker.App("history")
model = app.model("model")


async def pause(seconds: float, fails: bool = False) -> None:
    await asyncio.sleep(seconds)
    assert not fails


work, aside = (app.tool(name=name)(pause) for name in ("work", "aside"))


@app.agent
async def child(sleep_s: float = 0) -> None:
    await work(1)
    await asyncio.sleep(sleep_s)


@app.agent
async def job(how: str, ends: bool = True) -> None:
    match how:
        case "background":
            other = aside(600)
            await work(5)
            other.cancel()
        case "background and sleep":
            other = aside(600)
            await asyncio.sleep(5)
            other.cancel()
        case "background and a question":
            aside(600)
            await stoker.ask_user("May I?")
        case "background task and a sleep":
            task = asyncio.gather(aside(600))
            await asyncio.sleep(500)
        case "timeout in a wait":
            other, slow = aside(600), work(9)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(5):
                    await asyncio.wait([slow])
            other.cancel()
        case "timeout of wait_for" | "timeout of a group" | "timeout of an event":
            other = asyncio.gather(aside(600))
            with contextlib.suppress(TimeoutError):
                if "wait_for" in how:
                    await asyncio.wait_for(work(600), 5)
                async with asyncio.timeout(5), asyncio.TaskGroup() as group:
                    if "group" in how:
                        group.create_task(asyncio.wait_for(work(600), 60))
                    else:
                        await asyncio.wait([work(600), group.create_task(asyncio.Event().wait())])
            other.cancel()
        case "background task, a spent timeout and a timer":
            task, rung = asyncio.gather(aside(600)), asyncio.Event()
            async with asyncio.timeout(300):
                await work(1)
            asyncio.get_running_loop().call_later(400, rung.set)
            await rung.wait()
        case "background task":
            task = asyncio.gather(aside(600))
            await work(5)
            task.cancel()
        case "background task and a wait":
            task = asyncio.gather(aside(600))
            await asyncio.wait([work(5)])
            task.cancel()
        case "background task and an event":
            task, ended = asyncio.gather(aside(600)), asyncio.Event()
            work(5).add_done_callback(lambda _: ended.set())
            await ended.wait()
        case "background task and a group":
            task = asyncio.gather(aside(600))
            async with asyncio.TaskGroup() as group:
                group.create_task(asyncio.wait_for(work(5), 60))
        case "background task and a timer" | "two in the background and a timer":
            task, rung = asyncio.gather(aside(600)), asyncio.Event()
            if how.startswith("two"):
                work(600)
            asyncio.get_running_loop().call_later(400, rung.set)
            await rung.wait()
            task.cancel()
        case "background and a wait":
            aside(600)
            await asyncio.wait([work(5)])
        case "background and a dependency":
            aside(600)
            await aside(work(5))
        case "race" | "loser runs on":
            _, (loser,) = await asyncio.wait([aside(9), work(5)], return_when="FIRST_COMPLETED")
            await stoker.emit(how == "race" and loser.cancel())
        case "failed gather":
            with contextlib.suppress(stoker.CallFailed):
                await asyncio.gather(other := aside(600), work(5, fails=True))
            other.cancel()
        case "spent timeout":
            async with asyncio.timeout(7):
                await work(5)
            await asyncio.sleep(4)
        case "timeout beside background" | "stopped beside background":
            other = aside(600)
            try:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(5 if "timeout" in how else None):
                        await work(600)
            finally:
                other.cancel()
        case "backup":
            await asyncio.wait([slow := work(600)], timeout=4)
            await aside(1)
            slow.cancel()
        case "winner returns":
            await asyncio.wait([aside(9), work(5)], return_when="FIRST_COMPLETED")
            return
        case "button":
            await aside(1)
            await asyncio.wait([long := work(600), stoker.receive()], return_when="FIRST_COMPLETED")
            long.cancel()
        case "queued":
            crowd = [aside(600) for _ in range(40)]
            await asyncio.sleep(1)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(aside(600), 60)
            for each in crowd:
                each.cancel()
        case "long sleep" | "nap":
            await asyncio.sleep(5 if how == "nap" else 600)
        case "one chat":
            chat = model.chat()
            await [chat.ask(str(n)) for n in range(5)][-1]
        case "children":
            for seconds in (0, 35):
                await child(seconds)
        case "crowd":
            await asyncio.gather(*(work(1) for _ in range(60)))
        case "approval":
            await work(5)
            await stoker.ask_user("May I?")
            await aside(1)
        case "sleep" | "tool":
            try:
                await (asyncio.sleep(25) if how == "sleep" else work(25))
            finally:
                await aside(1)
    if not ends:
        await stoker.receive()


@app.agent
async def talk(sheds: bool = False) -> None:
    chat = model.chat("system")
    while True:
        count = await stoker.receive(int)
        for _ in range(count):
            await child()
        await stoker.emit(chat.ask(str(count)))
        if sheds:
            stoker.restart(sheds)


def play(story):
    async def run():
        fleet = [[InstanceConfig(name="box"), InstanceConfig(name="gpu", pool="model")]]
        async with sim.SimCluster(sim.layout("history", fleet, shards=2), app, Parrot) as c:
            c.user = c.client(timeout_s=600)
            return await story(c)

    return sim.run(run())


def path(timeline):
    futures = timeline.turn.futures
    return [
        it.name for it in futures if it.critical and it.kind not in ("emit", "agent", "restart")
    ]


@pytest.mark.parametrize("ends", [True, False])
@pytest.mark.parametrize(
    ("how", "calls", "length_s"),
    [
        ("background", ["work"], 5),
        ("background and sleep", ["sleep"], 5),
        ("race", ["work"], 5),
        ("failed gather", ["work"], 5),
        ("spent timeout", ["work", "sleep"], 9),
        ("timeout beside background", ["work"], 5),
        ("backup", ["work", "aside"], 5),
        ("one chat", ["model"] * 5, 1),
        ("children", ["work", "work", "sleep"], 37),
    ],
)
def test_the_path_is_what_the_agent_waited_for(how, calls, length_s, ends):
    async def story(c):
        session = await c.user.open("job", {"how": how, "ends": ends})
        await asyncio.sleep(40)
        seen = [await session.timeline()]
        for idle_s in (0, 200):
            await asyncio.sleep(idle_s)
            await crash_hosts(c)
            seen.append(await session.timeline())
        return seen

    for timeline in play(story):
        assert path(timeline) == calls and "no record" not in timeline.turn.why
        assert [timeline.turn.length_s, timeline.status.turn_s] == [
            pytest.approx(length_s, abs=0.1)
        ] * 2


@pytest.mark.parametrize(
    ("how", "then", "calls", "truth"),
    [
        ("sleep", "close", ["sleep"], "10 s in 1 call of sleep. A sleep was cut short."),
        ("sleep", "cancel", ["sleep", "aside"], "10 s in 1 call of sleep. A sleep was cut short."),
        ("tool", "cancel", ["work", "aside"], "A call of work was cancelled after 10 s."),
        ("loser runs on", "status", ["work"], "Calls that nothing waited for ran on for 4.0 s."),
        ("stopped beside background", "cancel", ["work"], "work was cancelled after 10 s."),
        (
            "backup",
            "status",
            ["work", "aside"],
            "4.0 s for a call of work, and went on without it.",
        ),
        ("long sleep", "status", ["sleep"], "s in 1 call of sleep."),
        ("long sleep", "close", ["sleep"], "10 s in 1 call of sleep. A sleep was cut short."),
        ("race", "cancel", ["work"], "5.0 s in 1 call of work."),
        ("approval", "status", ["work", "question"], "It waits for 1 answer from the user."),
    ],
)
def test_a_turn_that_is_stopped_or_rests(how, then, calls, truth):
    async def story(c):
        session = await c.user.open("job", {"how": how, "ends": False})
        await asyncio.sleep(10)
        await getattr(session, then)()
        await asyncio.sleep(3)
        await crash_hosts(c)
        return await session.timeline()

    timeline = play(story)
    assert path(timeline) == calls and timeline.turn.why.endswith(truth)


@pytest.mark.parametrize(
    ("how", "call"),
    [("in a wait", "timeout"), ("of wait_for", "work"), ("of a group", "work"),
     ("of an event", "timeout")],
)  # fmt: skip
def test_a_timeout_is_not_put_down_to_a_call_that_its_clean_up_cancels(how, call):
    async def story(c):
        await (session := await c.user.open("job", {"how": f"timeout {how}"})).result()
        return await session.timeline()

    assert path(play(story)) == [call]


@pytest.mark.parametrize("how", [" and a timer", ", a spent timeout and a timer"])
def test_a_wait_for_a_timer_is_not_put_down_to_the_only_open_call(how):
    async def story(c):
        session = await c.user.open("job", {"how": f"background task{how}"})
        await asyncio.sleep(2)
        await session.close()
        return await session.timeline()

    assert "aside" not in path(play(story))


def test_a_turn_that_a_message_stops_keeps_the_call_that_it_was_in():
    async def story(c):
        session = await c.user.open("job", {"how": "button"})
        await asyncio.sleep(16)
        await session.send("stop")
        await session.result()
        return await session.timeline(1)

    assert path(timeline := play(story)) == ["aside", "work"]
    assert timeline.turn.why.endswith("A call of work was cancelled after 15 s.")


def test_an_outage_is_not_put_down_to_a_sleep():
    async def story(c):
        session = await c.user.open("job", {"how": "nap"})
        await c.fault("kill", "host", list(c.hosts), 35)
        await session.result()
        return (await session.timeline()).turn

    assert (account := play(story)).critical.service_s == pytest.approx(5, abs=0.1)
    assert "in which its host had stopped" in account.why


def test_a_call_that_is_cancelled_in_a_queue_says_where():
    async def story(c):
        await (session := await c.user.open("job", {"how": "queued"})).result()
        return (await session.timeline()).turn

    assert any(it.queued_s > 10 and it.instance == "box" for it in play(story).futures)


def test_an_approval_hides_none_of_the_work_before_it():
    async def story(c):
        session = await c.user.open("job", {"how": "approval"})
        await asyncio.sleep(305)
        await session.answer((await session.questions())[0], "Yes")
        await session.result()
        return await session.timeline()

    timeline = play(story)
    assert path(timeline) == ["work", "question", "aside"]
    assert timeline.turn.why.endswith("It waited 5.0 min for the user.")


@pytest.mark.parametrize("victims", ["running", "hosts"])
def test_an_outage_is_not_put_down_to_the_sandbox(victims):
    async def story(c):
        session = await c.user.open("job", {"how": "tool"})
        await asyncio.sleep(10)
        await c.fault("kill", "host", list(getattr(c, victims)), 30)
        await asyncio.sleep(10)
        during = await session.timeline()
        await session.result()
        return during.turn, (await session.timeline()).turn

    during, after = play(story)
    assert "host" in during.why and "has been with box for 50" not in during.why
    assert "in which its host had stopped" in after.why
    assert ("work was sent again" in after.why) == (victims == "running")


@pytest.mark.parametrize("sheds", [False, True])
def test_every_turn_and_the_chats_outlast_crashes_at_once_and_later(sheds):
    async def story(c):
        session = await c.user.open("talk", {"sheds": sheds})
        for count in (1, 2, 3):
            await turn(session, count)
            await turn(session, 0)
            await crash_hosts(c)
        for idle_s in (0, 200):
            await asyncio.sleep(idle_s)
            turns = [await session.timeline(number) for number in range(2, 8)]
            assert [sorted(path(it)) for it in turns] == [
                ["model", *["work"] * count] for count in (1, 0, 2, 0, 3, 0)
            ]
            assert (turns[0].restarts, turns[0].args) == (6 * sheds, f'{{"sheds":{sheds}}}'.lower())
            said = [each.message["content"] for each in await session.chats()]
            assert said[:3] == ([] if sheds else ["system", "1", "2:1"]) and len(said) in (0, 13)
        with pytest.raises(stoker.NotFound, match="turns 1 to 7"):
            await session.timeline(8)

    play(story)


def test_only_the_oldest_turns_of_a_long_life_are_forgotten(monkeypatch):
    monkeypatch.setattr(history, "TRACES_BYTES_MAX", 5000)
    monkeypatch.setattr(history, "TURN_TIMES_MAX", 50)

    async def story(c):
        session = await c.user.open("talk", {"sheds": True})
        for _ in range(200):
            await turn(session, 1)
        await asyncio.sleep(200)
        assert stored_bytes(c) < 25_000
        assert path(latest := await session.timeline()) and latest.first_turn == 152
        assert "let go" in (await session.timeline(152)).turn.why

    play(story)


@pytest.mark.parametrize(
    ("how", "count", "said"), [("crowd", 1, "short steps took over"), ("race", 60, "were refused")]
)
def test_the_first_look_at_a_cluster_shows_the_overload_before_it(how, count, said):
    async def story(c):
        sessions = await asyncio.gather(*(c.user.open("job", {"how": how}) for _ in range(count)))
        await asyncio.gather(*(session.result() for session in sessions))
        first = (await c.user.overview()).warnings
        await asyncio.sleep(40)
        return first, (await c.user.overview()).warnings

    first, later = play(story)
    assert any(said in each for each in first) and not later


async def test_earlier_turns_and_chats_on_the_page_and_in_show(rig, page):
    shell = Shell()
    shell.url = rig.url
    async with AsyncClient(rig.url) as client:
        session = await client.open("chatter", {"system": test_page.MARKUP}, id="s")
        for message in ("first", "second"):
            await turn(session, message)
    shown = await shell("show s --turn 2")
    assert "turn 2 began" in shown and "0.1*" in shown and "onerror" in shown
    assert f"[system] {test_page.MARKUP}\n[user] first" in await shell("show s --chats")
    await page.goto(f"{rig.url}/#/session/s")
    await expect(page.locator("pre.arguments")).to_contain_text("onerror")
    await page.get_by_role("link", name="earlier").click()
    await expect(page.locator("main h2").first).to_contain_text("Turn 2")
    await expect(page.locator("td .id").first).to_have_text("0.1")
    await page.get_by_role("link", name="chats").click()
    await expect(page.locator("main")).to_contain_text(f"system{test_page.MARKUP}userfirst")
    assert await page.locator("main img").count() == 0
    await shell("close s")
    await expect(page.locator(".title")).to_contain_text("ended")


async def test_a_frozen_host_or_a_hidden_tab_is_not_shown_as_live(rig, page):
    (flowing := asyncio.Event()).set()

    async def meddle(request, ask):
        await flowing.wait()
        return await ask(request)

    hide = """(value) => {
        Object.defineProperty(document, "hidden", { value, configurable: true });
        document.dispatchEvent(new Event("visibilitychange"));
    }"""
    await page.goto(f"{await rig.front(Meddling(rig.host, meddle))}/#/sessions")
    await expect(link := page.locator("#link")).to_have_text("Live")
    await page.evaluate(hide, True)
    await expect(link).to_contain_text("hidden")
    flowing.clear()
    await page.evaluate(hide, False)
    await expect(link).to_have_text("Out of date: no answer yet")
    flowing.set()
    await expect(link).to_have_text("Live")


def test_the_winner_of_a_race_is_on_the_path_when_the_loser_outlasts_the_return():
    async def story(c):
        await (session := await c.user.open("job", {"how": "winner returns"})).result()
        return await session.timeline()

    assert path(play(story)) == ["work"]


@pytest.mark.parametrize(
    ("how", "calls"),
    [
        ("background", ["work"]),
        ("background and sleep", ["sleep"]),
        ("timeout beside background", ["work"]),
        ("background task", ["work"]),
        ("background and a wait", ["work"]),
        ("background and a dependency", ["work"]),
    ],
)
def test_the_path_of_a_turn_under_way_is_the_call_that_is_awaited(how, calls):
    async def story(c):
        session = await c.user.open("job", {"how": how})
        await asyncio.sleep(2)
        return await session.timeline()

    assert path(play(story)) == calls


@pytest.mark.parametrize("then", ["close", "cancel"])
@pytest.mark.parametrize(
    ("how", "calls"),
    [
        ("background", ["work"]),
        ("background and sleep", ["sleep"]),
        ("background task and a sleep", ["sleep"]),
        ("background and a question", ["question"]),
        ("background and a wait", ["work"]),
        ("background task and a wait", ["work"]),
        ("background task and a group", ["work"]),
    ],
)
def test_the_path_of_a_stopped_turn_is_the_call_that_was_awaited(how, calls, then):
    async def story(c):
        session = await c.user.open("job", {"how": how})
        await asyncio.sleep(2)
        await getattr(session, then)()
        await asyncio.sleep(1)
        await crash_hosts(c)
        return await session.timeline()

    assert path(play(story)) == calls


@pytest.mark.parametrize("then", ["status", "close"])
def test_a_timeline_says_so_when_nothing_shows_which_call_was_awaited(then):
    async def story(c):
        session = await c.user.open("job", {"how": "background task and an event"})
        await asyncio.sleep(2)
        await getattr(session, then)()
        return await session.timeline()

    assert not path(timeline := play(story))
    assert [it.name for it in timeline.turn.futures if it.maybe_critical] == ["aside", "work"]
    assert "not known which" in timeline.turn.why


def test_a_wait_that_a_timer_may_end_is_not_put_down_to_a_background_call():
    async def story(c):
        session = await c.user.open("job", {"how": "two in the background and a timer"})
        await asyncio.sleep(2)
        await session.close()
        return await session.timeline()

    assert "aside" not in path(play(story))


@pytest.mark.parametrize("after_s", [22, 300])
@pytest.mark.parametrize("then", ["close", "cancel"])
@pytest.mark.parametrize("how", ["approval", "long sleep"])
def test_a_turn_that_is_stopped_at_rest_is_listed_with_its_whole_length(how, then, after_s):
    async def story(c):
        session = await c.user.open("job", {"how": how})
        await asyncio.sleep(after_s)
        await getattr(session, then)()
        await asyncio.sleep(1)
        lengths = [(await c.user.list())[0].turn_s, (await session.timeline()).turn.length_s]
        await crash_hosts(c)
        return [*lengths, (await session.status()).turn_s]

    assert play(story) == [pytest.approx(after_s, abs=0.5)] * 3
