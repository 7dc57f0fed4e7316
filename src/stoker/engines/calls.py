"""One chat request to a model server, from its sending to its `Result`.

It is a future and some callbacks: a task for each request cost a fifth of a controller's CPU.
"""

import asyncio
from typing import Any, Protocol

from msgspec.structs import replace

from stoker.control.executors import Completion
from stoker.engines.failures import BROKEN_STREAM, ENGINE_DOWN, EngineError, from_status
from stoker.engines.http import Exchange, ReplyTooLarge, Response
from stoker.engines.pulse import Pulse
from stoker.engines.replies import Reply
from stoker.protocol.outcomes import Result, Retry, Suspicion, failed


class Adapter(Protocol):
    quirks: frozenset[str]
    known_quirks: tuple[str, ...]
    pulse: Pulse
    takes_salt: bool | None

    def send(
        self, exchange: Exchange, completion: Completion, quirks: frozenset[str], now: float
    ) -> int:
        """Returns the size of the prompt in bytes."""

    def explain(self, error: Exception) -> str: ...


class Call(asyncio.Future[Result]):
    """Cancelling it aborts the request."""

    __slots__ = ("_adapter", "_bytes", "_completion", "_exchange", "_quirks", "_reply", "_timer")

    def start(self, adapter: Adapter, completion: Completion) -> None:
        self._adapter, self._completion, self._quirks = adapter, completion, adapter.quirks
        adapter.pulse.began()
        self._timer: asyncio.TimerHandle | None = None
        if completion.timeout_s is not None:
            self._timer = self.get_loop().call_later(completion.timeout_s, self._time_out)
        self._send()

    def cancel(self, msg: Any = None) -> bool:
        if not self.done():
            self._stop()
        return super().cancel(msg)

    def _send(self) -> None:
        completion, now = self._completion, self.get_loop().time()
        self._reply = Reply(completion.on_text) if completion.on_text else None
        self._exchange = Exchange(
            self._on_outcome, self._reply.feed_events if self._reply else None
        )
        self._bytes = self._adapter.send(self._exchange, completion, self._quirks, now)

    def _on_outcome(self, outcome: Response | Exception) -> None:
        if isinstance(outcome, Exception):
            return self._on_error(outcome)
        reply = self._reply or Reply(None)  # Made earlier, it would have left the CPU's cache.
        options = self._completion.options
        try:
            if outcome.body is None:
                reply.end_events()
                if reply.may_be_cut(options):  # Unstreamed, the engine says why it stopped.
                    self._completion = replace(self._completion, on_text=None)
                    return self._send()
            elif outcome.status == 200:
                reply.feed_whole(outcome.body)
            else:
                raise from_status(outcome.status, outcome.body)
            result = reply.result(self._bytes, options)
        except Exception as error:
            return self._on_error(error)
        if self._completion.salt_optional and self._completion.cache_salt:
            result.cache_shared = not self._adapter.takes_salt
        if not self._quirks <= self._adapter.quirks:
            self._adapter.quirks |= self._quirks
        self._settle(result, answered=True)

    def _on_error(self, error: Exception) -> None:
        message = self._adapter.explain(error)
        if isinstance(error, EngineError):
            # A refusal can quote a user's text, so the adapter learns only what proves to help.
            said = str(error).lower()
            shown = {quirk for quirk in self._adapter.known_quirks if quirk in said}
            if not shown <= self._quirks and not self.done():
                self._quirks |= shown
                return self._send()
            result = failed(error.kind, message, error.retry)
            broke = error.kind in (BROKEN_STREAM, ENGINE_DOWN)
        elif isinstance(error, OSError):
            result, broke = failed(ENGINE_DOWN, message, Retry.FREE), self._exchange.sent
        elif isinstance(error, ReplyTooLarge):
            result, broke = failed("TooLarge", message), False
        else:
            self._stop()
            return self.set_exception(error)
        result.suspicion = Suspicion(crashes=1) if broke else None
        self._settle(result)

    def _time_out(self) -> None:
        late = TimeoutError(f"no reply within {self._completion.timeout_s:g} s")
        self._settle(failed("Timeout", self._adapter.explain(late), Retry.COUNTED))

    def _settle(self, result: Result, answered: bool = False) -> None:
        if not self.done():  # A listener may have cancelled it.
            self._stop(answered)
            self.set_result(result)

    def _stop(self, answered: bool = False) -> None:
        self._adapter.pulse.ended(answered)
        if self._timer:
            self._timer.cancel()
        self._exchange.abort()
        del self._exchange, self._timer  # Each refers back to this.
