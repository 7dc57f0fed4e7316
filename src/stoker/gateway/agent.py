"""The agent behind each `X-Session-ID`: an ordinary workflow that makes a model call a request."""

import asyncio
from collections import OrderedDict, defaultdict
from typing import Any

import msgspec
from xxhash import xxh3_64_intdigest

from stoker.errors import StokerError
from stoker.gateway import echoes, orders
from stoker.gateway.calls import Memory, OpenCalls, remember
from stoker.gateway.intake import OVERDUE, Intake
from stoker.gateway.orders import (
    Abort,
    Ask,
    Failed,
    HostStarted,
    Missing,
    Notice,
    Order,
    Part,
    Request,
)
from stoker.gateway.threads import Thread, Threads
from stoker.limits import MIB
from stoker.workflow import verbs
from stoker.workflow.app import App
from stoker.workflow.messages import Reply
from stoker.workflow.replay.futures import Future
from stoker.workflow.rules import current_rules

OPTIONS_MAX = 64
HISTORY_BYTES = 32 * MIB
HISTORY_CALLS = 2048
"""Past either of these the agent sheds its history, as soon as no request is under way."""
LONG_CHAT_BYTES = 16 * MIB
"""A chat is stored again after each shedding, so a longer one raises those limits in proportion.
No earlier release took one."""
ORDER_BYTES = 1000
"""About what an order's records take, apart from its text and its reply."""
PAUSE_SHARE = 1 / 60
"""The longest that requests wait in one of the intake's pauses, as a share of `quiet_s`."""
NOTICES_AT_ONCE = 1000

app = App("gateway", version=orders.VERSION)


class _RequestLines:
    """A request's lines, split as its parts arrive so that the last part costs no more."""

    def __init__(self) -> None:
        self.lines: list[bytes] = []
        self.part_count = 0
        self._unfinished: list[bytes] = []

    def add(self, text: str) -> int:
        """Returns its size in bytes."""
        data = text.encode()
        *lines, rest = data.split(b"\n")
        if lines:
            lines[0] = b"".join([*self._unfinished, lines[0]])
            self._unfinished.clear()
        self._unfinished.append(rest)
        self.lines += lines
        self.part_count += 1
        return len(data)


