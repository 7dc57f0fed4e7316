"""Whether a server serves its pool's model. See journal/the-pool-s-model.md.

SGLang and llama.cpp answer whatever name a request gives, so a reply does not show that.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from stoker.config import InstanceConfig
from stoker.engines.failures import ENGINE_DOWN, NOT_FOUND, EngineError
from stoker.engines.http import HttpResponse
from stoker.engines.releases import LLAMACPP, SGLANG
from stoker.protocol.outcomes import Retry

MADE_UP_NAME = "stoker-no-such-model"
IGNORE_NAMES = (SGLANG, LLAMACPP)
_REFUSES_NAME = (400, 401, 403, NOT_FOUND, 422)
_SHOWN_MAX = 3


class ServedModel(msgspec.Struct):
    id: str = ""
    owned_by: object = None
    max_model_len: int | None = None
    parent: object = None
    """The base model of an adapter."""
    aliases: object = None
    meta: object = None

    @property
    def context_tokens(self) -> int:
        match self.meta:
            case {"n_ctx": int(tokens)}:  # llama.cpp's, for each slot
                return tokens
        return self.max_model_len or 0


class _Models(msgspec.Struct):
    data: list[ServedModel]


class WrongModel(EngineError):
    def __init__(self, why: str) -> None:
        super().__init__(ENGINE_DOWN, why, Retry.FREE)


def listed_in(response: HttpResponse) -> list[ServedModel] | None:
    with suppress(msgspec.DecodeError):
        if response.status == 200:
            return msgspec.json.decode(response.body or b"", type=_Models).data
    return None


class ModelCheck:
    """A server must list the pool's model, or else show that it chooses models by name.

    A hosted API need not list its aliases, and llama.cpp lists a file's name. So until a server has
    listed the model, it is held to what it listed first. `chat` sends it a one-token request.
    """

    def __init__(self, config: InstanceConfig, chat: Callable[..., Awaitable[bytes]]) -> None:
        self._config, self._chat = config, chat
        self._wanted = config.model or config.pool
        self.name = self._wanted
        """What a request must say to get the model."""
        self._listed: frozenset[str] = frozenset()
        self._expected: frozenset[str] = frozenset()
        self._refuted: frozenset[str] = frozenset()
        """The list with which it last proved to lack the model."""
        self._takes_any_name = False

    def note(self, models: list[ServedModel], engine: str) -> None:
        if not (names := _names(models, engine)):
            return
        self._listed, self.name = frozenset(names), names.get(self._wanted, self._wanted)
        self._takes_any_name = engine in IGNORE_NAMES
        must_list = engine == SGLANG or (engine == LLAMACPP and self._config.model)
        if self._wanted in names or (must_list and not self._expected):
            self._expected, self._refuted = frozenset([self._wanted]), frozenset()
        self._expected = self._expected or self._listed

    async def require(self) -> None:
        """Raises `WrongModel`, or what kept the server from showing that it has the right one."""
        if self._expected <= (listed := self._listed):
            return
        if listed != self._refuted and await self._serves_by_name():
            self._expected = listed
            return
        self._refuted = listed
        raise WrongModel(
            f"it serves {_some(listed)}, and not {_some(self._expected - listed)}. Start it with "
            "the pool's model, or set `model` (--model-name) to the name that it lists"
        )

    async def _serves_by_name(self) -> bool:
        """Only an answer between two refusals shows it: a server may refuse all for a while."""
        if self._takes_any_name or not await self._refuses_a_made_up_name():
            return False
        try:
            await self._chat()
        except EngineError as error:
            if error.status == NOT_FOUND:
                return False
            raise self._unproven(error) from None
        return await self._refuses_a_made_up_name()

    async def _refuses_a_made_up_name(self) -> bool:
        try:
            await self._chat(model=MADE_UP_NAME)
            return False
        except EngineError as error:
            if error.status not in _REFUSES_NAME:
                raise self._unproven(error) from None
        return True

    def _unproven(self, error: EngineError) -> WrongModel:
        return WrongModel(f"it does not list {self._wanted!r}: {error}")


def _names(models: list[ServedModel], engine: str) -> dict[str, str]:
    """What to send for each name. To SGLang, an adapter's bare name means the base model."""
    names: dict[str, str] = {}
    for model in models:
        is_adapter = engine == SGLANG and model.parent
        sent = f"{model.parent}:{model.id}" if is_adapter else model.id
        aliases = model.aliases if isinstance(model.aliases, list) else ()
        names |= {str(alias): str(alias) for alias in aliases}
        names |= {name: sent for name in (model.id, sent) if name}
    return names


def _some(names: frozenset[str]) -> str:
    return ", ".join(map(repr, sorted(names)[:_SHOWN_MAX])) + "..." * (len(names) > _SHOWN_MAX)
