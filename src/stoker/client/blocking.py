"""The client for code with no event loop: an `AsyncClient` on a thread of its own.

A `Client` may be shared between threads. Each method is documented on its async twin.
"""

from __future__ import annotations

import asyncio
import atexit
import threading
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Sequence
from functools import wraps
from math import inf
from ssl import SSLContext
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from stoker.client.asynchronous import ANY, AsyncClient, AsyncSession, Event, T
from stoker.protocol.requests import Provisional

P = ParamSpec("P")
R = TypeVar("R")


class _Thread:
    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="stoker", daemon=True)
        self._thread.start()
        self.stopped = False

    def run(self, coroutine: Coroutine[Any, Any, R]) -> R:
        if self.stopped:
            coroutine.close()
            raise RuntimeError("the client is closed")
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # After Ctrl-C, the request must not go on unseen.

    def iterate(self, items: AsyncGenerator[R]) -> Generator[R]:
        """Dropping `items` is enough to end it: the loop closes generators that it has run."""

        async def step() -> R | None:
            return await anext(items, None)

        while (item := self.run(step())) is not None:
            yield item

    def stop(self) -> None:
        self.run(self._wind_down())
        self.stopped = True
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _wind_down(self) -> None:
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._loop.shutdown_asyncgens()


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

    send = _blocking(AsyncSession.send)
    status = _blocking(AsyncSession.status)
    timeline = _blocking(AsyncSession.timeline)
    cancel = _blocking(AsyncSession.cancel)
    close = _blocking(AsyncSession.close)
    delete = _blocking(AsyncSession.delete)
    resume = _blocking(AsyncSession.resume)

    def result(self, returns: type[T] = ANY, *, timeout_s: float | None = None) -> T:
        """Raises `TimeoutError` after `timeout_s`. The session carries on."""
        return self._thread.run(asyncio.wait_for(self._twin.result(returns), timeout_s))

    def next_event(self, returns: type[T] = ANY, *, timeout_s: float | None = None) -> Event[T]:
        """Raises `TimeoutError` after `timeout_s`."""
        return self._thread.run(asyncio.wait_for(self._twin.next_event(returns), timeout_s))

    def events(self, returns: type[T] = ANY, *, after: int | None = None) -> Generator[Event[T]]:
        return self._thread.iterate(self._twin.events(returns, after=after))

    def stream(
        self, returns: type[T] = ANY, *, after: int | None = None
    ) -> Generator[Event[T] | Provisional]:
        return self._thread.iterate(self._twin.stream(returns, after=after))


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
        if not self._thread.stopped:
            self._thread.run(self._twin.close())
            self._thread.stop()

    def session(self, id: str, *, tenant: str | None = None) -> Session:
        return Session(self._thread, self._twin.session(id, tenant=tenant))

    open = _as_session(_blocking(AsyncClient.open))
    list = _blocking(AsyncClient.list)
    overview = _blocking(AsyncClient.overview)
    stats = _blocking(AsyncClient.stats)
    drain = _blocking(AsyncClient.drain)
