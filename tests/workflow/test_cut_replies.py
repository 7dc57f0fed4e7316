"""`ask` gives only the text, so it must not give one that was cut behind its caller's back."""

import pytest

from stoker.protocol.outcomes import Timing
from tests.workflow.driver import Driver, model


def asked(reason, tokens=50, rules=2, message=None, **options):
    async def main() -> object:
        return await model.ask("how many?", **options)

    d = Driver(main, rules=rules)
    message = {"role": "assistant", "content": "12"} | (message or {})
    d.answer(0, message, finish_reason=reason, timing=Timing(output_tokens=tokens))
    return d


CUT = [
    ("content_filter", {}, "content filter"),
    ("content_filter", {"max_tokens": 50}, "content filter"),
    ("content_filter", {"returns": int}, "content filter"),
    ("length", {}, "server's own"),
    ("length", {"max_tokens": None}, "server's own"),
    ("length", {"max_tokens": -1}, "server's own"),
    ("length", {"max_tokens": 4000}, "server's own"),
    ("length", {"returns": int}, "server's own"),
    ("length", {"returns": int, "max_tokens": 50}, "its token limit"),
    ("stop", {"message": {"refusal": "I cannot"}}, "I cannot"),
]


@pytest.mark.parametrize(("reason", "options", "cause"), CUT)
def test_ask_fails_on_a_reply_that_was_cut(reason, options, cause):
    failure = asked(reason, **options).failure
    assert failure.kind == "BadReply" and cause in failure.message


@pytest.mark.parametrize(("reason", "options", "cause"), CUT)
def test_a_stored_session_replays_as_it_ran(reason, options, cause):
    assert str(asked(reason, rules=1, **options).result) == "12"


@pytest.mark.parametrize("limit", ["max_tokens", "max_completion_tokens", "n_predict"])
@pytest.mark.parametrize("tokens", [49, 50])
def test_ask_gives_text_that_reached_the_callers_own_limit(limit, tokens):
    assert asked("length", tokens, **{limit: 50}).result == "12"


def test_content_in_parts_reads_as_its_text_and_goes_back_whole():
    parts = [{"type": "thinking", "thinking": "hm"}, {"type": "text", "text": "12"}]

    async def main() -> list:
        chat = model.chat()
        return [await chat.ask("a", returns=int), (await chat.reply("b")).content]

    d = Driver(main)
    d.say(0, parts, finish_reason="stop")
    assert d.prompt(1) == ["a", parts, "b"]
    d.say(1, parts, finish_reason="length")
    assert d.result == [12, "12"]
