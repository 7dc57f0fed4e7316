"""A receive, and the futures through which its message reaches the agent's code.

They only tell the `Inbox` what happens to them: that one is read, seen to be done, or cancelled.
"""

from __future__ import annotations

import asyncio
from collections.abc import Generator
from math import inf
from typing import Any, Protocol

from stoker.workflow.calls import Call, CallKind
from stoker.workflow.encoding.codecs import Codec
from stoker.workflow.replay.futures import Future, Work, fingerprint, is_done
from stoker.workflow.replay.loop import is_a_glance


class _Inbox(Protocol):
    def on_read(self, receive: Receive) -> None: ...
    def withdraw(self, receive: Receive) -> None: ...
    def close(self, receive: Receive) -> None: ...


def receive_call(index: int = -1) -> Call:
    mark = fingerprint(CallKind.RECEIVE, "receive", b"")
    return Call(index, CallKind.RECEIVE, "receive", b"{}", mark, 0.0)


def tells_the_agent(callback: Any) -> bool:
    """Every done callback does, but for those of `gather` and `shield`. They call `result` if
    they pass anything on, and otherwise leave no trace."""
    name = getattr(callback, "__qualname__", "")
    return not name.startswith(("gather.<locals>.", "shield.<locals>."))


class ReceiveFuture(Future[Any]):
    """`create_task` returns this as it is, so it also has a task's methods."""

    _receive: Receive | None = None
    """None once the receive is closed."""
    _name = "receive"

    def result(self) -> Any:
        if self._receive is not None and is_done(self):
            self._receive.inbox.on_read(self._receive)
        return super().result()

    def _awaited_result(self) -> Any:
        if self._receive is not None and is_done(self):
            self._receive.inbox.on_read(self._receive)
        return super()._awaited_result()

    def exception(self) -> BaseException | None:
        if (error := super().exception()) is not None and not is_a_glance(self):
            mark_read(self)
        return error

    def _holds_unread(self) -> bool:
        return self._receive is not None

    def done(self) -> bool:
        if (done := is_done(self)) and self._receive is not None:
            self._receive.seen = True
        return done

    def add_done_callback(self, callback: Any, /, **options: Any) -> None:
        if self._receive is not None and is_done(self) and tells_the_agent(callback):
            self._receive.seen = True
        super().add_done_callback(callback, **options)

    def cancel(self, msg: Any = None) -> bool:
        if self._receive is not None:
            self._receive.inbox.withdraw(self._receive)
        return super().cancel(msg)

    def _pass_to(self, work: Work) -> None:
        if self._receive is not None:
            self._receive.consumers.append(work)

    def _make_pending(self) -> None:
        """Forget a message that the agent knows nothing of."""
        self._log_traceback = False
        asyncio.Future.__init__(self, loop=self.get_loop())

    def set_name(self, name: object) -> None:
        self._name = str(name)

    def get_name(self) -> str:
        return self._name

    def cancelling(self) -> int:
        return int(self.cancelled())


def mark_read(future: Future[Any]) -> None:
    """The agent's code has had this future's outcome by another way than its `result`."""
    if isinstance(future, ReceiveFuture) and future._receive is not None:
        future._receive.inbox.close(future._receive)


class Receive(Work):
    """One use of `stoker.receive`. The inbox settles it, and the host never hears of it."""

    __slots__ = ("codec", "consumers", "inbox", "line", "message", "seen")
    future_type = ReceiveFuture
    future: ReceiveFuture

    def __init__(self, inbox: _Inbox, codec: Codec, line: str) -> None:
        super().__init__(receive_call(), (), None)
        self.inbox, self.codec = inbox, codec
        self.line = line
        """Where it was made, for the words of a park."""
        self.message: bytes | None = None
        self.seen = False
        """The agent has learnt that the message is here, so that cannot be taken back."""
        self.consumers: list[Work] = []
        """The calls that have it as an argument."""

    def started_a_call(self, before: float = inf) -> bool:
        """With `before`, only a call that started in an earlier step counts. Until its step is
        over, a call is not with the host, and can still be cancelled without a trace."""
        return any(work.waiting >= 0 and 0 <= work.started < before for work in self.consumers)

    def is_taken(self, before: float = inf) -> bool:
        """As `started_a_call`, but a chat or an object that keeps it for a call counts too."""
        return any(
            work.waiting >= 0 and (0 <= work.started < before or work.settled)
            for work in self.consumers
        )


class _Carrier:
    """Mixed into a task, a `gather` or a `shield` whose result may hold a message, so that
    reading that result reads the message. Other futures never pay for these overrides."""

    __slots__ = ()
    _receive: Receive

    def result(self) -> Any:
        value = super().result()  # type: ignore[misc]
        self._receive.inbox.on_read(self._receive)
        return value

    def __await__(self) -> Generator[Any, None, Any]:
        yield from super().__await__()  # type: ignore[misc]
        return self.result()

    __iter__ = __await__


_CARRIERS: dict[type, type] = {}


def carry(future: Any, receive: Receive) -> None:
    if not issubclass(plain := type(future), _Carrier):
        if plain not in _CARRIERS:
            _CARRIERS[plain] = type(plain.__name__, (_Carrier, plain), {"__slots__": ()})
        future.__class__ = _CARRIERS[plain]
    future._receive = receive
