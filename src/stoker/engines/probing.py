"""Finds out what a model server is and whether it can serve, from its pages and test requests."""

import asyncio
import os
from contextlib import suppress
from math import inf
from typing import NamedTuple, TypeVar

import msgspec
from xxhash import xxh3_128_hexdigest

from stoker.config import InstanceConfig
from stoker.engines.aborts import Endings
from stoker.engines.addresses import locate, unlike_an_api
from stoker.engines.backoff import Backoff, retry_after_s
from stoker.engines.calls import NO_SALT
from stoker.engines.failures import (
    BAD_GATEWAY,
    ENGINE_DOWN,
    GATEWAY_TIMEOUT,
    MESSAGE_CHARS_MAX,
    NOT_FOUND,
    OVERLOADED,
    SERVER_ERROR,
    UNAUTHORIZED,
    EngineError,
    from_status,
)
from stoker.engines.http import HttpClient, HttpResponse, ReplyTooLarge
from stoker.engines.models import (
    IGNORE_NAMES,
    ModelCheck,
    ServedModel,
    WrongModel,
    context_of,
    listed_in,
    plausible,
)
from stoker.engines.releases import LLAMACPP, OWNERS, VLLM, vllm_takes_salt
from stoker.errors import ConfigError
from stoker.protocol.outcomes import Retry
from stoker.protocol.replies import fix_surrogates
from stoker.protocol.signals import Instance

PROBE_TIMEOUT_S = 5.0
HEALTH_TIMEOUT_S = 2.0
PROGRESS_S = 1.0
HOLD_S = 10.0
"""How long a reply waits for a list of models that fails, before it is asked for again."""
LIMITED_HOLDS = 7
"""It waits so many times as long for a list that says 429, to outlast a limit by the minute."""
VERSION_S = 4.0
"""A version that is older than this is read again at the next probe."""
HEALTH = "health"
_WRONG_KEY = 401
_ABSENT = (_WRONG_KEY, 403, NOT_FOUND, 405, 501)
"""What servers and their proxies say of a page that they do not serve."""
_WITHHELD = (403, 429)
"""What a working server says of a page that this client may not read, or not so often."""
_ONE_TOKEN = {"messages": [{"role": "user", "content": "hi"}], "max_tokens": 1, "stream": False}

T = TypeVar("T")


class Cache(NamedTuple):
    """What an engine says of its prefix cache. 0: it does not say."""

    tokens: int = 0
    block_tokens: int = 0
    hints: bool = False
    host_tokens: int = 0
    ranks: int = 1
    """Each data-parallel rank has a cache of these sizes."""


class Activity(NamedTuple):
    """What an engine says of its scheduler."""

    progress: object
    """Anything that changes while it works."""
    requests: int
    """Running or waiting."""


class _Build(msgspec.Struct):
    version: str = ""


