"""Whether a server serves its pool's model. See journal/the-pool-s-model.md.

SGLang and llama.cpp answer whatever name a request gives, so a reply does not show that.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from stoker.config import InstanceConfig
from stoker.engines.failures import ENGINE_DOWN, NOT_FOUND, EngineError
from stoker.engines.http import HttpResponse
from stoker.engines.releases import LLAMACPP, SGLANG, VLLM
from stoker.protocol.outcomes import Retry

MADE_UP_NAME = "stoker-no-such-model"
IGNORE_NAMES = (SGLANG, LLAMACPP)
_REFUSES_NAME = (400, 401, 403, NOT_FOUND, 422)
_SHOWN_MAX = 3
TOKENS_MAX = 2**31


def plausible(tokens: float) -> int:
    """A size that a server states, or 0 for unknown. Some write 1e30 or -1 for "no limit"."""
    return int(tokens) if 0 <= tokens < TOKENS_MAX else 0


class ServedModel(msgspec.Struct):
    id: str = ""
    owned_by: object = None
    max_model_len: int | None = None
    parent: object = None
    """The base model of an adapter."""
    root: object = None
    """Where vLLM found its weights."""
    aliases: object = None
    meta: object = None

    @property
    def context_tokens(self) -> int:
        match self.meta:
            case {"n_ctx": int(tokens)}:  # llama.cpp's, for each slot
                return plausible(tokens)
        return plausible(self.max_model_len or 0)


class _Models(msgspec.Struct):
    data: list[ServedModel]


class _Named(msgspec.Struct):
    model: str = ""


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
        self._refuted: frozenset[str] | None = None
        """The list with which it last proved to lack the model."""
        self._takes_any_name = False
        self.lists_every_name = False
        """Its list is such an engine's own, so no proxy gives its model another name."""
        self._has_served = False
        """It has listed the model, or answered for it."""
        self.has_listed = False
        """Whether the server has ever listed a model."""
        self.first_list: list[str] = []
        """The names of the only model that it first listed, if none of them is the pool's."""
        self.in_doubt = False
        """Its list lacks what is expected, and it has yet to show that it has the model."""

    def note(self, models: list[ServedModel], engine: str) -> None:
        if not ((names := _names(models, engine)) or self.has_listed):
            return
        self.has_listed = True
        self._has_served |= self._wanted in names or engine != VLLM
        self._listed, self.name = frozenset(names), names.get(self._wanted, self._wanted)
        self._takes_any_name = engine in IGNORE_NAMES
        self.lists_every_name = any(model.owned_by in IGNORE_NAMES for model in models)
        must_list = engine in (SGLANG, VLLM) or (engine == LLAMACPP and self._config.model)
        if self._wanted in names or (must_list and not self._expected):
            self._expected, self._refuted = frozenset([self._wanted]), None
        if not self._expected:
            self._expected = self._listed
            self.first_list = sorted(names) if len(models) == 1 else []
        self.in_doubt = not self._expected <= self._listed

    def hold_to(self, first_list: frozenset[str]) -> None:
        """It listed these before its controller last started."""
        if self._expected != {self._wanted}:
            self._expected, self._refuted = first_list, None
            self.in_doubt = self.has_listed and not first_list <= self._listed

    def knows(self, named: str) -> bool:
        """Whether a reply's `model` is absent, the one asked for, or listed."""
        return named in ("", self.name) or named in self._listed

    async def require(self) -> None:
        """Raises `WrongModel`, or what kept the server from showing that it has the right one."""
        if not self.in_doubt:
            return
        listed = self._listed
        if listed != self._refuted and await self._serves_by_name():
            self._expected, self.in_doubt = listed, not listed <= self._listed
            self._has_served = True
            return
        self._refuted = listed
        raise WrongModel(
            f"it serves {_some(listed)}, and not {_some(self._expected - listed)}. Start it with "
            "the pool's model, or set `model` (--model-name) to the name that it lists"
        )

    async def means_its_name(self, named: str) -> bool:
        """Whether it refuses a made-up name, or answers as `named` even then."""
        reply = await self._ask_for_a_made_up_name()
        with suppress(msgspec.DecodeError):
            return reply is None or msgspec.json.decode(reply, type=_Named).model == named != ""
        return False

    async def _serves_by_name(self) -> bool:
        """Only an answer between two refusals shows it: a server may refuse all for a while."""
        if not self._has_served:  # A proxy may have its own name for a vLLM's model.
            return await self._answers()
        return (
            not self._takes_any_name
            and await self._refuses_a_made_up_name()
            and await self._answers()
            and await self._refuses_a_made_up_name()
        )

    async def _answers(self) -> bool:
        try:
            await self._chat()
        except EngineError as error:
            if error.status == NOT_FOUND:
                return False
            raise self._unproven(error) from None
        return True

    async def _refuses_a_made_up_name(self) -> bool:
        return await self._ask_for_a_made_up_name() is None

    async def _ask_for_a_made_up_name(self) -> bytes | None:
        """Its reply, or None if it refuses."""
        try:
            return await self._chat(model=MADE_UP_NAME)
        except EngineError as error:
            if error.status not in _REFUSES_NAME:
                raise self._unproven(error) from None
        return None

    def _unproven(self, error: EngineError) -> WrongModel:
        return WrongModel(f"it does not list {self._wanted!r}: {error}")


def context_of(models: list[ServedModel], name: str) -> int:
    """An adapter has the context of its base model. 0: the list does not say."""
    by_name = {model.id: model for model in models}
    for model in models:
        if name in (model.id, f"{model.parent}:{model.id}"):
            return model.context_tokens or by_name.get(str(model.parent), model).context_tokens
    return 0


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
    shown = ", ".join(map(repr, sorted(names)[:_SHOWN_MAX])) or "no model"
    return shown + "..." * (len(names) > _SHOWN_MAX)
