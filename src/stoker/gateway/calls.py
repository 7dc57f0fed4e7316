"""A session's model calls under way, the requests that wait for each, and the answers by key."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from msgspec import UNSET, Struct, UnsetType, json
from msgspec.structs import replace

from stoker.errors import TooLarge
from stoker.gateway.orders import (
    Abort,
    Answered,
    Ask,
    Began,
    Failed,
    HostStarted,
    Notice,
    Repeated,
    Request,
    key_reused,
    timed_out,
)
from stoker.gateway.threads import Thread
from stoker.workflow.failures import CallFailed
from stoker.workflow.messages import Reply
from stoker.workflow.replay.futures import Future
from stoker.workflow.rules import EXACT_RULES, current_rules

KEYS_MAX = 100_000
"""The keys that a session remembers. They must fit a restart's arguments."""
OLD_KEYS_MAX = 4096


class Memory(Struct):
    """What outlives the agent's history. Chats do not: their clients send them again."""

    events: int = 0
    keys: dict[str, tuple[str, int]] = {}
    """For each idempotency key, its request's fingerprint and its answer's event number."""
    event_bytes: int = 0
    packed_keys: str | UnsetType = UNSET
    """`keys` as JSON, since a restart is slow to check so many values one by one.
    While it is unset, this is stored as earlier releases stored it."""

    def packed(self) -> "Memory":
        return replace(self, keys={}, packed_keys=json.encode(self.keys).decode())

    def unpacked(self) -> "Memory":
        if self.packed_keys is UNSET:
            return self
        keys = json.decode(self.packed_keys, type=dict[str, tuple[str, int]])
        return replace(self, keys=keys, packed_keys=UNSET)


@dataclass(slots=True, eq=False)
class _OpenCall:
    first: Request | Ask
    thread: Thread
    future: Future[Reply]
    began_s: float
    waiting: list[str] = field(default_factory=list)
    """The ids of the requests whose clients are still there."""
    wanted_by: set[str] = field(default_factory=set)
    """The ids of the requests that have not timed out. One whose client left may be retried."""
    grace_s: float = 0.0
    timers: list[asyncio.TimerHandle] = field(default_factory=list)
    due_s: float | None = None
    """From this time on, it is cancelled as soon as nobody waits for it."""


def remember(table: dict[str, Any], key: str, value: object, most: int) -> None:
    table[key] = value
    if len(table) > most:
        del table[next(iter(table))]


def _is_same(stored: str, new: str) -> bool:
    """A fingerprint is a digest that ignores the order of keys, a colon, and the looser digest
    that release 0.3.0 stored alone."""
    if current_rules() >= 3 and ":" in stored:
        return stored.partition(":")[0] == new.partition(":")[0]
    return stored in (new, new.rpartition(":")[2])


class _AnyEnding(asyncio.Future[None]):
    """Stands for all the open calls in one `asyncio.wait`, which would visit each of them every
    time that one ends. The wait wakes in the same turn of the loop as if it had the calls."""

    def __init__(self, ended: list[Future[Reply]]) -> None:
        super().__init__()
        self._ended = set(ended)
        """Those that the wait has itself."""
        self._wake: Callable[[Any], object] | None = None

    def add_done_callback(self, wake: Callable[[Any], object], /, **_: Any) -> None:
        self._wake = wake

    def hear(self, call: Future[Reply]) -> None:
        if self._wake and call not in self._ended:
            self._wake(self)


