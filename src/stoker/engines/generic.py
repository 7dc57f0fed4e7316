"""The adapter for any server of the OpenAI chat API. The other adapters extend it."""

import asyncio
import os
import re
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple, TypeVar

import msgspec
from yarl import URL

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines.backoff import Backoff, retry_after_s
from stoker.engines.calls import Call
from stoker.engines.failures import (
    BAD_GATEWAY,
    MESSAGE_CHARS_MAX,
    UNAUTHORIZED,
    EngineError,
    from_status,
)
from stoker.engines.http import Exchange, HttpClient, ReplyTooLarge, Response
from stoker.engines.turns import ALTERNATES, join_turns
from stoker.errors import ConfigError
from stoker.policy.interface import Evict, Rank
from stoker.protocol.outcomes import Result, failed
from stoker.protocol.signals import Instance

PROBE_TIMEOUT_S = 5.0
DEATH_CHECK_S = 2.0
PROGRESS_S = 1.0
_ONE_TOKEN = {"messages": [{"role": "user", "content": "hi"}], "max_tokens": 1, "stream": False}

T = TypeVar("T")


class Cache(NamedTuple):
    """What an engine says of its prefix cache. 0: it does not say."""

    tokens: int = 0
    block_tokens: int = 0
    hints: bool = False


class Activity(NamedTuple):
    """What an engine says of its scheduler."""

    progress: object
    """Anything that changes while it works."""
    requests: int
    """Running or waiting."""


class _Model(msgspec.Struct):
    id: str = ""
    max_model_len: int | None = None


class _Models(msgspec.Struct):
    data: list[_Model]


class OpenAIEngine:
    """Sends standard fields only, because some servers reject any other."""

    keepalive_s = 4.0
    """Under the 5 s after which vLLM, SGLang and llama.cpp close an idle connection."""
    takes_salt: bool | None = False
    """Whether `cache_salt` keeps one tenant's cache from another's. None: its version is unknown,
    so it gets salts, and may ignore them."""
    dead_statuses: tuple[int, ...] = (503,)
    """What `/health` says once the engine behind it has died."""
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
        self.context_tokens = 0
        """The most that a prompt and its reply may have together. 0: the server does not say."""
        self.quirks: frozenset[str] = frozenset()
        """Those that its refusals have shown."""
        self.backoff = Backoff()
        self.unresponsive = False
        self._died = False

    async def describe(self) -> Instance | None:
        config = self._config
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                cache = self._cache = await self._probe()
        except (EngineError, ReplyTooLarge, OSError) as error:
            self._cache, self.unresponsive = None, isinstance(error, TimeoutError)
            self._trouble = f"cannot serve, and gets no work ({self.explain(error)})."
            return None
        self._trouble, self.unresponsive = "", False
        tokens = config.cache_tokens or cache.tokens
        return Instance(
            config.name, config.pool, config.slots, tokens, cache.block_tokens, cache.hints
        )

    def complete(self, completion: Completion) -> asyncio.Future[Result]:
        call = Call()
        now = call.get_loop().time()
        if completion.cache_salt and self.takes_salt is False and not completion.salt_optional:
            needs = "this tenant's private cache needs vLLM 0.9 or SGLang 0.5.11, or newer"
            call.set_result(failed("NoPrivateCache", f"{self._config.name}: {needs}"))
        elif now < self.backoff.until_s:
            call.set_result(self.backoff.refusal())
        else:
            call.start(self, completion, now)
        return call

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        """The standard API has no say over the cache."""

    async def close(self) -> None:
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

    def shunned(self, now: float) -> bool:
        return now < self.backoff.shunned_until_s

    def trouble(self, now: float) -> str:
        return self._trouble or self.backoff.trouble(now)

    async def shows_work(self) -> bool:
        """A request for one token may be billed, or wait for a slot, so it is the last resort."""
        try:
            with suppress(EngineError):
                if (works := await self._works()) is not None:
                    return works
            if not self._left_alone():
                await self._call("v1/chat/completions", {"model": self._model, **_ONE_TOKEN})
        except (EngineError, ReplyTooLarge):
            pass  # This server will not say.
        except OSError:
            return False
        return True

    async def active_requests(self) -> int | None:
        with suppress(EngineError, ReplyTooLarge, OSError):
            if before := await self._read_activity():
                await asyncio.sleep(PROGRESS_S)
                if (after := await self._read_activity()) and after.progress != before.progress:
                    return after.requests
        return None

    async def has_died(self) -> bool:
        """Whatever the adapter, the server may be a vLLM, whose list of models outlives it."""
        try:
            async with asyncio.timeout(DEATH_CHECK_S):
                status = (await self._http.request(b"health")).status
                self._died = status in (BAD_GATEWAY, *self.dead_statuses)
        except (TimeoutError, ReplyTooLarge):
            return False
        except OSError as error:
            return isinstance(error, ConnectionRefusedError)
        return self._died

    def _left_alone(self) -> bool:
        return asyncio.get_running_loop().time() < self.backoff.until_s

    async def _probe(self) -> Cache:
        """A server that limits our rate is up, and its running requests must not be given up."""
        if self._cache is None or not self._left_alone():
            try:
                await self._check_health()
            except EngineError as error:
                if error.status != 429:
                    raise
        return self._cache or await self._read_cache()

    async def _check_health(self) -> None:
        if self._died and await self.has_died():
            raise ConnectionError("its engine has died")
        await self._read_models()

    async def _read_models(self) -> None:
        """Whatever the adapter, the server may be a vLLM, which lists its context's length."""
        with suppress(msgspec.DecodeError):
            for model in msgspec.json.decode(await self._call("v1/models"), type=_Models).data:
                if model.id == self._model:
                    self.context_tokens = model.max_model_len or 0

    async def _works(self) -> bool | None:
        """Whether its scheduler runs, as the engine's own pages tell. None: they do not."""
        return None

    async def _read_activity(self) -> Activity | None:
        return None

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
            raise self._refusal(response)
        return response.body or b""

    def _refusal(self, response: Response) -> EngineError:
        error = from_status(response.status, response.body or b"", retry_after_s(response.headers))
        if error.status == 429 and error.wait_s:
            now = asyncio.get_running_loop().time()
            self.backoff.refused(error.kind, self.explain(error), error.wait_s, now)
        return error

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


def int32(priority: int) -> int:
    """Priorities rise with time, so they wrap round. That reorders the requests of one moment in
    over a year, where a limit would make all later ones equal."""
    return (priority + 2**31) % 2**32 - 2**31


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
