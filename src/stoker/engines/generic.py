"""The adapter for any server of the OpenAI chat API. The other adapters extend it."""

import asyncio
import logging
import os
from collections.abc import Sequence
from typing import NamedTuple, TypeVar

import msgspec
from yarl import URL

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines.failures import MESSAGE_CHARS_MAX, UNAUTHORIZED, EngineError, from_status
from stoker.engines.http import HttpClient, ReplyTooLarge, Response
from stoker.engines.replies import Reply
from stoker.engines.turns import REFUSAL, join_turns
from stoker.errors import ConfigError
from stoker.policy.interface import Evict, Rank
from stoker.protocol.outcomes import Result, Retry, failed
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
    takes_salt = False
    """Whether `cache_salt` keeps one tenant's cache from another's."""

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
        self._joins_turns = False

    async def describe(self) -> Instance | None:
        config = self._config
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                await self._check_health()
                cache = self._cache = self._cache or await self._read_cache()
        except (EngineError, ReplyTooLarge, OSError) as error:
            self._cache = None
            if (trouble := self._explain(error)) != self._trouble:
                log.warning("model server cannot serve: %s", trouble)
                self._trouble = trouble
            return None
        self._trouble = ""
        tokens = config.cache_tokens or cache.tokens
        return Instance(
            config.name, config.pool, config.slots, tokens, cache.block_tokens, cache.hints
        )

    async def complete(self, completion: Completion) -> Result:
        if completion.cache_salt and not self.takes_salt:
            message = f"{self._config.name}: this tenant's private cache needs vLLM or SGLang"
            return failed("NoPrivateCache", message)
        deadline = asyncio.timeout(completion.timeout_s)
        try:
            async with deadline:
                return await self._exchange(completion)
        except EngineError as error:
            return failed(error.kind, self._explain(error), error.retry)
        except ReplyTooLarge as error:
            return failed("TooLarge", self._explain(error))
        except OSError as error:
            if deadline.expired():
                message = f"{self._config.name}: no reply within {completion.timeout_s:g} s"
                return failed("Timeout", message, Retry.COUNTED)
            return failed("EngineDown", self._explain(error), Retry.FREE)

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        """The standard API has no say over the cache."""

    async def close(self) -> None:
        self._http.close()

    async def _check_health(self) -> None:
        await self._call("v1/models")

    async def _read_cache(self) -> Cache:
        """Asked each time that the server comes up."""
        return Cache()

    def _dialect(self, completion: Completion) -> dict[str, object]:
        """The request's fields that only this kind of engine knows."""
        return {}

    async def _call(self, path: str, body: object = None) -> bytes:
        """A GET, or with a body a POST. Raises `EngineError` unless it succeeds."""
        pieces = () if body is None else [msgspec.json.encode(body)]
        return _success(await self._http.request(path.encode(), pieces))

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

    def _body(self, completion: Completion) -> list[bytes]:
        """Joins what is already encoded. Our fields come last, and so win over the options."""
        fields = self._dialect(completion)
        if completion.cache_salt:
            fields["cache_salt"] = completion.cache_salt
        fields["model"] = self._model
        fields["stream"] = completion.on_text is not None
        if completion.on_text:
            fields["stream_options"] = {"include_usage": True}
        options = completion.options.strip()[1:-1].strip()
        ours = msgspec.json.encode(fields)[1:-1]
        opening = b'{%b%b,"messages":[' % (options + b"," if options else b"", ours)
        messages = join_turns(completion.messages) if self._joins_turns else completion.messages
        return [opening, b",".join(messages), b"]}"]

    async def _exchange(self, completion: Completion) -> Result:
        """Only a refusal shows that the model's template needs its roles to alternate."""
        joined = self._joins_turns
        try:
            return await self._send(completion)
        except EngineError as error:
            if joined or REFUSAL not in str(error):
                raise
        self._joins_turns = True
        return await self._send(completion)

    async def _send(self, completion: Completion) -> Result:
        body, reply = self._body(completion), Reply(completion.on_text)
        listener = reply.feed_events if completion.on_text else None
        response = await self._http.request(b"v1/chat/completions", body, listener)
        if response.body is None:
            reply.end_events()
        else:
            reply.feed_whole(_success(response))
        return reply.result(len(body[1]))

    def _explain(self, error: Exception) -> str:
        """An engine's message can quote the key."""
        said = str(error) or type(error).__name__
        if self._key:
            said = said.replace(self._key, "[key]")
        return f"{self._config.name}: {said[:MESSAGE_CHARS_MAX]}"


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


def _success(response: Response) -> bytes:
    if response.status != 200:
        raise from_status(response.status, response.body or b"")
    return response.body or b""
