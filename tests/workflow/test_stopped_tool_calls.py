"""A chat stays fit for a strict server, wherever its agent was stopped."""

import msgspec
import pytest

import stoker
from stoker.workflow.tool_results import NO_RESULT
from tests.workflow.driver import Driver, model


def calling(*ids):
    calls = [
        {"id": id, "type": "function", "function": {"name": "f", "arguments": "{}"}} for id in ids
    ]
    return {"role": "assistant", "content": None, "tool_calls": calls}


def sent(driver, index):
    messages = map(msgspec.json.decode, driver.out[index].chat.transcript.messages)
    return [(each.get("tool_call_id", each["role"]), each["content"]) for each in messages]


def after_two_calls(go_on, **options):
    async def main():
        chat = model.chat()
        await go_on(chat, (await chat.reply("go")).tool_calls)

    driver = Driver(main, **options)
    driver.answer(0, calling("a", "b"))
    return driver


def test_calls_without_results_get_one_before_the_next_message():
    driver = after_two_calls(lambda chat, calls: chat.ask("next"))
    assert sent(driver, 1)[2:] == [("a", NO_RESULT), ("b", NO_RESULT), ("user", "next")]


def test_a_session_of_earlier_rules_replays_as_it_ran():
    driver = after_two_calls(lambda chat, calls: chat.ask("next"), rules=5)
    assert sent(driver, 1)[2:] == [("user", "next")]


def test_results_may_be_added_one_by_one():
    def go_on(chat, calls):
        chat.add(calls[1].result("B"))
        chat.add(calls[0].result("A"))
        return chat.ask()

    assert sent(after_two_calls(go_on), 1)[2:] == [("b", "B"), ("a", "A")]


@pytest.mark.parametrize("through", [lambda chat: chat, stoker.Chat.copy])
def test_a_cut_between_results_leaves_no_gap(through):
    def go_on(chat, calls):
        chat.add([call.result("done") for call in calls], "more")
        chat.truncate(3)
        return through(chat).ask()

    assert sent(after_two_calls(go_on), 1)[2:] == [("a", "done"), ("b", NO_RESULT)]


def test_a_call_that_fails_leaves_the_tool_calls_open():
    async def go_on(chat, calls):
        with pytest.raises(stoker.CallFailed):
            await chat.ask("next")
        await chat.ask(calls[0].result("A"), "again")

    driver = after_two_calls(go_on)
    driver.fail(1)
    assert sent(driver, 2)[2:] == [("a", "A"), ("b", NO_RESULT), ("user", "again")]


def test_a_result_that_follows_other_messages_gets_no_second_one():
    def go_on(chat, calls):
        for call in calls:
            chat.add(call.result("done"), "its picture")
        return chat.ask()

    expected = [("a", "done"), ("user", "its picture"), ("b", "done"), ("user", "its picture")]
    assert sent(after_two_calls(go_on), 1)[2:] == expected


def test_results_without_ids_answer_the_calls_in_order():
    def go_on(chat, calls):
        return chat.ask([stoker.Message(role="tool", content="done") for _ in calls])

    assert sent(after_two_calls(go_on), 1)[2:] == [("tool", "done")] * 2


def test_a_missing_result_goes_before_the_messages_that_were_added_since():
    async def go_on(chat, calls):
        chat.add(calls[0].result("A"), "stop")
        with pytest.raises(stoker.CallFailed):
            await chat.ask("lost")
        await chat.ask("next")

    driver = after_two_calls(go_on)
    driver.fail(1)
    assert sent(driver, 2)[2:] == [("a", "A"), ("b", NO_RESULT), ("user", "stop"), ("user", "next")]


def test_a_count_that_was_taken_after_a_stop_still_holds_after_the_next_call():
    async def go_on(chat, calls):
        chat.add("stop")
        count = len(chat.history())
        await chat.ask("aside")
        chat.truncate(count)
        await chat.ask()

    driver = after_two_calls(go_on)
    driver.say(1, "fine")
    assert sent(driver, 2)[2:] == [("a", NO_RESULT), ("b", NO_RESULT), ("user", "stop")]
