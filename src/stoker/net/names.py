"""Looks up host names, so that DNS that is slow about one name holds up nothing else."""

import asyncio
import socket
import ssl
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from contextlib import suppress
from ipaddress import ip_address
from threading import Thread
from typing import Any, TypeVar

PATIENCE_S = 1.0
"""How long a look-up is waited for while an earlier answer is known."""
FRESH_S = 5.0
"""How long an answer is used without asking again, while connections to it succeed."""
HEAD_START_S = 0.25
"""How long one address has to connect before the next is tried beside it, as RFC 8305 advises."""
_NO_ADDRESS = (socket.EAI_NONAME, socket.EAI_NODATA)

T = TypeVar("T")


def begin_look_up(host: str) -> Future[list[str]]:
    """Gives no address if DNS says that there is none, and `OSError` if it does not answer.

    A look-up cannot be withdrawn, so each has its own thread. The event loop's pool would fill.
    """
    answer: Future[list[str]] = Future()
    answer.set_running_or_notify_cancel()

    def look_up() -> None:
        try:
            found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
            answer.set_result(list(dict.fromkeys(str(each[4][0]) for each in found)))
        except Exception as error:
            if isinstance(error, socket.gaierror) and error.errno in _NO_ADDRESS:
                answer.set_result([])
            else:
                answer.set_exception(error)

    Thread(target=look_up, name=f"look up {host}", daemon=True).start()
    return answer


class HostName:
    """One name, with at most one look-up under way. Its last answer stands while DNS gives none."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._last: list[str] = []
        self._asking: Future[list[str]] | None = None
        self._asked_s = 0.0
        self._best = ""
        """The address that connected last."""
        self._fresh: list[str] = []
        self._fresh_until_s = 0.0

    async def connect(
        self, open: Callable[[str], Coroutine[Any, Any, T]], close: Callable[[T], object]
    ) -> T:
        """Return the first connection that `open` makes to any of the addresses, and `close` any
        other. An address that drops packets would otherwise use up the caller's whole timeout."""
        if (now := time.monotonic()) >= self._fresh_until_s:
            self._fresh, until_s = await self.addresses(), now + FRESH_S
        else:
            until_s = self._fresh_until_s
        try:
            connection = await self._race(self._fresh, open, close)
        except BaseException:
            self._fresh_until_s = 0.0
            raise
        self._fresh_until_s = until_s
        return connection

    async def _race(
        self,
        addresses: list[str],
        open: Callable[[str], Coroutine[Any, Any, T]],
        close: Callable[[T], object],
    ) -> T:
        untried = sorted(addresses, key=lambda address: address != self._best)
        if len(untried) == 1:
            return await open(untried[0])
        trying: dict[asyncio.Task[T], str] = {}
        try:
            while True:
                if untried:
                    address = untried.pop(0)
                    trying[asyncio.create_task(open(address))] = address
                wait_s = HEAD_START_S if untried else None
                done, _ = await asyncio.wait(trying, timeout=wait_s, return_when="FIRST_COMPLETED")
                for task in sorted(done, key=lambda it: it.exception() is not None):
                    address, error = trying.pop(task), task.exception()
                    if error is None:
                        self._best = address
                        return task.result()
                    # A TLS error comes from a server, so it says more than the next refusal would.
                    is_final = isinstance(error, ssl.SSLError) or not isinstance(error, OSError)
                    if is_final or not (trying or untried):
                        raise error
        finally:
            for task in trying:
                task.cancel()
                task.add_done_callback(
                    lambda it: it.cancelled() or it.exception() or close(it.result())
                )

    async def addresses(self) -> list[str]:
        """Raises `OSError` if it has none."""
        with suppress(ValueError):
            return [str(ip_address(self._host))]
        if self._asking is None or self._asking.done():
            self._asking, self._asked_s = begin_look_up(self._host), time.monotonic()
            self._asking.add_done_callback(self._note)
        left_s = self._asked_s + PATIENCE_S - time.monotonic() if self._last else None
        try:
            await asyncio.wait_for(asyncio.wrap_future(self._asking), left_s)
        except OSError:
            if not self._last:
                raise
        if self._asking.done():  # Its thread may have yet to run the callback.
            self._note(self._asking)
        if not self._last:
            raise socket.gaierror(socket.EAI_NONAME, f"{self._host} has no address")
        return self._last

    def _note(self, answer: Future[list[str]]) -> None:
        if answer.exception() is None:
            self._last = answer.result()