class ProbedServer:
    """What is known of one server. Adapters override the methods that read an engine's pages."""

    keepalive_s = 4.0
    """Under the 5 s after which vLLM, SGLang and llama.cpp close an idle connection."""
    takes_salt: bool | None = False
    """Whether `cache_salt` keeps one tenant's cache from another's. None: its version is unknown,
    so it gets only optional salts, and may ignore them."""
    has_releases = False
    """Whether that depends on its release, which `_read_release` reads."""
    dead_statuses: tuple[int, ...] = (503,)
    """What `/health` says once the engine behind it has died."""

    def __init__(self, config: InstanceConfig) -> None:
        self._config = config
        self._model = ModelCheck(config, self._chat)
        self._model_lock, self._model_s = asyncio.Lock(), -inf
        """When the last reading of its list of models after a reply began."""
        self._held_s = -inf
        """When a reply last began to wait for that list."""
        self._confirmed_name = ""
        """The `model` of the last reply that was found to be the pool's model's."""
        self.rereadings = self._reread = self._vouched = 0
        """How many readings `reread_list` has begun, the last to end, and the last to show the
        right model. The loop's clock is too coarse to tell if one began after a stream did."""
        self._by_name_s = -inf
        """When a request for a made-up model last showed that its replies' names can be trusted."""
        self._took_any_name = False
        """It has answered for a made-up model, so only its list shows what it serves."""
        self._key = os.environ.get(config.api_key_env, "").strip()
        if config.api_key_env and not self._key:
            raise ConfigError(f"{config.name}: the variable {config.api_key_env} is not set")
        if not (self._key.isascii() and self._key.isprintable()):
            raise ConfigError(f"{config.name}: {config.api_key_env} is not one line of ASCII")
        base, self.roots = locate(config)
        """The paths where its API may be, the likeliest first."""
        self._http = HttpClient(base, self._key, self.keepalive_s)
        self._passed: set[str] = set()
        """The pages that have ever answered. The failure of any other may be a proxy's."""
        self._unread = True
        """Its own pages have not been read since one last failed, when it may have restarted."""
        self._release_lock, self._release_s = asyncio.Lock(), -inf
        """When the last reading of its release began."""
        self._version, self._absent = "", 0
        """The last that it told, and the status by which it last said that a page is absent."""
        self._release_error: EngineError | None = None
        self._health_is_proxys = False
        """`/health` has never passed, and the server has answered all the same."""
        self._key_works = False
        """A request has shown so, since a page said otherwise."""
        self._owner = ""
        """The engine that its list of models names, if any."""
        self.endings = Endings(self._chat)
        self._cache: Cache | None = None
        self._trouble = ""
        self.context_tokens = 0
        """The most that a prompt and its reply may have together. 0: the server does not say."""
        self._memory_tokens = 0
        """The same, as its memory allows, whatever its list says."""
        self._weights = ""
        """The names and paths of the models that a vLLM lists."""
        self._has_one_model = False
        """It is of no known kind, and lists one model. Many such servers answer to any name."""
        self._answers_unlisted = False
        """Its list of models has only ever failed, and a request has not."""
        self._version_s = -inf
        self.quirks: frozenset[str] = frozenset()
        """Those that its refusals have shown."""
        self.backoff = Backoff()
        self.unresponsive = self.answering = False
        self._died = False
        self._outage = 0
        """The status that a request and its list of models both got, until either has another."""

    @property
    def _root(self) -> str:
        return self.roots[0]

    @property
    def _engine(self) -> str:
        """Which of `OWNERS` it is, by its operator's word or its own. Empty if it is none."""
        return self._config.engine if self._config.engine in OWNERS else self._owner

    @property
    def ignores_names(self) -> bool:
        return self._engine in IGNORE_NAMES

    @property
    def doubts_model(self) -> bool:
        """Whether a reply may be another model's, and so must wait for the list of models."""
        return self._model.in_doubt or self._has_one_model or self.ignores_names

    @property
    def model_name(self) -> str:
        return self._model.name

    @property
    def identity(self) -> str:
        config = self._config
        digest = xxh3_128_hexdigest(msgspec.json.encode([config.url, config.pool, config.model]))
        return f"{config.name.partition('@')[0]}/{digest}"

    @property
    def first_list(self) -> list[str]:
        return self._model.first_list

    def hold_to(self, names: list[str]) -> None:
        self._model.hold_to(frozenset(names))

    async def describe(self) -> Instance | None:
        config = self._config
        try:
            cache = await self._probe_in_time()
        except (EngineError, ReplyTooLarge, OSError) as error:
            self.unresponsive = isinstance(error, TimeoutError)
            self.answering = isinstance(error, EngineError) and not self._died
            self.answering &= not isinstance(error, WrongModel)
            self._unread = True
            self._trouble = f"cannot serve, and gets no work ({self.explain(error)})."
            return None
        self._trouble, self.unresponsive = "", False
        ranks = cache.ranks if config.rank is None else 1
        context = min(self.context_tokens, self._memory_tokens or self.context_tokens)
        return Instance(
            config.name, config.pool, config.slots,
            config.cache_tokens or plausible(ranks * cache.tokens), plausible(cache.block_tokens),
            cache.hints, plausible(ranks * cache.host_tokens), context,
            one_tenant=not self.takes_tenants(), store_tokens=config.store_tokens,
        )  # fmt: skip

    async def _probe_in_time(self) -> Cache:
        """A reply that came meanwhile, and waits for the same list, shows that it is only busy."""
        began_s = asyncio.get_running_loop().time()
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                self._cache = await self._probe()
                await self._model.require()
        except TimeoutError:
            if self._cache is None or self._held_s < began_s or self._model.in_doubt:
                raise
            self._unread = True
        return self._cache

    def takes_tenants(self) -> bool:
        """Whether it is known to keep tenants' caches apart, or its operator lets them share."""
        if self.takes_salt or self._config.shared_cache or self._engine == LLAMACPP:
            return True
        return self._owner == VLLM and bool(vllm_takes_salt(self._version, self._weights))

    async def reread_list(self, after: float) -> None:
        """Read its list of models, unless a reading after that one has ended."""
        async with self._model_lock:
            if self._reread <= after:
                self.rereadings += 1
                with suppress(TimeoutError):
                    page = await self._read_list()
                    if page and listed_in(page) is not None and not self._model.in_doubt:
                        self._vouched = self.rereadings
                self._reread = self.rereadings

    async def _check_model(self, sent_name: str, named: str, begun_after: float) -> None:
        """Raises unless a list that was asked for after a reply shows that it is the model's.

        `named` is the reply's `model`. Those who wait together share the next reading. A list that
        is only slow may be queued behind chats, so it is waited for as a reply is. If it fails, one
        will do that came after the reading `begun_after`, since no stream changes its model midway.
        """
        model = self._model
        # A stream that is vouched for does not queue behind replies that wait for a failing list.
        if self._vouched <= begun_after or model.in_doubt or not self._model_lock.locked():
            await self._await_list(named, begun_after)
        if sent_name != model.name:
            raise WrongModel(f"it must be asked for {model.name!r}, and not {sent_name!r}")
        if model.lists_every_name and not model.knows(named):
            raise WrongModel(f"it answered as {named!r}, and not as {sent_name!r}")
        self._confirmed_name = named

    async def _await_list(self, named: str, begun_after: float) -> None:
        now, model = asyncio.get_running_loop().time, self._model
        asked_s = self._held_s = now()
        is_usual = model.knows(named) or named == self._confirmed_name
        async with self._model_lock:
            while self._model_s <= asked_s:
                began_s = now()
                with suppress(TimeoutError):
                    page = await self._read_list()
                    if (page and listed_in(page) is not None) or not model.has_listed:
                        self._model_s = began_s
                        break
                    if self._vouched > begun_after:
                        break
                    may_stand = page and is_usual and self._may_withhold(page)
                    if may_stand and await self._name_shows_model(named, asked_s):
                        break
                    holds = LIMITED_HOLDS if page and page.status == 429 else 1
                    if now() >= asked_s + holds * HOLD_S:
                        raise WrongModel("its list of models cannot be read")
                if not model.has_listed:
                    break
                await asyncio.sleep(HOLD_S / 20)
            async with asyncio.timeout(HOLD_S):
                await model.require()

    def _may_withhold(self, page: HttpResponse) -> bool:
        """The last list stands for a server that is not known to answer to any name."""
        needs_list = self.ignores_names or self._took_any_name or self._model.in_doubt
        return page.status in _WITHHELD and not needs_list

    async def _name_shows_model(self, named: str, since_s: float) -> bool:
        """A reply that only repeats the request's name shows nothing, if any name would do."""
        if named not in ("", self._model.name) or self._by_name_s > since_s:
            return True
        began_s = asyncio.get_running_loop().time()
        with suppress(WrongModel, ReplyTooLarge, OSError):
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                if await self._model.means_its_name(named):
                    self._by_name_s = began_s
                    return True
            self._took_any_name = True
        return False

    async def _read_list(self) -> HttpResponse | None:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            try:
                page = await self._read(f"{self._root}models")
            except (EngineError, ReplyTooLarge, OSError):
                return None
        if (models := listed_in(page)) is not None:
            self._note_models(models)
        return page

    async def post(self, path: str, body: object) -> bytes:
        return await self._call(path, body)

    async def _refresh_release(self) -> EngineError | None:
        """Returns what went wrong. Those who wait together share the next reading."""
        now = asyncio.get_running_loop().time
        asked_s = now()
        async with self._release_lock:
            if self._release_s <= asked_s:
                began_s, error = now(), None
                try:
                    async with asyncio.timeout(PROBE_TIMEOUT_S):
                        await self._read_release()
                except EngineError as refusal:
                    error = refusal
                except (ReplyTooLarge, OSError) as fault:
                    error = EngineError(ENGINE_DOWN, str(fault) or "no answer", Retry.FREE)
                if error:
                    self.takes_salt, self._unread = None, True
                self._release_s, self._release_error = began_s, error
            return self._release_error

    async def close(self) -> None:
        self._http.close()

    def explain(self, error: Exception) -> str:
        """An engine's message can quote the key."""
        said = fix_surrogates(str(error)) or type(error).__name__
        if self._key:
            said = said.replace(self._key, "[key]")
        return f"{self._config.name}: {said[:MESSAGE_CHARS_MAX]}"

    def shunned(self, now: float) -> bool:
        return now < self.backoff.shunned_until_s

    def trouble(self, now: float) -> str:
        return self._trouble or self.backoff.trouble(now)

    async def is_ready(self) -> bool:
        """SGLang's `/health` waits for a token before it passes, and fails at once."""
        if self._left_alone() or not (self._engine or HEALTH in self._passed):
            return True
        try:
            async with asyncio.timeout(HEALTH_TIMEOUT_S):
                status = (await self._read(HEALTH)).status
        except (ReplyTooLarge, OSError):
            return True
        if status not in self.dead_statuses:
            return True
        return HEALTH not in self._passed and await self._answers_anyway()

    async def _answers_anyway(self) -> bool:
        """A page that has never passed may be a proxy's, so a request has the last word."""
        if not self._health_is_proxys:
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    await self._chat()
            except EngineError as error:
                if error.status >= SERVER_ERROR:
                    return False
            except (ReplyTooLarge, OSError):
                return False
            self._health_is_proxys = True
        return True

    async def shows_work(self) -> bool:
        """A request for one token may be billed, or wait for a slot, so it is the last resort."""
        try:
            with suppress(EngineError):
                if (works := await self._works()) is not None:
                    return works
            if not self._left_alone():
                await self._chat()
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

    async def has_died(self, status: int = 0) -> bool:
        """Whether a request's `status` is the server's own state, and not that request's fault."""
        self._key_works &= status != _WRONG_KEY
        died = self._died = await self._is_down(status)
        return died

    async def _is_down(self, status: int) -> bool:
        """Whatever the adapter, the server may be a vLLM, whose list of models outlives it. And a
        proxy that has lost its server says the same of every path, in a status of its choice."""
        path = f"{self._root}models"
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                if HEALTH in self._passed:
                    await self._check(HEALTH)
                listed = (await self._read(path)).status
        except (EngineError, ReplyTooLarge, OSError) as error:
            return isinstance(error, EngineError | ConnectionRefusedError)
        if path in self._passed:
            down = listed in (status, BAD_GATEWAY) and listed not in (_WRONG_KEY, 429)
        else:
            down = listed == status >= GATEWAY_TIMEOUT
        if down:
            self._outage = listed
        return down

    def _left_alone(self) -> bool:
        return asyncio.get_running_loop().time() < self.backoff.until_s

    async def _probe(self) -> Cache:
        """What its pages fail to tell is asked again at the next probe."""
        if self._cache is not None and not self._trouble and self._left_alone():
            return self._cache
        if self._outage:
            await self._check_outage()
        if self._died:
            await self._check(HEALTH)
        serves = await self._check_health()
        self._died = False
        if serves:
            await self._check_version()
        if self._cache is not None and not (self._unread and serves):
            return self._cache
        self._unread = False
        self.quirks -= {NO_SALT}
        self.endings.forget_tokens()
        try:
            return await self._read_cache()
        except EngineError as error:
            if (error.kind, error.status) == (UNAUTHORIZED, _WRONG_KEY):
                raise
            self._unread = True
            return self._cache or Cache()

    async def _check_version(self) -> None:
        """Behind a proxy, another release can take its place with no request lost."""
        now = asyncio.get_running_loop().time()
        if self._unread or not self._version:
            self._version_s = now
        elif now >= self._version_s + VERSION_S:
            self._version_s = now
            with suppress(EngineError, ReplyTooLarge, OSError):
                async with asyncio.timeout(HEALTH_TIMEOUT_S):
                    if await self._read_version() != self._version:
                        self._unread = True

    async def _check_outage(self) -> None:
        """Its list of models may have gone for good, so a request has the last word."""
        if (await self._read(f"{self._root}models")).status == self._outage:
            try:
                await self._chat()
            except EngineError as error:
                if error.status == self._outage:
                    raise
        self._outage = 0

    async def _check_key(self, doubt: EngineError) -> None:
        """A proxy may say 401 of any page that it does not pass, so a request has the last word."""
        if not self._key_works:
            error = None if self._left_alone() else await self._prompt_refusal()
            if self._left_alone() or (
                error and (error.status == _WRONG_KEY or error.kind == OVERLOADED)
            ):
                raise doubt
            self._key_works = True

    async def _prompt_refusal(self) -> EngineError | None:
        """Asks for one token. A busy server may take long to reply, but not to refuse."""
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(HEALTH_TIMEOUT_S):
                    await self._chat()
        except EngineError as error:
            return error
        return None

    async def _read(self, path: str) -> HttpResponse:
        response = await self._http.request(path.encode())
        if response.status == 200:
            self._passed.add(path)
        elif path in self._passed:
            self._unread = True
        return response

    async def _check(self, path: str) -> HttpResponse:
        """Read a page. Raises `EngineError` if it shows that the server cannot serve."""
        return self._judge(path, await self._read(path))

    def _judge(self, path: str, response: HttpResponse) -> HttpResponse:
        if response.status != 200 and self._shows_down(
            path, error := self._refusal(path, response)
        ):
            raise error
        return response

    def _shows_down(self, path: str, error: EngineError) -> bool:
        dead = self.dead_statuses if path == HEALTH else (_WRONG_KEY,)
        return path in self._passed and error.status in (BAD_GATEWAY, *dead)

    async def _check_health(self) -> bool:
        """False: a page that has passed now fails, so its other pages may be a proxy's too."""
        return await self._read_models()

    async def _check_health_and_models(self) -> bool:
        is_healthy = (await self._check(HEALTH)).status == 200
        return await self._read_models() or is_healthy

    async def _read_models(self) -> bool:
        """Whatever the adapter, the server may be a vLLM, which lists its context's length."""
        pages: dict[str, HttpResponse] = {}
        for root in self.roots:
            response = pages[root] = await self._http.request(b"%bmodels" % root.encode())
            if (models := listed_in(response)) is not None:
                self.roots = (root,)
                self._note_models(models)
                break
        else:
            by_likelihood = sorted(self.roots, key=lambda root: unlike_an_api(pages[root].status))
            self.roots = tuple(by_likelihood)
        path, response = f"{self._root}models", pages[self._root]
        if response.status == 200 and len(self.roots) == 1:
            self._passed.add(path)
        serves = response.status == 200 or path not in self._passed
        self._unread |= not serves
        self._judge(path, response)
        if response.status == _WRONG_KEY:
            await self._check_key(self._refusal(path, response))
        needs_list = self.doubts_model and self._model.has_listed
        if models is None and needs_list and not self._may_withhold(response):
            said = f"its list of models cannot be read: {self._refusal(path, response)}"
            raise EngineError(ENGINE_DOWN, said, Retry.FREE)
        if response.status >= SERVER_ERROR and not (path in self._passed or self._answers_unlisted):
            # It has told nothing yet. A proxy may always fail this page, so a request decides.
            if (error := await self._prompt_refusal()) and error.status >= SERVER_ERROR:
                raise error
            self._answers_unlisted = True
            return await self._read_models()  # It may have come up just now.
        return serves

    def _note_models(self, models: list[ServedModel]) -> None:
        owners = [model.owned_by for model in models]
        owner = next((name for name in OWNERS if name in owners), "")
        if owner != self._owner and not self.has_releases:
            self._owner, self._version, self._unread = owner, "", True
            self.endings.note_vllm("" if owner == VLLM else None)
        self._model.note(models, self._engine)
        is_unknown = not self._engine and self._config.engine in ("", "openai")
        self._has_one_model = is_unknown and len(models) == 1
        if self._engine == VLLM:
            self._weights = " ".join(f"{model.id} {model.root}" for model in models)
        name = models[0].id if self.ignores_names and len(models) == 1 else self._model.name
        if (context := context_of(models, name)) != self.context_tokens:
            self.context_tokens, self._unread = context, True

    async def _read_version(self) -> str:
        return (await self._ask("version", _Build) or _Build()).version

    async def _read_release(self) -> None:
        """Sets `takes_salt`. Raises `EngineError` if the server neither tells nor hides it."""

    async def _works(self) -> bool | None:
        """Whether its scheduler runs, as the engine's own pages tell. None: they do not."""
        return None

    async def _read_activity(self) -> Activity | None:
        return None

    async def _read_cache(self) -> Cache:
        """Asked each time that the server comes up. Raises `EngineError` to be asked again."""
        with suppress(EngineError, ReplyTooLarge, OSError):
            async with asyncio.timeout(HEALTH_TIMEOUT_S):
                await self._check(HEALTH)  # `has_died` believes only a page that has passed.
        if self._owner == VLLM:
            version = ""
            try:
                with suppress(ReplyTooLarge, OSError):
                    async with asyncio.timeout(HEALTH_TIMEOUT_S):
                        version = await self._read_version()
            finally:
                self._version = version
                self.endings.note_vllm(version)
        return Cache()

    async def _chat(self, **fields: object) -> bytes:
        """A request of Stoker's own, for one token."""
        body = {"model": self._model.name, **_ONE_TOKEN, **fields}
        return await self._call(f"{self._root}chat/completions", body)

    async def _call(self, path: str, body: object = None) -> bytes:
        """A GET, or with a body a POST. Raises `EngineError` unless it succeeds."""
        pieces = () if body is None else [msgspec.json.encode(body)]
        response = await self._http.request(path.encode(), pieces)
        if response.status != 200:
            raise self._refusal(path, response)
        return response.body or b""

    def _refusal(self, path: str, response: HttpResponse) -> EngineError:
        """Only the API itself can ask for a wait. A proxy may limit other pages by other rules."""
        error = from_status(response.status, response.body or b"", retry_after_s(response.headers))
        of_api = path == f"{self._root}chat/completions" or (
            path == f"{self._root}models" and path in self._passed
        )
        if error.status == 429 and error.wait_s and of_api:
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
            if error.status == _WRONG_KEY:
                await self._check_key(error)
            self._absent = error.status
            return None

    def _note_version(self, version: str, takes_salt: bool | None) -> None:
        """A proxy that has lost its server may say that a page is absent."""
        if self._version and not version:
            raise EngineError(ENGINE_DOWN, "its page has gone", Retry.FREE, self._absent)
        self._version, self.takes_salt = version, takes_salt
