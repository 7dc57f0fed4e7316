"""Performs a controller's effects on one model server, and watches its health."""

import asyncio
from collections.abc import Callable
from functools import partial
from math import inf
from random import Random

from msgspec import Struct

from stoker.control.blame import CLEAN, SUSPECT_CRASHES, crashed, excused, wait_s
from stoker.control.effects import Start, StartWarm
from stoker.control.executors import Completion, Engine
from stoker.control.switchboard import Switchboard
from stoker.protocol.outcomes import Result, Retry, Status, Suspicion, failed
from stoker.protocol.steps import Prompt, Run

PROBE_S = 1.0
"""How often an engine is probed while it is down, or has requests and finishes none."""
IDLE_PROBE_S = 5.0
FAILURE_PROBE_S = 0.1
"""The least time between probes, however many requests fail."""
WARM_TIMEOUT_S = 120.0


class _Request(Struct, gc=False):
    run: Run
    reply: asyncio.Future[Result]
    suspicion: Suspicion
    began_s: float
    sent_s: float
    waited_s: float = 0.0


class EngineDriver:
    """`flush` performs what the controller asked for; `changed` tells of a change in health."""

    def __init__(
        self,
        name: str,
        engine: Engine,
        board: Switchboard,
        tasks: asyncio.TaskGroup,
        flush: Callable[[], None],
        changed: Callable[[str], None],
        rng: Random,
    ) -> None:
        self.engine = engine
        self._name = name
        self._board = board
        self._tasks = tasks
        self._flush = flush
        self._changed = changed
        self._rng = rng
        self._now = asyncio.get_running_loop().time
        self._requests: dict[str, _Request] = {}
        self._trial = asyncio.Lock()
        """Held while a suspect is with the engine."""
        self._tried_s = -inf
        """When one last went down with it."""
        self._doubted = asyncio.Event()
        self._answered_s = self._probed_s = -inf

    def start(self, start: Start) -> None:
        run, prompt = start.run, start.run.work
        assert isinstance(prompt, Prompt)
        on_text = partial(self._on_text, run) if prompt.stream else None
        completion = Completion(
            prompt.chat, start.messages, prompt.options, start.priority, prompt.cache_salt,
            run.timeout_s, on_text, prompt.salt_optional,
        )  # fmt: skip
        suspicion, now = prompt.suspicion or CLEAN, self._now()
        if suspicion.crashes < SUSPECT_CRASHES:
            reply, sent_s = self.engine.complete(completion), now
        else:
            reply, sent_s = self._try_suspect(run, completion), inf
        if not isinstance(reply, asyncio.Future):
            reply = asyncio.ensure_future(reply)
        reply.add_done_callback(partial(self._on_reply, run))
        self._requests[run.key] = _Request(run, reply, suspicion, now, sent_s)

    def abort(self, run: Run) -> None:
        self._requests.pop(run.key).reply.cancel()

    def stop(self) -> None:
        while self._requests:
            self._requests.popitem()[1].reply.cancel()

    def warm(self, start: StartWarm) -> None:
        self._tasks.create_task(self._warm(start))

    async def _try_suspect(self, run: Run, completion: Completion) -> Result:
        request = self._requests[run.key]
        self._board.counters["suspects_tried"] += 1
        request.waited_s = wait_s(request.suspicion, self._rng)
        await asyncio.sleep(request.waited_s)
        async with self._trial:
            if await self.engine.describe() is None:
                return self._down()
            request.sent_s = self._now()
            return await self.engine.complete(completion)

    def _on_reply(self, run: Run, reply: asyncio.Future[Result]) -> None:
        request = self._requests.get(run.key)
        if request is None or request.reply is not reply or reply.cancelled():
            return
        del self._requests[run.key]
        try:
            self._finish(request, reply.result())
        except Exception as error:
            self._tasks.create_task(_fail_node(error))

    def _finish(self, request: _Request, result: Result) -> None:
        now = self._now()
        if result.status is Status.OK:
            self._answered_s = now
        elif result.retry is Retry.FREE:
            self._doubted.set()
            if result.suspicion is not None:
                result = self._judge(request, result, now)
        self._board.controllers[self._name].on_finished(request.run, result, now)
        self._flush()

    def _judge(self, request: _Request, result: Result, now: float) -> Result:
        if request.sent_s <= now:
            if request.waited_s:
                self._tried_s = now
            return crashed(result, request.suspicion, request.waited_s, now - request.sent_s)
        if self._tried_s >= request.began_s:  # Or two that both crash it would clear each other.
            result.suspicion = request.suspicion
            return result
        return excused(result, request.suspicion)

    def _down(self) -> Result:
        result = failed("EngineDown", f"{self._name} stopped answering", Retry.FREE)
        result.suspicion = Suspicion(crashes=1)
        return result

    def _on_text(self, run: Run, text: str) -> None:
        self._answered_s = self._now()
        self._board.controllers[self._name].on_text(run, text)
        self._flush()

    async def _warm(self, start: StartWarm) -> None:
        controller, prompt, began_s = self._board.controllers[self._name], start.prompt, self._now()
        if prompt is None:
            result = failed("Forgotten", "the chat is no longer here")
        else:
            completion = Completion(
                prompt.chat, prompt.messages, prompt.options, start.order.engine_priority,
                prompt.cache_salt, WARM_TIMEOUT_S, None, prompt.salt_optional,
            )  # fmt: skip
            result = await self.engine.complete(completion)
        now = self._now()
        result.timing.service_s = now - began_s
        controller.on_warmed(start.order, result, now)
        self._flush()

    def tick(self, now: float) -> None:
        """A reply is proof of health, so an engine that keeps answering is never probed."""
        controller = self._board.controllers.get(self._name)
        idle = controller is not None and controller.serving and not self._requests
        if now - max(self._probed_s, self._answered_s) >= (IDLE_PROBE_S if idle else PROBE_S):
            self._doubted.set()

    async def watch(self) -> None:
        while True:
            self._doubted.clear()
            self._probed_s = self._now()
            await self._probe(self._probed_s)
            await asyncio.sleep(FAILURE_PROBE_S)
            await self._doubted.wait()

    async def _probe(self, began_s: float) -> None:
        instance = await self.engine.describe()
        controller = self._board.controllers.get(self._name)
        serving = instance is not None or self._answered_s > began_s
        if instance is not None:
            controller = self._board.equip(instance, self._now())
            self._flush()
        if controller is not None and controller.serving != serving:
            controller.serving = serving
            if not serving:
                self._give_up_requests()
            self._changed(self._name)

    def _give_up_requests(self) -> None:
        """Their connections may stay silent long after the engine is back. A host that is cut off
        too would never recall them."""
        for request in sorted(self._requests.values(), key=lambda request: request.sent_s):
            self.abort(request.run)
            self._finish(request, self._down())


async def _fail_node(error: Exception) -> None:
    """The loop only logs what a callback raises, and the step would be held for ever."""
    raise error
