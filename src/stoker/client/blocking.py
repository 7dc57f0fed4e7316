"""The client for code with no event loop: an `AsyncClient` on a thread of its own.

A `Client` may be shared between threads. Each method is documented on its async twin.
"""

from __future__ import annotations

import asyncio
import atexit
import concurrent.futures
import os
import threading
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Generator, Sequence
from functools import partial, wraps
from math import inf
from ssl import SSLContext
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from stoker.client.asynchronous import ANY, AsyncClient, AsyncSession, Event, Question, T
from stoker.client.errors import ClientClosed
from stoker.client.files import AsyncFiles
from stoker.client.forks import FORKABLES
from stoker.errors import ConfigError
from stoker.protocol.requests import Provisional

P = ParamSpec("P")
R = TypeVar("R")

LOOK_S = 1.0
"""What a host is given to say whether a result or an event is there, however short the wait."""


class _Thread:
    """An event loop that runs from the first call in each process until `stop`."""

    def __init__(self) -> None:
        self._stopped = False
        self._lock = threading.RLock()  # A signal's handler may close the client.
        self._running: tuple[asyncio.AbstractEventLoop, threading.Thread] | None = None
        FORKABLES.add(self)

    def start_afresh(self) -> object:
        """A fork copies no thread, and a lock in whatever state it is."""
        running, self._running, self._lock = self._running, None, threading.RLock()
        return running

    def run(self, coroutine: Coroutine[Any, Any, R]) -> R:
        with self._lock:
            if self._stopped:
                coroutine.close()
                raise ClientClosed
            if self._running is None:
                loop = asyncio.new_event_loop()
                thread = threading.Thread(target=loop.run_forever, name="stoker", daemon=True)
                thread.start()
                self._running = loop, thread
            future = asyncio.run_coroutine_threadsafe(coroutine, self._running[0])
        try:
            return future.result()
        except concurrent.futures.CancelledError:
            raise ClientClosed from None
        finally:
            future.cancel()  # After Ctrl-C, the request must not go on unseen.

    def iterate(self, items: AsyncGenerator[R]) -> Generator[R]:
        """Dropping `items` is enough to end it: the loop closes generators that it has run."""

        async def step() -> R | None:
            return await anext(items, None)

        pid = os.getpid()
        while (item := self.run(step())) is not None:
            yield item
            if os.getpid() != pid:
                raise ConfigError("this stream was begun before a fork: ask for the events again")

    def stop(self, last: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Cancel every call, and run `last`. None can begin once the lock has been released."""
        with self._lock:
            running, self._running, self._stopped = self._running, None, True
        if running:
            loop, thread = running
            try:
                asyncio.run_coroutine_threadsafe(self._wind_down(last), loop).result()
            finally:
                loop.call_soon_threadsafe(loop.stop)
                thread.join()
                loop.close()

    async def _wind_down(self, last: Callable[[], Coroutine[Any, Any, None]]) -> None:
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await last()
        await asyncio.gather(*tasks, return_exceptions=True)
        await asyncio.get_running_loop().shutdown_asyncgens()


async def _within(timeout_s: float | None, wait: Callable[[float], Awaitable[R]]) -> R:
    async with asyncio.timeout(None if timeout_s is None else max(timeout_s, LOOK_S)):
        return await wait(inf if timeout_s is None else timeout_s)


class _Blocking:
    _thread: _Thread
    _twin: Any


def _blocking(
    method: Callable[Concatenate[Any, P], Coroutine[Any, Any, R]],
) -> Callable[Concatenate[_Blocking, P], R]:
    @wraps(method)
    def call(self: _Blocking, /, *args: P.args, **kwargs: P.kwargs) -> R:
        return self._thread.run(method(self._twin, *args, **kwargs))

    return call


def _as_session(
    method: Callable[Concatenate[_Blocking, P], AsyncSession],
) -> Callable[Concatenate[_Blocking, P], Session]:
    @wraps(method)
    def call(self: _Blocking, /, *args: P.args, **kwargs: P.kwargs) -> Session:
        return Session(self._thread, method(self, *args, **kwargs))

    return call


class Files(_Blocking):
    """`AsyncFiles`, blocking."""

    def __init__(self, thread: _Thread, twin: AsyncFiles) -> None:
        self._thread, self._twin, self.name = thread, twin, twin.name

    def __repr__(self) -> str:
        return repr(self._twin)

    list = _blocking(AsyncFiles.list)
    read = _blocking(AsyncFiles.read)
    download = _blocking(AsyncFiles.download)
    drop = _blocking(AsyncFiles.drop)


class Session(_Blocking):
    """`AsyncSession`, blocking."""

    _twin: AsyncSession

    def __init__(self, thread: _Thread, twin: AsyncSession) -> None:
        self._thread, self._twin = thread, twin
        self.id, self.tenant, self.refusals = twin.id, twin.tenant, twin.refusals

    def __repr__(self) -> str:
        return repr(self._twin)

    @property
    def cursor(self) -> int:
        return self._twin.cursor

    @cursor.setter
    def cursor(self, seq: int) -> None:
        self._twin.cursor = seq

    @property
    def text_cursor(self) -> str:
        return self._twin.text_cursor

    send = _blocking(AsyncSession.send)
    answer = _blocking(AsyncSession.answer)
    status = _blocking(AsyncSession.status)
    timeline = _blocking(AsyncSession.timeline)
    chats = _blocking(AsyncSession.chats)
    cancel = _blocking(AsyncSession.cancel)
    close = _blocking(AsyncSession.close)
    delete = _blocking(AsyncSession.delete)
    drop_events = _blocking(AsyncSession.drop_events)
    resume = _blocking(AsyncSession.resume)
    checkpoints = _blocking(AsyncSession.checkpoints)
    upload = _blocking(AsyncSession.upload)
    keep = _blocking(AsyncSession.keep)

    def files(self, name: str) -> Files:
        return Files(self._thread, self._twin.files(name))

    def result(self, returns: type[T] = ANY, *, timeout_s: float | None = None) -> T:
        """Raises `TimeoutError` after `timeout_s`. The session carries on."""
        return self._thread.run(_within(timeout_s, partial(self._twin._result, returns)))

    def messages(self, returns: type[T] = ANY) -> Sequence[Event[T]]:
        return self._thread.run(self._twin.messages(returns))

    def questions(self, returns: type[T] = ANY) -> Sequence[Question[T]]:
        return self._thread.run(self._twin.questions(returns))

    def next_event(self, returns: type[T] = ANY, *, timeout_s: float | None = None) -> Event[T]:
        """Raises `TimeoutError` after `timeout_s`."""
        return self._thread.run(_within(timeout_s, partial(self._twin._next_event, returns)))

    def events(self, returns: type[T] = ANY, *, after: int | None = None) -> Generator[Event[T]]:
        return self._thread.iterate(self._twin.events(returns, after=after))

    def stream(
        self,
        returns: type[T] = ANY,
        *,
        after: int | None = None,
        agents: Sequence[str] = (),
        text_after: str = "",
    ) -> Generator[Event[T] | Provisional]:
        return self._thread.iterate(
            self._twin.stream(returns, after=after, agents=agents, text_after=text_after)
        )


class Client(_Blocking):
    """`AsyncClient`, blocking."""

    _twin: AsyncClient

    def __init__(
        self,
        hosts: str | Sequence[str],
        *,
        token: str | None = None,
        tenant: str | None = None,
        timeout_s: float | None = 60.0,
        connect_timeout_s: float = inf,
        ssl: SSLContext | None = None,
    ) -> None:
        self._twin = AsyncClient(
            hosts,
            token=token,
            tenant=tenant,
            timeout_s=timeout_s,
            connect_timeout_s=connect_timeout_s,
            ssl=ssl,
        )
        self._thread = _Thread()
        atexit.register(self.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exc_info: object) -> None:
        self.close()

    def close(self) -> None:
        atexit.unregister(self.close)
        self._thread.stop(self._twin.close)

    def session(self, id: str, *, tenant: str | None = None) -> Session:
        return Session(self._thread, self._twin.session(id, tenant=tenant))

    open = _as_session(_blocking(AsyncClient.open))
    list = _blocking(AsyncClient.list)
    user_token = _blocking(AsyncClient.user_token)
    overview = _blocking(AsyncClient.overview)
    stats = _blocking(AsyncClient.stats)
    drain = _blocking(AsyncClient.drain)
    drain_remaining = _blocking(AsyncClient.drain_remaining)
    forget = _blocking(AsyncClient.forget)
    usage = _blocking(AsyncClient.usage)
    tenants = _blocking(AsyncClient.tenants)
    set_tenant = _blocking(AsyncClient.set_tenant)
    issue_token = _blocking(AsyncClient.issue_token)
    revoke_token = _blocking(AsyncClient.revoke_token)
    enable_tokens = _blocking(AsyncClient.enable_tokens)
    remove_tenant = _blocking(AsyncClient.remove_tenant)
    servers = _blocking(AsyncClient.servers)
    add_server = _blocking(AsyncClient.add_server)
    remove_server = _blocking(AsyncClient.remove_server)
