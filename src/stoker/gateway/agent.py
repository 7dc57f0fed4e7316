"""The agent behind each `X-Session-ID`: an ordinary workflow that makes a model call a request."""

import asyncio
from typing import Any

import msgspec
from msgspec import Struct

import stoker
from stoker.gateway import orders
from stoker.gateway.orders import Abort, Answered, Ask, Began, Failed, Missing, Notice, Repeated
from stoker.gateway.threads import Thread, Threads
from stoker.limits import MIB

KEYS_MAX = 4096
OPTIONS_MAX = 64
HISTORY_BYTES = 32 * MIB
HISTORY_CALLS = 2048
"""Past either of these the agent sheds its history, as soon as no call is under way."""
OVERDUE = 4
"""At this many times as much, new requests wait until it has."""

app = stoker.App("gateway", version=orders.VERSION)


class Memory(Struct):
    """What outlives the agent's history. Chats do not: their clients send them again."""

    events: int = 0
    keys: dict[str, tuple[str, int]] = {}
    """For each idempotency key, its request's fingerprint and its answer's event number."""


class _Desk:
    def __init__(self, memory: Memory) -> None:
        self.memory = memory
        self.calls: dict[str, stoker.Future[stoker.Reply]] = {}
        self.taken = 0
        self.full: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """Fails if a notice cannot be stored. The agent then ends, so that no client waits on."""
        self._taken_bytes = 0
        self._threads = Threads()
        self._options: dict[str, dict[str, Any]] = {}
        self._awaited: dict[str, list[Ask]] = {}
        """For each key whose call is under way, the requests that wait for it."""

    @property
    def weight(self) -> float:
        return max(self.taken / HISTORY_CALLS, self._taken_bytes / HISTORY_BYTES)

    def take(self, order: Ask | Abort) -> None:
        self.taken += 1
        if isinstance(order, Abort):
            if call := self.calls.get(order.id):
                call.cancel()
            return
        self._taken_bytes += len(msgspec.json.encode(order))
        if order.options is not None:
            _remember(self._options, order.options_digest, order.options, OPTIONS_MAX)
        if order.key in self.memory.keys or order.key in self._awaited:
            self._repeat(order)
            return
        options, based = self._options.get(order.options_digest), self._threads.hold_base(order)
        if options is None or not based:
            self._tell(Missing(order.id, base=not based, options=options is None))
        else:
            self._begin(order, options)

    def _repeat(self, ask: Ask) -> None:
        waiting = self._awaited.get(ask.key)
        fingerprint, seq = (waiting[0].fingerprint, 0) if waiting else self.memory.keys[ask.key]
        if fingerprint != ask.fingerprint:
            self._tell(Failed(ask.id, "KeyReused", "this Idempotency-Key names another request"))
        elif waiting:
            waiting.append(ask)
        else:
            self._tell(Repeated(ask.id, seq))

    def _begin(self, ask: Ask, options: dict[str, Any]) -> None:
        thread = self._threads.take(ask)
        try:
            thread.add(ask.messages)
            call = self.calls[ask.id] = thread.chat.reply(**options)
        except (stoker.StokerError, TypeError) as error:
            thread.busy = False
            self._tell(Failed(ask.id, "BadRequest", str(error)))
            return
        if ask.key:
            self._awaited[ask.key] = [ask]
        if ask.stream:
            self._tell(Began(ask.id, call.id))
        call.add_done_callback(lambda _: self._end(ask, thread))

    def _end(self, ask: Ask, thread: Thread) -> None:
        call, waiting = self.calls.pop(ask.id), self._awaited.pop(ask.key, [ask])
        thread.busy = False
        if call.cancelled():
            return
        if error := call.exception():
            kind, message = type(error).__name__, str(error)
            if isinstance(error, stoker.CallFailed):
                kind, message = error.kind, error.message
            for each in waiting:
                self._tell(Failed(each.id, kind, message))
            return
        reply, timing = call.result(), call.timing
        assert timing is not None
        thread.saw(reply.message)
        counts = timing.prompt_tokens, timing.cached_tokens, timing.output_tokens
        seq = self._tell(Answered(ask.id, reply.message, reply.finish_reason, *counts))
        if ask.key:
            _remember(self.memory.keys, ask.key, (ask.fingerprint, seq), KEYS_MAX)
        for each in waiting[1:]:
            self._tell(Repeated(each.id, seq))

    def _tell(self, notice: Notice) -> int:
        stoker.emit(notice).add_done_callback(self._told)
        self.memory.events += 1
        return self.memory.events

    def _told(self, emit: asyncio.Future[None]) -> None:
        if not (emit.cancelled() or self.full.done()) and (error := emit.exception()):
            self.full.set_exception(error)


def _remember(table: dict[str, Any], key: str, value: object, most: int) -> None:
    table[key] = value
    if len(table) > most:
        del table[next(iter(table))]


@app.agent(name=orders.AGENT)
async def serve(quiet_s: float, memory: Memory | None = None) -> None:
    """After `quiet_s` to twice that with no request, drop the chats and release their caches."""
    desk = _Desk(memory or Memory())
    alarm: asyncio.Task[None] | None = None
    order: stoker.Future[Ask | Abort] | None = None
    taken = 0
    while desk.calls or desk.weight < 1:
        if order is None and desk.weight < OVERDUE:
            order = stoker.receive(orders.Order)
        watched = [desk.full, order, alarm, *(desk.calls.values() if desk.weight >= 1 else ())]
        await asyncio.wait([each for each in watched if each], return_when="FIRST_COMPLETED")
        if desk.full.done():
            desk.full.result()
        if order and order.done():
            if order.exception() is None:
                desk.take(order.result())
            order = None
        if alarm and alarm.done() and taken == desk.taken and not desk.calls:
            break
        if alarm is None or alarm.done():
            alarm, taken = asyncio.create_task(asyncio.sleep(quiet_s)), desk.taken
    if order:
        order.cancel()
    stoker.restart(quiet_s, desk.memory)