class _RequestHandler:
    def __init__(self, memory: Memory, pause_s: float) -> None:
        self.memory = memory
        self.intake = Intake(pause_s)
        self._holds_back = current_rules() >= 3
        """Under earlier rules an overdue agent reads no messages, and its intake stays open."""
        self._held: OrderedDict[str, tuple[Request, _RequestLines]] = OrderedDict()
        self._earlier_bytes = memory.event_bytes
        self.calls = OpenCalls(memory, self._tell)
        self.taken = 0
        self.full: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """Fails if a notice cannot be stored. The agent then ends, so that no client waits on."""
        self._taken_bytes = self._longest_chat = 0
        self._threads = Threads(seed=xxh3_64_intdigest(verbs.info().tenant.encode()))
        """With a seed for each tenant, a chat is never sent to a server because another tenant's
        began alike there, which its timeline would show."""
        self._old_threads = Threads(seed=0)
        self._options: dict[str, dict[str, Any]] = {}
        self._texts = defaultdict[str, _RequestLines](_RequestLines)
        """The text so far of each request whose last part is still to come."""

    @property
    def weight(self) -> float:
        replies = self.memory.event_bytes - self._earlier_bytes if self.calls.exact else 0
        return max(self.taken / HISTORY_CALLS, (self._taken_bytes + replies) / HISTORY_BYTES)

    @property
    def may_shed(self) -> bool:
        enough = OVERDUE if self._texts else max(1, self._longest_chat / LONG_CHAT_BYTES)
        return not self.calls.futures and self.weight >= enough

    @property
    def reads(self) -> bool:
        return self._holds_back or self.weight < OVERDUE

    def admit(self) -> None:
        """Begin as many of the requests that were held back as the intake now allows."""
        while self._holds_back:
            replies = self.memory.event_bytes - self._earlier_bytes  # which the journal has too
            journal = self._taken_bytes + ORDER_BYTES * self.taken + replies
            stored = journal if self.calls.exact else journal + self.memory.event_bytes
            self.intake.review(self.weight, stored, len(self.calls.futures))
            if not (self._held and self.intake.open):
                return
            request, text = self._held.popitem(last=False)[1]
            if not self.calls.join(request):
                self._take_request(request, text)

    async def hand_back(self) -> None:
        """Have the requests that are still held back sent again, to the agent's next run."""
        for count, id in enumerate(self._held, 1):
            self._tell(Missing(id, base=False, options=False))
            if count % NOTICES_AT_ONCE == 0:
                await self._last_told

    def take(self, order: Order) -> None:
        self.taken += 1
        match order:
            case Request():
                self.calls.exact |= order.exact
                self._taken_bytes += self._texts[order.id].add(order.text)
                text = self._texts.pop(order.id)
                if self.calls.join(order):
                    return
                if self.intake.open:
                    self._take_request(order, text)
                else:
                    self._held[order.id] = order, text
            case Part():
                self._taken_bytes += self._texts[order.id].add(order.text)
            case Abort():
                self._texts.pop(order.id, None)
                self._held.pop(order.id, None)
                self.calls.leave(order)
            case HostStarted():
                self._texts.clear()  # A request whose host still runs is asked for again.
                self.calls.forget_clients(order)
                for id, (request, _) in list(self._held.items()):
                    if order.replaces(request.host):
                        del self._held[id]
                        self._tell(Missing(id, base=False, options=False))
            case Ask():
                self._taken_bytes += len(msgspec.json.encode(order))
                self._take_old_request(order)

    def _take_request(self, request: Request, text: _RequestLines) -> None:
        if text.part_count != request.part_count + 1:
            self._tell(Missing(request.id, base=False, options=False))
            return
        lines = text.lines
        if request.option_count is not None:
            pairs = (line.partition(b" ") for line in lines[: request.option_count])
            given = {name.decode(): msgspec.Raw(value) for name, _, value in pairs}
            remember(self._options, request.options_digest, given, OPTIONS_MAX)
            del lines[: request.option_count]
        base = request.base_count, request.digests[request.base_count]
        options = self._options.get(request.options_digest)
        replied = self._threads.find_reply(request.reply_digest) if request.reply_digest else None
        lacks = (
            not self._threads.hold(*base),
            options is None,
            bool(request.reply_digest) and not replied,
        )
        if options is None or any(lacks):
            self._tell(Missing(request.id, *lacks))
            return
        if replied:
            lines[0] = echoes.restore(lines[0], replied.reply_texts)
        whole = next(reversed(request.digests.values()))
        thread = self._threads.take(request.pool, request.thread, base, whole, replied)
        self._begin(request, thread, lines, request.digests, options)
        self._longest_chat = max(self._longest_chat, sum(map(len, thread.messages)))

    def _take_old_request(self, ask: Ask) -> None:
        """Stored sessions replay through this, so what it decides must never change."""
        if ask.options is not None:
            remember(self._options, ask.options_digest, ask.options, OPTIONS_MAX)
        if self.calls.join(ask):
            return
        base = ask.base_count, ask.base_digest
        options, based = self._options.get(ask.options_digest), self._old_threads.hold(*base)
        if options is None or not based:
            self._tell(Missing(ask.id, base=not based, options=options is None))
            return
        digests, digest = {}, ask.base_digest
        for count, message in enumerate(ask.messages, ask.base_count + 1):
            digest = digests[count] = orders.chain(digest, message)
        options = options.copy()
        if tools := options.pop("tools", None):
            options["tools"] = tools
        thread = self._old_threads.take(ask.pool, ask.thread, base)

        def name_reply(call: Future[Reply]) -> None:
            if not call.cancelled() and not call.exception():
                thread.digests[len(thread.messages)] = orders.chain(digest, call.result().message)

        messages = list(map(msgspec.json.encode, ask.messages))
        if call := self._begin(ask, thread, messages, digests, options):
            call.add_done_callback(name_reply)

    def _begin(
        self,
        request: Request | Ask,
        thread: Thread,
        messages: list[bytes],
        digests: dict[int, str],
        options: dict[str, Any],
    ) -> Future[Reply] | None:
        try:
            thread.rewrite(request.base_count, messages, digests)
            call = thread.chat.reply_encoded(options.copy())
        except StokerError as error:
            thread.busy = False
            self._tell(Failed(request.id, "BadRequest", str(error)))
            return None
        self.calls.begin(request, thread, call)
        return call

    def _tell(self, notice: Notice) -> int:
        self._last_told = verbs.emit(notice)
        self._last_told.add_done_callback(self._told)
        self.memory.events += 1
        self.memory.event_bytes += len(msgspec.json.encode(notice))
        return self.memory.events

    def _told(self, emit: asyncio.Future[None]) -> None:
        if not (emit.cancelled() or self.full.done()) and (error := emit.exception()):
            self.full.set_exception(error)


@app.agent(name=orders.AGENT)
async def serve(quiet_s: float, memory: Memory | None = None) -> None:
    """After `quiet_s` to twice that with no request, drop the chats and release their caches."""
    handler = _RequestHandler((memory or Memory()).unpacked(), quiet_s * PAUSE_SHARE)
    calls = handler.calls.futures
    alarm: asyncio.Task[None] | None = None
    order: Future[Order] | None = None
    taken = 0
    while not handler.may_shed:
        if order is None and handler.reads:
            order = verbs.receive(Order)
        watched: list[asyncio.Future[Any] | None] = [
            handler.full,
            order,
            alarm,
            handler.intake.pause,
        ]
        watched += handler.calls.endings() if handler.weight >= 1 else ()
        await asyncio.wait([each for each in watched if each], return_when="FIRST_COMPLETED")
        if handler.full.done():
            handler.full.result()
        if order and order.done():
            if order.exception() is None:
                handler.take(order.result())
            order = None
        handler.admit()
        if alarm and alarm.done() and taken == handler.taken and not calls:
            break
        if alarm is None or alarm.done():
            alarm, taken = asyncio.create_task(asyncio.sleep(quiet_s)), handler.taken
    if order:
        order.cancel()
    await handler.hand_back()
    verbs.restart(quiet_s, handler.memory.packed() if handler.calls.exact else handler.memory)
