"""llama.cpp repeats the assistant's message that it is to go on with, and ignores `echo`."""

import asyncio

import msgspec

from stoker.protocol.outcomes import OK, Result
from stoker.protocol.replies import text_of


def remove_echo(last_message: bytes, call: asyncio.Future[Result]) -> None:
    if call.cancelled() or call.exception() or (result := call.result()).status is not OK:
        return
    last, reply = map(msgspec.json.decode, (last_message, result.value))
    if last.get("role") == "assistant" and type(reply["content"]) is str:
        reply["content"] = reply["content"].removeprefix(text_of(last.get("content")))
        result.value = msgspec.json.encode(reply)
