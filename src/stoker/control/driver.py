"""Performs a controller's effects on one model server, and watches its health."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from stoker.control.effects import Start, StartWarm
from stoker.control.executors import Completion, Engine
from stoker.control.switchboard import Switchboard
from stoker.protocol.outcomes import Retry, Status, failed
from stoker.protocol.steps import Prompt, Run

PROBE_S = 1.0
"""How often an engine is probed while it is down, or has requests and finishes none."""
IDLE_PROBE_S = 5.0
FAILURE_PROBE_S = 0.1
"""The least time between probes, however many requests fail."""
WARM_TIMEOUT_S = 120.0


class EngineDriver:
    """`flush` performs what the controller asked for; `changed` tells of a change in health."""

    def __init__(
        self,
        name: str,
        engine: Engine,
        board: Switchboard,
        tasks: asyncio.TaskGroup,
        flush: Callable[[], None],
        changed: Callable[[], None],
    ) -> None:
        self.engine = engine
        self._name = name
        self._board = board
        self._tasks = tasks
        self._flush = flush
        self._changed = changed
        self._now = asyncio.get_running_loop().time
        self._requests: dict[str, tuple[Run, asyncio.Task[None]]] = {}
        self._suspect = asyncio.Event()
        self._answered_s = float("-inf")

    def start(self, start: Start) -> None:
        self._requests[start.run.key] = start.run, self._tasks.create_task(self._complete(start))

    def abort(self, run: Run) -> None:
        _, request = self._requests.pop(run.key)
        request.cancel()

    def warm(self, start: StartWarm) -> None:
        self._tasks.create_task(self._warm(start))

    async def _complete(self, start: Start) -> None:
        run, prompt = start.run, start.run.work
        assert isinstance(prompt, Prompt)
        on_text = partial(self._on_text, run) if prompt.stream else None
        result = await self.engine.complete(
            Completion(
                prompt.chat,
                start.messages,
                prompt.options,
                start.priority,
                prompt.cache_salt,
                run.timeout_s,
                on_text,
            )
        )
        now = self._now()
        if self._requests.get(run.key) == (run, asyncio.current_task()):
            del self._requests[run.key]
        if result.status is Status.OK:
            self._answered_s = now
        elif result.retry is Retry.FREE:
            self._suspect.set()
        self._board.controllers[self._name].on_finished(run, result, now)
        self._flush()

    def _on_text(self, run: Run, text: str) -> None:
        self._answered_s = self._now()
        self._board.controllers[self._name].on_text(run, text)
        self._flush()

    async def _warm(self, start: StartWarm) -> None:
        controller, prompt, began_s = self._board.controllers[self._name], start.prompt, self._now()
        if prompt is None:
            result = failed("Forgotten", "the chat is no longer here")
        else:
            priority, salt = start.order.engine_priority, prompt.cache_salt
            result = await self.engine.complete(
                Completion(
                    prompt.chat, prompt.messages, prompt.options, priority, salt, WARM_TIMEOUT_S
                )
            )
        now = self._now()
        result.timing.service_s = now - began_s
        controller.on_warmed(start.order, result, now)
        self._flush()

    async def watch(self) -> None:
        """A reply is proof of health, so an engine that keeps answering is never probed."""
        while True:
            self._suspect.clear()
            probed_s = self._now()
            await self._probe(probed_s)
            await asyncio.sleep(FAILURE_PROBE_S)
            while not self._suspect.is_set():
                with suppress(TimeoutError):
                    async with asyncio.timeout(PROBE_S):
                        await self._suspect.wait()
                controller = self._board.controllers.get(self._name)
                if controller is None or not controller.serving:
                    break
                quiet_s = self._now() - max(probed_s, self._answered_s)
                if quiet_s >= (PROBE_S if self._requests else IDLE_PROBE_S):
                    break

    async def _probe(self, began_s: float) -> None:
        instance = await self.engine.describe()
        controller = self._board.controllers.get(self._name)
        serving = instance is not None or self._answered_s > began_s
        if instance is not None:
            controller = self._board.equip(instance, self._now())
        if controller is not None and controller.serving != serving:
            controller.serving = serving
            if not serving:
                self._give_up_requests()
            self._changed()

    def _give_up_requests(self) -> None:
        """Their connections may stay silent long after the engine is back. A host that is cut off
        too would never recall them."""
        controller = self._board.controllers[self._name]
        for run, _ in list(self._requests.values()):
            self.abort(run)
            result = failed("EngineDown", f"{self._name} stopped answering", Retry.FREE)
            controller.on_finished(run, result, self._now())
        self._flush()
