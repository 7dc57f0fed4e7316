import asyncio
from dataclasses import dataclass

import msgspec
import pytest

import stoker
from stoker.protocol.outcomes import Timing
from stoker.workflow import chat_log
from tests.workflow.driver import Driver, echo, given, model


@dataclass
class Plan:
    steps: list[str]


def test_each_part_is_a_message_and_asks_go_in_order():
    async def main():
        chat = model.chat("system", temperature=0)
        chat.ask("a", [echo(), {"n": 1}], {"role": "user", "content": "raw"}, max_tokens=5)
        chat.add("note")
        await chat.ask("b")
        return len(chat.history())

    d = Driver(main)
    d.answer(0, ["x"])
    assert d.prompt(1) == ["system", "a", '["x"]', '{"n":1}', "raw"] and list(d.out) == [1]
    assert d.args(1) == {"temperature": 0, "max_tokens": 5}
    transcript = d.out[1].chat.transcript
    d.say(1, "reply")
    assert d.prompt(2)[5:] == ["reply", "note", "b"] and d.args(2) == {"temperature": 0}
    assert d.out[2].chat.transcript is transcript
    d.say(2, "end")
    assert d.result == 9


@pytest.mark.parametrize("how", ["failed", "cancelled", "malformed"])
def test_an_ask_that_does_not_succeed_leaves_no_trace(how):
    async def main():
        chat = model.chat("system")
        first, second = chat.ask("a", returns=Plan), chat.ask("b")
        await echo()
        first.cancel()
        await asyncio.gather(first, second, return_exceptions=True)

    d = Driver(main)
    held = d.out[0].chat.transcript
    if how == "cancelled":
        d.answer(2)
        d.say(0, '{"steps":[]}')
    elif how == "failed":
        d.fail(0)
    else:
        d.say(0, "no JSON")
    assert d.prompt(1) == ["system", "b"]
    assert len(held) == 2 and b'"a"' in held.messages[1]


def test_structured_output_sends_a_schema_and_keeps_its_type():
    async def main():
        plan = model.ask("plan", returns=Plan)
        echo(plan)
        assert await plan == Plan(["x"])
        await model.ask("again", returns=Plan)

    d = Driver(main)
    assert d.args(0)["response_format"]["json_schema"]["schema"]["required"] == ["steps"]
    d.say(0, ' {"steps": ["x"]}\n')
    assert d.args(1) == {"value": {"steps": ["x"]}}
    d.say(2, '{"steps": [', finish_reason="length")
    d.confirm_cancels()
    assert d.failure.kind == "BadReply" and "token limit" in d.failure.message


def test_tool_calls_make_a_round_trip():
    async def main():
        chat = model.chat()
        reply = await chat.reply("go", tools=[echo])
        await chat.ask([call.result(echo(**call.args)) for call in reply.tool_calls])

    d = Driver(main)
    assert d.args(0)["tools"][0]["function"]["name"] == "echo"
    call = {"id": "c1", "function": {"name": "echo", "arguments": '{"value": 3}'}}
    d.answer(0, {"role": "assistant", "content": None, "tool_calls": [call]})
    d.answer(1, 3)
    last = msgspec.json.decode(d.out[2].chat.transcript.messages[-1])
    assert last == {"role": "tool", "tool_call_id": "c1", "content": "3"}


def test_a_copy_waits_for_earlier_asks_and_then_parts_ways():
    async def main():
        chat = model.chat()
        chat.ask("a")
        copy = chat.copy()
        chat.ask("b")
        copy.ask("c")

    d = Driver(main)
    d.say(0, "r")
    assert (d.prompt(1), d.prompt(2)) == (["a", "r", "b"], ["a", "r", "c"])
    assert d.out[1].chat.number != d.out[2].chat.number


def test_a_chat_passed_on_keeps_its_digests_and_options():
    async def main(chat: stoker.Chat | None = None):
        if chat is None:
            chat = model.chat("system", top_p=0.5)
            chat.ask("a")
            stoker.restart(chat)
        chat.ask("b")

    first = Driver(main)
    transcript = first.out[0].chat.transcript
    first.say(0, "é")
    ended = first.run.ended
    second = Driver(
        main, ended.value, first_index=(n := ended.next_index), chats=given(ended.chats)
    )
    assert second.out[n].chat.transcript.starts_with(3, transcript.digests[-1])
    assert second.args(n) == {"top_p": 0.5} and second.out[n].chat.number == n > 0


