"""Some builds of llama.cpp repeat the message that they are to go on with, and ignore `echo`."""

import asyncio
from collections.abc import Awaitable, Callable
from math import inf

import msgspec

from stoker.engines.failures import BAD_REQUEST, EngineError
from stoker.protocol.outcomes import Result
from stoker.protocol.replies import text_of

KNOWN_S = 5.0
ASK_TIMEOUT_S = 60.0
_OPENING = "Seven green kettles stood"
"""No model writes this in one token."""
_CHAT = ({"role": "user", "content": "hi"}, {"role": "assistant", "content": _OPENING})


class Echo:
    """Whether one server does so. `chat` sends it a one-token request with the given fields."""

    def __init__(self, chat: Callable[..., Awaitable[bytes]]) -> None:
        self._chat, self._lock = chat, asyncio.Lock()
        self._repeats, self._known_until_s = True, -inf

    async def remove(self, last_message: bytes, result: Result) -> None:
        """Raises `EngineError`, `ReplyTooLarge` or `OSError` if the server cannot be asked."""
        last, reply = map(msgspec.json.decode, (last_message, result.value))
        if last.get("role") != "assistant" or type(reply["content"]) is not str:
            return
        opening = text_of(last.get("content"))
        if opening and reply["content"].startswith(opening) and await self._is_repeated():
            reply["content"] = reply["content"].removeprefix(opening)
            result.value = msgspec.json.encode(reply)

    async def _is_repeated(self) -> bool:
        now = asyncio.get_running_loop().time
        async with asyncio.timeout(ASK_TIMEOUT_S), self._lock:
            if now() >= self._known_until_s:
                try:
                    self._repeats = _OPENING in _content(await self._chat(messages=_CHAT))
                except EngineError as error:
                    if error.kind != BAD_REQUEST:  # To ask again would not help.
                        raise
                self._known_until_s = now() + KNOWN_S
        return self._repeats


def _content(body: bytes) -> str:
    try:
        return str(msgspec.json.decode(body)["choices"][0]["message"]["content"])
    except (msgspec.DecodeError, LookupError, TypeError):
        return ""
