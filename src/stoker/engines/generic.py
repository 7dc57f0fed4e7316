"""The adapter for any server of the OpenAI chat API. The other adapters extend it."""

import asyncio
import logging
import os
import re
from collections.abc import Sequence
from typing import NamedTuple, TypeVar

import msgspec
from yarl import URL

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines.calls import Call
from stoker.engines.failures import MESSAGE_CHARS_MAX, UNAUTHORIZED, EngineError, from_status
from stoker.engines.http import Exchange, HttpClient, ReplyTooLarge
from stoker.engines.pulse import Pulse
from stoker.engines.turns import ALTERNATES, join_turns
from stoker.errors import ConfigError
from stoker.policy.interface import Evict, Rank
from stoker.protocol.outcomes import Result, failed
from stoker.protocol.signals import Instance

PROBE_TIMEOUT_S = 5.0

T = TypeVar("T")
log = logging.getLogger(__name__)


class Cache(NamedTuple):
    """What an engine says of its prefix cache. 0: it does not say."""

    tokens: int = 0
    block_tokens: int = 0
    hints: bool = False


class OpenAIEngine:
    """Sends standard fields only, because some servers reject any other."""

    keepalive_s = 4.0
    """Under the 5 s after which vLLM, SGLang and llama.cpp close an idle connection."""
    takes_salt: bool | None = False
    """Whether `cache_salt` keeps one tenant's cache from another's. None: its version is unknown,
    so it gets salts, and may ignore them."""
    known_quirks: tuple[str, ...] = (ALTERNATES,)
    """Refusals that `send` can avoid, each named by the words that it holds."""

    def __init__(self, config: InstanceConfig) -> None:
        self._config = config
        self._model = config.model or config.pool
        self._key = os.environ.get(config.api_key_env, "").strip()
        if config.api_key_env and not self._key:
            raise ConfigError(f"{config.name}: the variable {config.api_key_env} is not set")
        if not (self._key.isascii() and self._key.isprintable()):
            raise ConfigError(f"{config.name}: {config.api_key_env} is not one line of ASCII")
        self._http = HttpClient(_base_url(config), self._key, self.keepalive_s)
        self._cache: Cache | None = None
        self._trouble = ""
        self.quirks: frozenset[str] = frozenset()
        """Those that its refusals have shown."""
        self.pulse = Pulse(self._shows_work)

    async def describe(self) -> Instance | None:
        config = self._config
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                await self._check_health()
                cache = self._cache = self._cache or await self._read_cache()
        except (EngineError, ReplyTooLarge, OSError) as error:
            self._cache = None
            self.pulse.went_down()
            self._complain(error)
            return None
        if self.pulse.stuck():
            self._complain(TimeoutError("it answers probes, but has stopped generating"))
            return None
        self._trouble = ""
        tokens = config.cache_tokens or cache.tokens
        return Instance(
            config.name, config.pool, config.slots, tokens, cache.block_tokens, cache.hints
        )

    def complete(self, completion: Completion) -> asyncio.Future[Result]:
        call = Call()
        if completion.cache_salt and self.takes_salt is False and not completion.salt_optional:
            needs = "this tenant's private cache needs vLLM 0.9 or SGLang 0.5.11, or newer"
            call.set_result(failed("NoPrivateCache", f"{self._config.name}: {needs}"))
        else:
            call.start(self, completion)
        return call

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        """The standard API has no say over the cache."""

    async def close(self) -> None:
        await self.pulse.close()
        self._http.close()

    def send(
        self, exchange: Exchange, completion: Completion, quirks: frozenset[str], now: float
    ) -> int:
        """Joins what is already encoded. Our fields come last, and so win over the options."""
        fields = self._dialect(completion, quirks)
        if completion.cache_salt and self.takes_salt is not False:
            fields["cache_salt"] = completion.cache_salt
        fields["model"] = self._model
        fields["stream"] = completion.on_text is not None
        if completion.on_text:
            fields["stream_options"] = {"include_usage": True}
        options = completion.options.strip()[1:-1].strip()
        ours = msgspec.json.encode(fields)[1:-1]
        opening = b'{%b%b,"messages":[' % (options + b"," if options else b"", ours)
        messages = completion.messages
        prompt = b",".join(join_turns(messages) if ALTERNATES in quirks else messages)
        self._http.send(exchange, b"v1/chat/completions", (opening, prompt, b"]}"), now)
        return len(prompt)

    def explain(self, error: Exception) -> str:
        """An engine's message can quote the key."""
        said = str(error) or type(error).__name__
        if self._key:
            said = said.replace(self._key, "[key]")
        return f"{self._config.name}: {said[:MESSAGE_CHARS_MAX]}"

    def _complain(self, error: Exception) -> None:
        if (trouble := self.explain(error)) != self._trouble:
            log.warning("model server cannot serve: %s", trouble)
            self._trouble = trouble

    async def _shows_work(self) -> bool:
        try:
            return await self._works()
        except (EngineError, ReplyTooLarge):
            return True  # This server will not say.

    async def _check_health(self) -> None:
        await self._call("v1/models")

    async def _works(self) -> bool:
        """False, or no answer: its scheduler may be stuck. The standard API cannot tell."""
        return True

    async def _read_cache(self) -> Cache:
        """Asked each time that the server comes up."""
        return Cache()

    def _dialect(self, completion: Completion, quirks: frozenset[str]) -> dict[str, object]:
        """The request's fields that only this kind of engine knows."""
        return {}

    async def _call(self, path: str, body: object = None) -> bytes:
        """A GET, or with a body a POST. Raises `EngineError` unless it succeeds."""
        pieces = () if body is None else [msgspec.json.encode(body)]
        response = await self._http.request(path.encode(), pieces)
        if response.status != 200:
            raise from_status(response.status, response.body or b"")
        return response.body or b""

    async def _ask(self, path: str, kind: type[T]) -> T | None:
        """Read a page that this version or set-up of the engine may not have."""
        try:
            return msgspec.json.decode(await self._call(path), type=kind)
        except msgspec.DecodeError:
            return None
        except EngineError as error:
            if error.kind == UNAUTHORIZED:
                raise
            return None


def at_least(version: str, release: tuple[int, int, int]) -> bool | None:
    """None for a build from source, which says 0.0.0 or 0.1.dev, and for no version at all."""
    match = re.match(r"(\d+)\.(\d+)\.(\d+)", version)
    numbers = tuple(map(int, match.groups())) if match else ()
    return numbers >= release if any(numbers) else None


def _base_url(config: InstanceConfig) -> URL:
    try:
        url = URL(config.url.rstrip("/").removesuffix("/v1"))
    except ValueError:
        url = URL()
    if url.scheme not in ("http", "https") or not url.host:
        raise ConfigError(f"{config.name}: url must be like http://HOST:PORT")
    if url.raw_user or url.raw_password or url.query_string:
        raise ConfigError(f"{config.name}: url takes no password or query; use api_key_env")
    return url
