"""What holds for every framework. A rehearsal replays the agent after each step."""

import asyncio
import logging
import random
import socket
import sqlite3
import subprocess
from typing import Any

import pytest
from langchain_core.runnables.config import ContextThreadPoolExecutor

import stoker
from stoker.integrations.chats import Conversations
from stoker.testing import tool_call
from stoker.workflow.encoding import values
from tests.integrations.app import FRAMEWORKS, Sdk, Verdict, app

pytestmark = pytest.mark.parametrize("kind", FRAMEWORKS)


def calls(*topics):
    replies = [tool_call("look_up", topic=topic) for topic in topics]
    return replies[0] | {"tool_calls": [reply["tool_calls"][0] for reply in replies]}


def chats_made():
    return len(asyncio.get_running_loop().chats)


@pytest.mark.parametrize("stream", [False, True])
def test_parallel_tool_calls_run_side_by_side_and_once(rehearse, kind, stream):
    async def slow(topic):
        await asyncio.sleep(10)
        return {"topic": topic}

    args, script = {"question": "?", "stream": stream}, [calls("a", "b"), calls("c"), "done"]
    session = rehearse(app, kind.__name__, args, models={"coder": script}, tools={"look_up": slow})
    assert session.result == "done" and 20 <= session.elapsed_s < 21
    assert session.calls == ["coder", "look_up", "look_up", "coder", "look_up", "coder"]
    results = [m["content"] for m in session.requests[-1].messages if m["role"] == "tool"]
    assert [each[-3] for each in results] == ["a", "b", "c"]


def test_a_growing_history_is_one_chat_whose_replies_go_back_as_they_came(play, kind):
    async def main():
        agent = kind(kind.model, [kind.look_up])
        return [await agent.ask("one"), await agent.ask("two"), chats_made()]

    signed = calls("é") | {"reasoning_content": "hm"}
    signed["tool_calls"][0] |= {"signature": "s"}
    signed["tool_calls"][0]["function"]["arguments"] = '{ "topic":"\\u00e9" }'
    session = play(kind, main, [signed, "first", "second"])
    assert session.result == ["first", "second", 1]
    first, second, third = (request.messages for request in session.requests)
    assert second[:3] == [*first, signed] and third[:4] == second


def restarting(kind):
    async def main(history: Any = None):
        agent = kind(kind.model, [kind.look_up])
        carried = chats_made()
        agent.history = kind.load(history) if history else []
        if (text := await stoker.receive(str)) == "forget":
            stoker.restart()
        stoker.emit([carried, text == "skip" or await agent.ask(text)])
        stoker.restart(kind.dump(agent.history))

    return main


def test_a_restart_keeps_the_replies_of_a_history_that_it_carries(play, kind):
    signed = calls("é") | {"reasoning_content": "hm"}
    signed["tool_calls"][0] |= {"signature": "s"}
    signed["tool_calls"][0]["function"]["arguments"] = '{ "topic":"\\u00e9" }'
    session = play(kind, restarting(kind), [signed, 'the "first"\né', "second", "third"])
    for text in "one", "skip", "two", "forget", "three":
        session.send(text)
    assert [carried for carried, _ in session.events] == [0, 1, 1, 0]
    first, second, third, _ = (request.messages for request in session.requests)
    assert second[:3] == [*first, signed] and third[:4] == second


def test_a_history_may_be_larger_than_any_other_value(play, kind, monkeypatch):
    monkeypatch.setattr(values, "VALUE_BYTES_MAX", 20_000)
    session = play(kind, restarting(kind), lambda request: str(len(request.messages)))
    for letter in "abcd":
        session.send(letter * 9000)
    assert [answer for _, answer in session.events] == ["2", "4", "6", "8"]