class OpenCalls:
    def __init__(self, memory: Memory, tell: Callable[[Notice], int]) -> None:
        self.futures: dict[str, Future[Reply]] = {}
        """The open calls, by the id of the request that began each."""
        self.exact = current_rules() >= EXACT_RULES
        """False while it must act as release 0.5.0 or an earlier one did. That ends with the first
        request from a later one, since the rest of the journal is then that release's too."""
        self._ending: _AnyEnding | None = None
        self._memory = memory
        self._tell = tell
        self._loop = asyncio.get_running_loop()
        self._by_key: dict[str, _OpenCall] = {}
        self._by_waiter: dict[str, _OpenCall] = {}
        self._hosts: dict[str, str] = {}
        """The host that holds each waiting request's connection."""
        self._given_up: dict[str, int] = {}
        """For each key, how often its call was cancelled because nobody waited."""

    def endings(self) -> list[asyncio.Future[Any]]:
        """What to wait on to hear that a call has ended. Earlier releases waited on every call,
        and so heard later of one that had just ended. Their journals replay only in that order."""
        ended = [] if self.exact else [*filter(asyncio.Future.done, self.futures.values())]
        self._ending = _AnyEnding(ended)
        return [self._ending, *ended]

    def join(self, request: Request | Ask) -> bool:
        """Answer the request from its key's reply, now or when that comes. False: it has none."""
        if call := self._by_key.get(request.key):
            fingerprint, seq = call.first.fingerprint, 0
        elif request.key in self._memory.keys:
            fingerprint, seq = self._memory.keys[request.key]
        else:
            return False
        if not _is_same(fingerprint, request.fingerprint):
            self._tell(key_reused(request.id))
        elif call:
            self._wait(call, request, stream=False)
        else:
            self._tell(Repeated(request.id, seq))
        return True

    def begin(self, request: Request | Ask, thread: Thread, future: Future[Reply]) -> None:
        call = _OpenCall(request, thread, future, self._loop.time())
        self.futures[request.id] = future
        if request.key:
            self._by_key[request.key] = call
        self._wait(call, request, request.stream)
        future.add_done_callback(lambda _: self._end(call))
        future.add_done_callback(self._tell_of_ending)

    def _tell_of_ending(self, future: Future[Reply]) -> None:
        if self._ending:
            self._ending.hear(future)

    def leave(self, abort: Abort) -> None:
        """A call with a key waits for a retry, but not for ever, since it may hang. Retries that
        come and go do not extend the wait. A call that is only slow gets longer each time."""
        call = self._by_waiter.pop(abort.id, None)
        if call is None:
            return
        call.waiting.remove(abort.id)
        self._hosts.pop(abort.id, None)
        key, now = call.first.key, self._loop.time()
        call.grace_s = abort.grace_s
        if abort.timeout_s:
            self._set_timeout(call, abort.id, abort.timeout_s, abort.left_s)
        if not key:
            call.future.cancel()
        elif call.due_s is None and not call.waiting:
            wait_s = max(abort.grace_s, now - call.began_s) * 2 ** self._given_up.get(key, 0)
            call.due_s = now + wait_s
            call.timers.append(self._loop.call_later(wait_s, self._give_up, call))
        elif call.due_s is not None and now >= call.due_s:
            self._give_up(call)

    def forget_clients(self, started: HostStarted) -> None:
        """Drop the requests of a host that has gone. Each is failed, in case the host still
        runs."""
        fate = "was taken for lost" if started.lost else "was replaced"
        for id in [id for id, host in self._hosts.items() if started.replaces(host)]:
            self.leave(Abort(id, started.grace_s))
            self._tell(Failed(id, "Unavailable", f"the host that took this request {fate}"))

    def _wait(self, call: _OpenCall, request: Request | Ask, stream: bool) -> None:
        call.waiting.append(request.id)
        call.wanted_by.add(request.id)
        self._by_waiter[request.id] = call
        if isinstance(request, Request) and request.host:
            self._hosts[request.id] = request.host
        if stream or (isinstance(request, Request) and request.acknowledge):
            self._tell(Began(request.id, call.future.id))
        if isinstance(request, Request) and (timeout_s := request.timeout_s):
            self._set_timeout(call, request.id, timeout_s, timeout_s)

    def _set_timeout(self, call: _OpenCall, id: str, timeout_s: float, left_s: float) -> None:
        call.timers.append(self._loop.call_later(left_s, self._time_out, call, id, timeout_s))

    def _give_up(self, call: _OpenCall) -> None:
        if not call.waiting and call.future.cancel():
            key = call.first.key
            remember(self._given_up, key, self._given_up.get(key, 0) + 1, OLD_KEYS_MAX)

    def _time_out(self, call: _OpenCall, late: str, timeout_s: float) -> None:
        """End the request `late`, and its call too if no other request wants that."""
        call.wanted_by.discard(late)
        if self.exact and call.wanted_by:
            if late in call.waiting:
                self.leave(Abort(late, call.grace_s))
                self._tell(timed_out(late, timeout_s))
        elif call.future.cancel():
            for id in call.waiting:
                self._tell(timed_out(id, timeout_s))

    def _fail(self, call: _OpenCall, kind: str, message: str) -> None:
        for id in call.waiting:
            self._tell(Failed(id, kind, message))

    def _end(self, call: _OpenCall) -> None:
        first, future = call.first, self.futures.pop(call.first.id)
        self._by_key.pop(first.key, None)
        for id in call.waiting:
            self._by_waiter.pop(id, None)
            self._hosts.pop(id, None)
        while call.timers:
            call.timers.pop().cancel()
        call.thread.busy = False
        if future.cancelled():
            return
        if isinstance(error := future.exception(), CallFailed):
            self._fail(call, error.kind, error.message)
            return
        reply, timing = future.result(), future.timing
        assert timing is not None
        call.thread.saw_reply(reply.message)
        counts = timing.prompt_tokens, timing.cached_tokens, timing.output_tokens
        answer = Answered(first.id, reply.message, reply.finish_reason, *counts)
        if self.exact or current_rules() > 3:
            answer.stop, answer.reasoning_tokens = future._ending
        if self.exact:
            answer.key, answer.fingerprint = first.key, first.fingerprint.partition(":")[0]
        try:
            seq = self._tell(answer)
        except TooLarge as refusal:
            if current_rules() < 3 and not self.exact:
                raise
            self._fail(call, "TooLarge", f"the reply cannot be stored: {refusal}")
            return
        if first.key:
            most = KEYS_MAX if self.exact else OLD_KEYS_MAX
            remember(self._memory.keys, first.key, (first.fingerprint, seq), most)
        for id in call.waiting:
            if id != first.id:
                self._tell(Repeated(id, seq))
