"""The adapter for any server of the OpenAI chat API. The other adapters extend it."""

import asyncio
import logging
import os
from collections.abc import AsyncIterator, Callable, Sequence
from functools import cached_property
from typing import NamedTuple, TypeVar

import aiohttp
import msgspec
from yarl import URL

from stoker import limits
from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines.failures import MESSAGE_CHARS_MAX, EngineError, from_status
from stoker.engines.replies import Reply
from stoker.errors import ConfigError
from stoker.policy.interface import Evict, Rank
from stoker.protocol.outcomes import Result, Retry, failed
from stoker.protocol.signals import Instance

PROBE_TIMEOUT_S = 5.0
CONNECT_TIMEOUT_S = 5.0
STREAM_BYTES_MAX = 8 * limits.VALUE_BYTES_MAX
"""A stream wraps each token in some 200 bytes."""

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
        self._base = _base_url(config)
        self._chat_url = self._base / "v1/chat/completions"
        self._model = config.model or config.pool
        self._key = os.environ.get(config.api_key_env, "").strip()
        if config.api_key_env and not self._key:
            raise ConfigError(f"{config.name}: the variable {config.api_key_env} is not set")
        self._cache: Cache | None = None
        self._trouble = ""

    async def describe(self) -> Instance | None:
        config = self._config
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                await self._check_health()
                cache = self._cache = self._cache or await self._read_cache()
        except (EngineError, aiohttp.ClientError, OSError) as error:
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
        except (aiohttp.ClientError, OSError) as error:
            if deadline.expired():
                message = f"{self._config.name}: no reply within {completion.timeout_s:g} s"
                return failed("Timeout", message, Retry.COUNTED)
            return failed("EngineDown", self._explain(error), Retry.FREE)

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        """The standard API has no say over the cache."""

    async def close(self) -> None:
        await self._http.close()

    async def _check_health(self) -> None:
        await self._call("v1/models")

    async def _read_cache(self) -> Cache:
        """Asked each time that the server comes up."""
        return Cache()

    def _dialect(self, completion: Completion) -> dict[str, object]:
        """The request's fields that only this kind of engine knows."""
        return {}

    @cached_property
    def _http(self) -> aiohttp.ClientSession:
        headers = {"Content-Type": "application/json"}
        if self._key:
            headers["Authorization"] = f"Bearer {self._key}"
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=self.keepalive_s),
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=CONNECT_TIMEOUT_S),
            cookie_jar=aiohttp.DummyCookieJar(),
            headers=headers,
        )

    async def _call(self, path: str, body: object = None) -> bytes:
        """A GET, or with a body a POST. Raises `EngineError` unless it succeeds."""
        method, data = ("GET", None) if body is None else ("POST", msgspec.json.encode(body))
        url = self._base / path
        async with self._http.request(method, url, data=data, allow_redirects=False) as response:
            return await _read_whole(response)

    async def _ask(self, path: str, kind: type[T]) -> T | None:
        """Read a page that this version or set-up of the engine may not have."""
        try:
            return msgspec.json.decode(await self._call(path), type=kind)
        except (EngineError, msgspec.DecodeError):
            return None

    def _body(self, completion: Completion) -> bytes:
        """Joins what is already encoded. Our fields come last, and so win over the options."""
        fields = self._dialect(completion)
        if completion.cache_salt:
            fields["cache_salt"] = completion.cache_salt
        fields["model"] = self._model
        fields["stream"] = completion.on_text is not None
        if completion.on_text:
            fields["stream_options"] = {"include_usage": True}
        options = completion.options.strip()[1:-1].strip()
        return b'{%b%b,"messages":[%b]}' % (
            options + b"," if options else b"",
            msgspec.json.encode(fields)[1:-1],
            b",".join(completion.messages),
        )

    async def _exchange(self, completion: Completion) -> Result:
        """Leaving early closes the connection, which is how engines are told to abort."""
        body, reply = self._body(completion), Reply()
        async with self._http.post(self._chat_url, data=body, allow_redirects=False) as response:
            on_text = completion.on_text
            if on_text and response.status == 200 and response.content_type == "text/event-stream":
                await _read_stream(response, reply, on_text)
            else:
                content = reply.feed(await _read_whole(response) or b"null")
                if on_text and content:
                    on_text(content)
        return reply.result(len(body))

    def _explain(self, error: Exception) -> str:
        """aiohttp's messages can quote the URL, and an engine's can quote the key."""
        said = str(error) if isinstance(error, EngineError) else type(error).__name__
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
    return url


async def _pieces(response: aiohttp.ClientResponse, bytes_max: int) -> AsyncIterator[bytes]:
    size = 0
    while piece := await response.content.readany():
        size += len(piece)
        if size > bytes_max:
            message = f"the reply passed the limit of {bytes_max // limits.MIB} MiB"
            raise EngineError("TooLarge", message, Retry.NEVER)
        yield piece


async def _read_whole(response: aiohttp.ClientResponse) -> bytes:
    body = b"".join([piece async for piece in _pieces(response, limits.VALUE_BYTES_MAX)])
    if response.status != 200:
        raise from_status(response.status, body)
    return body


async def _read_stream(
    response: aiohttp.ClientResponse, reply: Reply, on_text: Callable[[str], None]
) -> None:
    rest, done = b"", False
    async for piece in _pieces(response, STREAM_BYTES_MAX):
        *lines, rest = (rest + piece).split(b"\n")
        chunks = [line[5:].strip() for line in lines if line.startswith(b"data:")]
        if content := "".join([reply.feed(chunk) for chunk in chunks if chunk != b"[DONE]"]):
            on_text(content)
        done = done or b"[DONE]" in chunks
    if not (done or reply.finished):
        raise EngineError("BrokenStream", "the stream ended before the reply did", Retry.FREE)
