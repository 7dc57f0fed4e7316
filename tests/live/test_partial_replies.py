"""What an agent gets of a cancelled call, and which calls its events name."""

import asyncio
import json

import pytest

import stoker
from stoker.protocol.outcomes import Entry, OutcomeStatus
from stoker.testing import tool_call
from tests.workflow.driver import Driver, echo, model


def stopped(status, value):
    """The partial reply of a call that its agent cancels, and that then gets this entry."""

    async def main():
        call = model.chat().reply("hi")
        await echo()
        call.cancel()
        first, second = await asyncio.gather(*map(stoker.partial_reply, (call, call)))
        assert first == second == await stoker.partial_reply(call)
        stoker.emit([first.message, first.finish_reason])

    d = Driver(main)
    d.answer(1, None)
    assert list(d.out) == [0]
    d.feed(Entry("0", 0, d.out[0].fingerprint, status, value, d.now, finish_reason="stop"))
    assert d.out[2].replaces == (1, 0)
    return json.loads(d.out[2].args)


@pytest.mark.parametrize(
    ("status", "said", "content"),
    [
        (OutcomeStatus.CANCELLED, {"content": "So far"}, "So far"),
        (OutcomeStatus.OK, tool_call("edit") | {"content": "All"}, "All"),
        (OutcomeStatus.FAILED, {"kind": "Timeout", "message": "late"}, ""),
    ],
)
def test_a_partial_reply_has_only_what_the_model_said(status, said, content):
    message = {"role": "assistant", "content": content}
    assert stopped(status, json.dumps(said).encode()) == [message, "cancelled"]


def test_a_call_that_is_not_cancelled_has_no_partial_reply():
    async def main():
        with pytest.raises(stoker.BadRequest):
            await stoker.partial_reply(model.ask("hi"))
        stoker.emit("refused")

    assert Driver(main).out[1].args == b'"refused"'


def test_an_event_names_the_calls_that_have_ended_since_the_last():
    async def main():
        first, second = model.ask("a"), model.ask("b")
        stoker.emit(await first)
        await echo(second)
        stoker.emit("done")
        stoker.emit("nothing new")

    d = Driver(main)
    d.answer(0, {"content": "a"}, finish_reason="stop")
    d.answer(1, {"content": "b"}, finish_reason="stop")
    d.answer(3, None)
    assert [d.out[index].replaces for index in (2, 4, 5)] == [(0,), (1, 3), ()]