def test_a_restart_stores_the_text_of_a_history_once(play, kind, monkeypatch):
    sizes, carry = [], Conversations.carry

    def weighing(self, ended):
        sizes.append(len((ended := carry(self, ended)).value))
        return ended

    monkeypatch.setattr(Conversations, "carry", weighing)
    session = play(kind, restarting(kind), lambda request: str(len(request.messages)))
    texts = [f'{letter} "é"\\\n' * 2000 for letter in "abc"]
    for text in texts:
        session.send(text)
    asked = [each["content"] for each in session.requests[-1].messages if each["role"] == "user"]
    assert asked == texts and len(sizes) >= 3 and max(sizes) < 5000


def test_conversations_side_by_side_each_keep_a_chat(play, kind):
    async def talk(name):
        agent = kind(kind.model)
        return [await agent.ask(name), await agent.ask("more")][-1]

    async def main():
        return [*await asyncio.gather(talk("a"), talk("b")), await talk("c"), chats_made()]

    session = play(kind, main, lambda asked: "+".join(m["content"] for m in asked.messages[1:]))
    assert session.result == ["a+a+more", "b+b+more", "c+c+more", 3]


def test_structured_output(play, kind):
    async def main():
        return await kind(kind.model, output=Verdict).ask("?") == Verdict(good=True)

    def model(request):
        if tools := request.options.get("tools"):
            return tool_call(tools[0]["function"]["name"], good=True)
        assert "good" in str(request.options["response_format"])
        return {"good": True}

    assert play(kind, main, model).result is True


def test_the_model_may_mend_its_arguments(rehearse, kind):
    script = [tool_call("look_up", subject="a"), tool_call("look_up", topic=[]), calls("a"), "done"]
    script.pop(kind is Sdk)
    session = rehearse(app, kind.__name__, {"question": "?"}, models={"coder": script})
    assert session.result == "done" and session.calls.count("look_up") == 1
    assert "look_up" in session.requests[1].text


def test_a_tool_s_failure_is_handled_as_the_framework_s_own(rehearse, kind):
    models = {"coder": [calls("fail"), "sorry"]}
    session = rehearse(app, kind.__name__, {"question": "?"}, models=models)
    if kind is Sdk:
        assert session.result == "sorry"
    else:
        with pytest.raises(stoker.CallFailed, match="KeyError"):
            _ = session.result


@pytest.mark.parametrize("stream", [False, True])
def test_an_agent_goes_on_after_a_failure_and_after_timeouts(play, kind, stream):
    async def main():
        agent, seen = kind(kind.model, [kind.look_up]), []
        for question in "refuse", "hang", "use tools", "answer":
            try:
                async with asyncio.timeout(5):
                    seen.append(await agent.ask(question, stream))
            except (stoker.CallFailed, TimeoutError) as error:
                seen.append(type(error).__name__)
        return seen

    async def model(request):
        await asyncio.sleep(60 * (request.text == "hang"))
        replies = {"refuse": stoker.BadRequest("no"), "use tools": calls("a", "b")}
        return replies.get(request.text, str(len(request.messages)))

    session = play(kind, main, model, tools={"look_up": lambda topic: asyncio.sleep(60)})
    assert session.result == ["CallFailed", "TimeoutError", "TimeoutError", "2"]


def test_its_own_tools_may_compute_log_draw_and_wait_for_the_client(play, kind):
    def double(number: int) -> int:
        """Double it."""
        logging.getLogger("tools").warning("doubling", stack_info=True)
        return 2 * number

    async def confirm() -> str:
        """Ask the user."""
        await asyncio.sleep(random.random())
        return await stoker.receive(str)

    async def main():
        return await kind(kind.model, [*map(kind.own_tool, (double, confirm))]).ask("?")

    before = random.getstate()
    session = play(kind, main, [tool_call("double", number=4), tool_call("confirm"), "done"])
    session.send("yes")
    assert [request.text for request in session.requests] == ["?", "8", "yes"]
    assert session.result == "done" and random.getstate() == before


IO = {
    "open": lambda path: path.write_text("x"),
    "open of": lambda path: path.read_text(),
    "subprocess.Popen": lambda path: subprocess.run(["touch", path]),
    "sqlite3.connect": sqlite3.connect,
    "socket.connect": lambda path: socket.socket(socket.AF_UNIX).connect(str(path)),
    "(open|_thread)": lambda path: ContextThreadPoolExecutor().submit(IO["open"], path).exception(),
    "loop.subprocess_exec": lambda path: asyncio.get_running_loop().subprocess_exec(None, "true"),
}