def test_an_ask_never_goes_without_a_message_that_was_added():
    async def main():
        await model.chat(echo()).ask("a")

    d = Driver(main)
    d.fail(0)
    assert d.failure.kind == "Boom"


def test_truncate_takes_its_turn():
    async def main():
        chat = model.chat("system")
        chat.ask("a")
        chat.truncate(1)
        chat.ask("b")

    d = Driver(main)
    d.say(0, "r")
    assert d.prompt(1) == ["system", "b"]


def test_a_chat_that_is_over_lets_go_of_its_messages():
    async def main():
        await model.ask("long")
        await echo()

    d = Driver(main)
    d.say(0, "reply")
    assert not d.run.chats[0].transcript.messages


def test_a_chat_has_a_limit(monkeypatch):
    monkeypatch.setattr(chat_log, "CHAT_BYTES_MAX", 100)

    async def main():
        await model.ask("x" * 100)

    assert "CHAT_BYTES_MAX" in Driver(main).failure.message


@pytest.mark.parametrize("count", [0, 1, 3, 4])
@pytest.mark.parametrize("fails", ["before its turn", "before the truncate", "after it"])
@pytest.mark.parametrize("copied", [False, True])
def test_a_failed_add_counts_unless_it_is_truncated_away(count, fails, copied):
    async def main():
        chat = model.chat("rules")
        first, sources = chat.ask("first"), [echo(), echo()]
        for source in sources:
            chat.add(source)
        chat.add("later")
        await first
        await echo()
        chat = chat.copy() if copied else chat
        chat.truncate(count)
        return (await asyncio.gather(chat.ask("next"), *sources, return_exceptions=True))[0] == "b"

    d = Driver(main)
    steps = [lambda: d.say(0, "a"), lambda: d.answer(3)]
    when = ["before its turn", "before the truncate", "after it"].index(fails)
    for step in [*steps[:when], lambda: (d.fail(2), d.fail(1)), *steps[when:]]:
        step()
    if count <= 3:
        assert d.prompt(4) == [*["rules", "first", "a"][:count], "next"]
        d.say(4, "b")
    assert d.result is (count <= 3)


@pytest.mark.parametrize("counts", [[1], [3], [4], [4, 3], [3, 9], [9, 4]])
@pytest.mark.parametrize("seen_first", [False, True])
def test_a_truncate_behind_a_pending_call_removes_a_failed_add_in_its_turn(counts, seen_first):
    async def main():
        chat, source = model.chat("rules"), echo()
        chat.ask("slow")
        if seen_first:
            await asyncio.gather(source, return_exceptions=True)
        chat.add(source)
        await asyncio.gather(source, return_exceptions=True)
        for count in counts:
            chat.truncate(count)
        try:
            return await chat.ask("next")
        except stoker.CallFailed as error:
            return [error.kind, await chat.ask("again")]

    d = Driver(main)
    d.fail(0)
    d.say(1, "a")
    d.say(*d.out, "b")
    assert d.result == ("b" if min(counts) <= 3 else ["Boom", "b"])


@pytest.mark.parametrize("behind_a_call", [False, True])
@pytest.mark.parametrize("handled", [False, True])
def test_an_add_that_is_truncated_away_neither_adds_a_failure_nor_hides_one(handled, behind_a_call):
    async def main():
        chat, source = model.chat("rules"), echo()
        if handled:
            await asyncio.gather(source, return_exceptions=True)
        if behind_a_call:
            chat.ask("slow")
        chat.add(source)
        chat.truncate(1)
        await chat.ask("next")

    d = Driver(main)
    d.fail(0)
    while d.confirm_cancels() or d.out:
        d.say(*d.out, "a")
    assert d.result is None if handled else d.failure.kind == "Boom"


@pytest.mark.parametrize("rules", [1, 2, 3, 4])
def test_a_reply_shows_its_usage_but_does_not_carry_it(rules):
    @stoker.App("tools").tool
    def typed(reply: stoker.Reply) -> None: ...

    async def main() -> tuple[list[int], stoker.Reply]:
        reply = await model.chat().reply("hi")
        await asyncio.gather(typed(reply), stoker.emit(reply))
        return list(reply.usage), reply

    driver = Driver(main, rules=rules)
    driver.say(0, "hello", timing=Timing(prompt_tokens=9, cached_tokens=-1, output_tokens=2))
    plain = {"message": {"role": "assistant", "content": "hello"}, "finish_reason": ""}
    assert (driver.args(1), driver.args(2)) == ({"reply": plain}, plain)
    driver.answer(1)
    driver.answer(2)
    assert driver.result == [[9, 0, 2], plain]
