"""An older vLLM says `tool_calls` of a reply that it aborted, so that reason needs proof."""

import asyncio
from collections.abc import Awaitable, Callable
from math import inf

import msgspec
from msgspec import Struct

from stoker.engines.failures import EngineError
from stoker.engines.http import ReplyTooLarge
from stoker.engines.options import offered_tools
from stoker.engines.releases import at_least

TOKEN_IDS = "return_token_ids"
_TRUE_ENDINGS_SINCE = (0, 36, 0)
"""Earlier releases say `tool_calls` of a stream that they abort, and may close its JSON."""
_ABORTS_SINCE = (0, 10, 1)
"""Earlier releases give no reply at all for a request that they abort."""
_FORCED_S = 15.0
_UNASKED_S = 60.0
"""A server that did not say is left alone for this long, or replies would queue to ask it."""


class _AbortedChoice(Struct):
    finish_reason: str
    token_ids: list[int]


class _Forced(Struct):
    choices: tuple[_AbortedChoice]


class Endings:
    """What one server's `tool_calls` is worth. `chat` sends it a request with the given fields."""

    def __init__(self, chat: Callable[..., Awaitable[bytes]]) -> None:
        self._chat, self._lock = chat, asyncio.Lock()
        self._tokens: dict[int, bool] = {}
        self._asks_from_s = -inf
        self._paged: str | None = None
        self._replied: str | None = None
        self._was_vllm = self._cleared = False
        self.true_streamed = self.true_unstreamed = True
        """Whether it says so only of a reply that the model ended."""

    def note_vllm(self, version: str | None) -> None:
        """What its pages say. None: no vLLM. Empty: it is one, of an unknown release."""
        self._paged = version
        self._judge()

    def note_reply(self, version: str | None, suspected: bool) -> None:
        """The same, of its latest reply. A proxy may have pages of its own, and other servers to
        fall back on. `suspected`: this request's stream had looked like a vLLM's."""
        self._was_vllm |= version is not None
        self._cleared = (self._cleared or suspected) and not self._was_vllm
        if version != self._replied:
            self._replied = version
            self._judge()

    @property
    def unknown(self) -> bool:
        """It may yet prove to be a vLLM."""
        return self._paged is None and self._replied is None and not self._cleared

    @property
    def disguised(self) -> bool:
        """Only its replies show that it is a vLLM."""
        return self._paged is None and self._replied is not None

    def wants_tokens(self, options: bytes) -> bool:
        """Whether an unstreamed reply should list them, as proof of its ending."""
        return not self.true_unstreamed and bool(offered_tools(options))

    def _judge(self) -> None:
        version = self._replied if self._paged is None else self._paged
        self.true_streamed = version is None or bool(at_least(version, _TRUE_ENDINGS_SINCE))
        self.true_unstreamed = self.true_streamed or at_least(version or "", _ABORTS_SINCE) is False

    def forget_tokens(self) -> None:
        """A server that has restarted may have another model."""
        self._tokens.clear()
        self._replied, self._cleared = None, False
        self._judge()
        self._asks_from_s = -inf

    async def ends_reply(self, token: int) -> bool | None:
        """Whether the model ends a reply by writing this token. None: the server does not say."""
        if token not in self._tokens:
            now = asyncio.get_running_loop().time
            async with self._lock:
                if token not in self._tokens and now() >= self._asks_from_s:
                    if (ends := await self._force(token)) is None:
                        self._asks_from_s = now() + _UNASKED_S
                    else:
                        self._tokens[token] = ends
        return self._tokens.get(token)

    async def _force(self, token: int) -> bool | None:
        """A reply that may hold only this token stops after one if it ends replies."""
        try:
            async with asyncio.timeout(_FORCED_S):
                body = await self._chat(
                    max_tokens=2, allowed_token_ids=[token], return_token_ids=True
                )
            (choice,) = msgspec.json.decode(body, type=_Forced).choices
        except (EngineError, ReplyTooLarge, OSError, msgspec.DecodeError):
            return None
        if (choice.finish_reason, choice.token_ids) == ("stop", [token]):
            return True
        return False if choice.token_ids[:1] == [token] and len(choice.token_ids) > 1 else None