@pytest.mark.parametrize("what", IO)
def test_its_own_tool_that_does_io_parks_the_session_first(play, kind, what, tmp_path):
    def act() -> None:
        """Do it."""
        IO[what](tmp_path / "made")

    async def main():
        return await kind(kind.model, [kind.own_tool(act)]).ask("?")

    with pytest.raises(Exception, match=rf"tried I/O \({what}.* at {__file__}:\d+, "):
        play(kind, main, [tool_call("act"), "done"])
    assert not (tmp_path / "made").exists()


def test_an_agent_that_is_not_durable_is_told_so(rehearse, kind):
    other = stoker.App("plain")

    @other.agent
    async def main() -> str:
        return await kind(kind.model).ask("?")

    with pytest.raises(stoker.CallFailed, match="@durable"):
        _ = rehearse(other, main).result
    with pytest.raises(stoker.ConfigError, match=r"below @app\.agent"):
        kind.integration.durable(main)


def test_a_history_can_be_emitted_and_carried_through_a_restart(play, kind):
    async def main(saved=None):
        agent = kind(kind.model, [kind.look_up])
        if saved:
            agent.history = kind.load(saved)
            return await agent.ask("two")
        await agent.ask("one")
        stoker.emit(saved := kind.dump(agent.history))
        stoker.restart(saved)

    session = play(kind, main, [calls("a"), "first", "second"])
    assert session.result == "second" and len(session.requests[-1].messages) == 6


@pytest.mark.parametrize("stream", [False, True])
def test_a_cancelled_session_cleans_up_and_ends(play, kind, stream):
    async def confirm() -> str:
        """Ask the user."""
        return await stoker.receive(str)

    async def main():
        try:
            await kind(kind.model, [kind.own_tool(confirm)]).ask("?", stream)
        finally:
            await stoker.emit("bye")

    session = play(kind, main, [tool_call("confirm")])
    session.cancel()
    assert (session.state, session.events) == ("cancelled", ["bye"])


def test_a_host_knows_to_keep_it_apart_from_plain_agents(kind):
    assert [app.is_heavy(name) for name in (kind.__name__, "relay", "gone")] == [True, False, False]


@pytest.mark.parametrize("name", ["system", "renamed"])
def test_a_restart_does_not_tie_an_app_to_its_prompts_names(rehearse, kind, name):
    own, words = stoker.App("one"), "Help more."
    own.prompt("system", "Help.")

    async def main(history: Any = None):
        text = await stoker.receive(str)
        agent = kind(kind.model, instructions=next(iter(own.prompts.values())))
        agent.history = kind.load(history) if history else []
        stoker.emit(await agent.ask(text))
        stoker.restart(kind.dump(agent.history))

    def model(request):
        return {"role": "assistant", "content": request.messages[0]["content"], "signature": "s"}

    session = rehearse(own, own.agent(kind.integration.durable(main)), models={"coder": model})
    session.send("one")
    own.prompts.clear()
    own.prompt(name, words)
    session.send("two")
    session.send("three")
    assert session.events == ["Help.", words, words]
    assert [each.get("signature") for each in session.requests[-1].messages[2::2]] == ["s", "s"]


def test_instructions_that_are_a_named_prompt_may_be_reworded(rehearse, kind):
    own = stoker.App("one")
    own.prompt("system", "Help.")

    async def main():
        agent = kind(kind.model, instructions=own.prompts["system"])
        while True:
            stoker.emit(await agent.ask(await stoker.receive(str)))

    agent = own.agent(kind.integration.durable(main))
    session = rehearse(own, agent, models={"coder": lambda request: request.messages[0]["content"]})
    session.send("one")
    own.prompts.clear()
    own.prompt("system", "Help more.")
    session.send("two")
    session.send("three")
    assert (session.events[0], session.events[-1]) == ("Help.", "Help more.")
