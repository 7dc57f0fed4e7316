"""The adapter for any server of the OpenAI chat API. The other adapters extend it."""

import asyncio
import os
import re
from collections.abc import Sequence
from contextlib import suppress
from math import inf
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
    NOT_FOUND,
    EngineError,
    from_status,
)
from stoker.engines.http import Exchange, HttpClient, ReplyTooLarge, Response
from stoker.errors import ConfigError
from stoker.policy.interface import Evict, Rank
from stoker.protocol.outcomes import Result, Retry, failed
from stoker.protocol.signals import Instance

PROBE_TIMEOUT_S = 5.0
DEATH_CHECK_S = 2.0
PROGRESS_S = 1.0
IRREGULAR_MAX, UNSTREAMED_S = 3, 600.0
"""After so many irregular streams in a row, a server is asked for none for this long."""
HEALTH = "health"
_WRONG_KEY = 401
_ABSENT = (403, NOT_FOUND, 405, 501)
"""What servers and their proxies say of a page that they do not serve."""
_NO_USAGE = "stream_options"
_API_VERSION = re.compile(r"/v\d+\w*(/|$)")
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
    so it gets only optional salts, and may ignore them."""
    dead_statuses: tuple[int, ...] = (503,)
    """What `/health` says once the engine behind it has died."""
    known_quirks: tuple[str, ...] = (_NO_USAGE,)
    """Refusals that `send` can avoid, each named by the words that it holds. None of them
    changes what the model is asked."""

    def __init__(self, config: InstanceConfig) -> None:
        self._config = config
        self._model = config.model or config.pool
        self._key = os.environ.get(config.api_key_env, "").strip()
        if config.api_key_env and not self._key:
            raise ConfigError(f"{config.name}: the variable {config.api_key_env} is not set")
        if not (self._key.isascii() and self._key.isprintable()):
            raise ConfigError(f"{config.name}: {config.api_key_env} is not one line of ASCII")
        base, self._roots = _locate(config)
        self._http = HttpClient(base, self._key, self.keepalive_s)
        self._passed: set[str] = set()
        """The pages that have ever answered. The failure of any other may be a proxy's."""
        self._unread = "it has not been probed"
        """Why its own pages have not been read since it came up. Empty once they have."""
        self._irregular, self._streams_from_s = 0, -inf
        self.proven = False
        """It has listed its models or given a reply, so its address and key are right."""
        self._cache: Cache | None = None
        self._trouble = ""
        self.context_tokens = 0
        """The most that a prompt and its reply may have together. 0: the server does not say."""
        self.quirks: frozenset[str] = frozenset()
        """Those that its refusals have shown."""
        self.backoff = Backoff()
        self.unresponsive = self.answering = False
        self._died = False

    async def describe(self) -> Instance | None:
        config = self._config
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                cache = self._cache = await self._probe()
        except (EngineError, ReplyTooLarge, OSError) as error:
            self.unresponsive = isinstance(error, TimeoutError)
            self.answering = isinstance(error, EngineError) and not self._died
            self._unread = self.explain(error)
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
        if completion.cache_salt and not completion.salt_optional and (no := self._no_salts()):
            call.set_result(no)
        elif self.backoff.holds(completion.chat, now):
            call.set_result(self.backoff.refusal(now))
        else:
            call.start(self, completion, now)
        return call

    def _no_salts(self) -> Result | None:
        """The answer to a private prompt, unless the server is known to honour salts."""
        said = f"{self._config.name}: this tenant's private cache needs vLLM 0.9 or SGLang 0.5.11"
        if self._unread and self.takes_salt is not False:
            said += f", or newer, and the server's version is unknown ({self._unread})"
            return failed("NoPrivateCache", said, Retry.FREE)
        if self.takes_salt:
            return None
        hidden = ", and the server does not tell its version" * (self.takes_salt is None)
        return failed("NoPrivateCache", f"{said}, or newer{hidden}")

    def may_stream(self, options: bytes, now: float) -> bool:
        return now >= self._streams_from_s

    def note_stream(self, regular: bool, now: float) -> None:
        """Each irregular stream is paid for twice, and may end a gateway client's in an error."""
        self._irregular = 0 if regular else self._irregular + 1
        if self._irregular >= IRREGULAR_MAX:
            self._streams_from_s = now + UNSTREAMED_S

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
        fields["stream"] = exchange.listener is not None
        if exchange.listener and _NO_USAGE not in quirks:
            fields["stream_options"] = {"include_usage": True}
        options = completion.options.strip()[1:-1].strip()
        ours = msgspec.json.encode(fields)[1:-1]
        opening = b'{%b%b,"messages":[' % (options + b"," if options else b"", ours)
        prompt, path = b",".join(completion.messages), b"%bchat/completions" % self._root.encode()
        self._http.send(exchange, path, (opening, prompt, b"]}"), now)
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
                await self._call(
                    f"{self._root}chat/completions", {"model": self._model, **_ONE_TOKEN}
                )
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
                self._died = False
                await self._check(HEALTH if HEALTH in self._passed else f"{self._root}models")
        except EngineError as error:
            self._died = error.status != _WRONG_KEY
        except (TimeoutError, ReplyTooLarge):
            return False
        except OSError as error:
            return isinstance(error, ConnectionRefusedError)
        return self._died

    @property
    def _root(self) -> str:
        return self._roots[0]

    def _left_alone(self) -> bool:
        return asyncio.get_running_loop().time() < self.backoff.until_s

    async def _probe(self) -> Cache:
        """Any answer shows life. What its pages fail to tell is asked again at the next probe."""
        if self._cache is not None and not self._trouble and self._left_alone():
            return self._cache
        if self._died:
            await self._check(HEALTH)
        await self._check_health()
        self._died = False
        if self._cache is not None and not self._unread:
            return self._cache
        try:
            cache = await self._read_cache()
        except EngineError as error:
            if error.status == _WRONG_KEY:
                raise
            self._unread = self.explain(error)
            return self._cache or Cache()
        self._unread = ""
        return cache

    async def _check(self, path: str) -> Response:
        """Read a page. Raises `EngineError` if it shows that the server cannot serve."""
        response = await self._http.request(path.encode())
        if response.status == 200:
            self._passed.add(path)
        elif self._shows_down(path, error := self._refusal(response)):
            raise error
        return response

    def _shows_down(self, path: str, error: EngineError) -> bool:
        if path != HEALTH and error.status == _WRONG_KEY:
            return True
        dead = self.dead_statuses if path == HEALTH else ()
        return path in self._passed and error.status in (BAD_GATEWAY, *dead)

    async def _check_health(self) -> None:
        await self._read_models()

    async def _read_models(self) -> None:
        """Whatever the adapter, the server may be a vLLM, which lists its context's length."""
        for root in self._roots:
            response = await self._check(f"{root}models")
            if response.status != NOT_FOUND:
                break
        if response.status == 200:
            self._roots, self.proven = (root,), True
            with suppress(msgspec.DecodeError):
                for model in msgspec.json.decode(response.body or b"", type=_Models).data:
                    if model.id == self._model:
                        self.context_tokens = model.max_model_len or 0

    async def _works(self) -> bool | None:
        """Whether its scheduler runs, as the engine's own pages tell. None: they do not."""
        return None

    async def _read_activity(self) -> Activity | None:
        return None

    async def _read_cache(self) -> Cache:
        """Asked each time that the server comes up. Raises `EngineError` to be asked again."""
        with suppress(EngineError, ReplyTooLarge, OSError):
            async with asyncio.timeout(DEATH_CHECK_S):
                await self._check(HEALTH)  # `has_died` believes only a page that has passed.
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
            self.backoff.refused("", error.kind, self.explain(error), error.wait_s, now)
        return error

    async def _ask(self, path: str, kind: type[T]) -> T | None:
        """Read a page that this version or set-up of the engine may not have.

        Raises `EngineError` if the answer shows neither the page nor that there is none.
        """
        try:
            return msgspec.json.decode(await self._call(path), type=kind)
        except msgspec.DecodeError:
            return None
        except EngineError as error:
            if error.status not in _ABSENT:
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


def _locate(config: InstanceConfig) -> tuple[URL, tuple[str, ...]]:
    """The server's base, and the paths below it where its API may be, the likeliest first."""
    given = config.url.rstrip("/")
    api = given.removesuffix("/chat/completions")
    try:
        url = URL(api.removesuffix("/v1"))
    except ValueError:
        url = URL()
    if url.scheme not in ("http", "https") or not url.host:
        raise ConfigError(f"{config.name}: url must be like http://HOST:PORT")
    if url.raw_user or url.raw_password or url.query_string:
        raise ConfigError(f"{config.name}: url takes no password or query; use api_key_env")
    if api.endswith("/v1"):
        return url, ("v1/",)
    if api != given:
        return url, ("",)
    return url, ("", "v1/") if _API_VERSION.search(url.raw_path) else ("v1/",)
