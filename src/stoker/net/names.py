"""Looks up host names, so that DNS that is slow about one name holds up nothing else."""

import asyncio
import socket
import time
from concurrent.futures import Future
from contextlib import suppress
from ipaddress import ip_address
from threading import Thread

PATIENCE_S = 1.0
"""How long a look-up is waited for while an earlier answer is known."""
_NO_ADDRESS = (socket.EAI_NONAME, socket.EAI_NODATA)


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
