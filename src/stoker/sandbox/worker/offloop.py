"""Runs synchronous tools on the worker's main thread, with its loop stopped.

They find things as in a plain script: `asyncio.run` and signal handlers both work.
"""

import asyncio
import inspect
import signal
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import suppress
from contextvars import copy_context
from dataclasses import replace
from functools import partial, update_wrapper
from typing import Any, NoReturn

from stoker.sandbox.pipe import INTERRUPT
from stoker.workflow.app import App
from stoker.workflow.objects.lifecycle import run_plain_code_with
from stoker.workflow.rules import EXACT_RULES, current_rules


class OffLoop:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._waiting: deque[tuple[Callable[[], Any], asyncio.Future[Any]]] = deque()
        self._interruptible = False

    def allow_interrupts(self) -> None:
        """The node may raise `CancelledError` in a plain function, once, as Ctrl-C would."""

        def interrupt(*_: object) -> None:
            if self._interruptible:
                self._interruptible = False
                raise asyncio.CancelledError

        signal.signal(INTERRUPT, interrupt)

    def adopt(self, app: App) -> None:
        run_plain_code_with(self._call)
        for code in app.versions().values():
            for name, routine in code.routines.items():
                if not inspect.iscoroutinefunction(routine.function):
                    wrapped = partial(self._call, routine.function)
                    update_wrapper(wrapped, routine.function, updated=())
                    code.routines[name] = replace(routine, function=wrapped)

    def run(self, start: Coroutine[Any, Any, None]) -> NoReturn:
        """No task of the worker's outlasts `start`, since a tool may cancel and await them all."""
        task = self._loop.create_task(start)
        task.add_done_callback(lambda _: self._loop.stop())
        while True:
            if task.done() and not task.cancelled():
                task.result()
            # A tool's task that raises one of these has it as its result, for whoever awaits it.
            with suppress(SystemExit, KeyboardInterrupt):
                self._loop.run_forever()
            while self._waiting:
                self._settle(*self._waiting.popleft())

    async def _call(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        outcome = self._loop.create_future()
        context = copy_context()
        self._waiting.append((partial(context.run, function, *args, **kwargs), outcome))
        self._loop.stop()
        value, error = await outcome
        if current_rules() >= EXACT_RULES:
            for variable, held in context.items():  # As if the task had called it directly.
                variable.set(held)
        if error is not None:
            raise error
        return await value if inspect.isawaitable(value) else value

    def _settle(self, call: Callable[[], Any], outcome: asyncio.Future[Any]) -> None:
        """Its variables end with it. The call holds its object, whose finalizers have to run."""
        if outcome.cancelled():  # The call was stopped in the loop's last turn.
            return
        try:
            try:
                self._interruptible = True
                value = call()
            finally:
                self._interruptible = False
            outcome.set_result((value, None))
        except BaseException as error:
            outcome.set_result((None, error))
