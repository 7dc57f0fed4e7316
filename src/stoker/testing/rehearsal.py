"""One session of an app, played in a test."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Collection, Mapping
from typing import Any, Literal, Self

import msgspec

from stoker.errors import Conflict
from stoker.protocol.outcomes import Failure, OutcomeStatus, Result, Timing
from stoker.testing.host import EPOCH, RehearsalHost, RehearsedAgent
from stoker.testing.objects import SESSION
from stoker.testing.runner import RehearsalRunner
from stoker.testing.scripts import ModelRequest, Script, ScriptedModels
from stoker.workflow.app import App
from stoker.workflow.calls import FROM_THE_USER, CallKind, RunStart
from stoker.workflow.encoding.clients import write_arguments, write_message
from stoker.workflow.failures import CallFailed
from stoker.workflow.handles import Agent


class Rehearsal:
    """Opens a session, and runs it until it ends or waits for the user. Use it in a plain `def`.

    `models` has a script for each pool. `tools` replaces tools, or methods named `Class.method`;
    the others really run. With `crash`, each agent is thrown away after every step and replayed,
    and one that is not deterministic fails the test. So does a call of a plain class that changes
    the private state of a library's object, unless `may_remember` names its global.
    """

    def __init__(
        self,
        app: App,
        agent: Agent[Any] | str,
        args: Mapping[str, Any] | None = None,
        *,
        models: Mapping[str, Script] | None = None,
        tools: Mapping[str, Callable[..., Any]] | None = None,
        crash: bool = True,
        tenant: str = "default",
        may_remember: Collection[str] = (),
    ) -> None:
        if asyncio._get_running_loop() is not None:
            raise RuntimeError("a rehearsal has its own event loop, so use a plain `def` test")
        name = agent if isinstance(agent, str) else agent.signature.name
        data = write_arguments(args)
        app.check_args(name, data)
        self._signature = app.agents[name].signature
        self._runner = RehearsalRunner()
        self._models = ScriptedModels(models or {})
        self._inbox: list[bytes] = []
        self._answers: dict[int, bytes] = {}
        self._host = RehearsalHost(
            self._runner.loop, app, self._models, tools or {}, crash, may_remember
        )
        start = RunStart(SESSION, SESSION, tenant, "0", name, data, EPOCH)
        self._root = RehearsedAgent(self._host, start, lambda _: None)
        with self._runner.entered():
            self._host.soon(self._root.begin)
        try:
            self._runner.run(self._settle())
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._root.close()
        self._runner.close()
        self._host.objects.end()

    @property
    def state(self) -> Literal["waiting", "done", "failed", "cancelled"]:
        if (ended := self._root.ended) is None:
            return "waiting"
        if ended.status is OutcomeStatus.OK:
            return "done"
        return "failed" if ended.status is OutcomeStatus.FAILED else "cancelled"

    @property
    def result(self) -> Any:
        """What the agent returned. Raises `CallFailed` if it failed."""
        ended, signature = self._root.ended, self._signature
        if ended is None or ended.status is OutcomeStatus.CANCELLED:
            raise Conflict(f"the session is {self.state}, so it has no result")
        if ended.status is OutcomeStatus.FAILED:
            failure = msgspec.json.decode(ended.value, type=Failure)
            error = CallFailed(signature.name, failure.kind, failure.message, failure.traceback)
            error.add_note(failure.traceback)
            raise error
        return signature.result.decode(ended.value, signature.result_what)

    @property
    def events(self) -> list[Any]:
        """What has been emitted, as plain JSON values."""
        return self._host.events

    @property
    def questions(self) -> dict[int, Any]:
        """The open ones, as plain JSON values, by their `seq`."""
        return {seq: self.events[seq - 1] for seq in self._host.questions.values()}

    @property
    def calls(self) -> list[str]:
        """The tools, methods, model pools and agents that were called, in the order started."""
        return self._host.calls

    @property
    def shown(self) -> dict[str, str]:
        """What tools have given to `stoker.show`, by label. Without one it is under `""`."""
        return self._host.shown

    @property
    def requests(self) -> list[ModelRequest]:
        """What the models were asked."""
        return self._models.requests

    @property
    def elapsed_s(self) -> float:
        """Virtual time since the session opened."""
        with self._runner.entered():
            return self._host.wall() - EPOCH

    def send(self, value: Any) -> None:
        """Send a message, and run until the session waits again."""
        if self._root.ended is not None:
            raise Conflict(f"the session is {self.state}, so it takes no messages")
        self._inbox.append(write_message(value))
        self._runner.run(self._settle())

    def answer(self, question: int, value: Any) -> None:
        """Answer one of `questions`, and run until the session waits again."""
        host, answer = self._host, write_message(value, "the answer")
        for (agent, index), seq in list(host.questions.items()):
            if seq == question:
                host.app.check_message(agent.run, index, answer)
                self._answers[seq] = answer
                with self._runner.entered():
                    host.soon(agent.commit, index, Result(OutcomeStatus.OK, answer, Timing()))
        if question not in self._answers:
            raise Conflict(f"question {question} is not open: it was withdrawn, or was never asked")
        if self._answers[question] != answer:
            raise Conflict(f"question {question} already has another answer")
        self._runner.run(self._settle())

    def advance(self, seconds: float) -> None:
        """Let time pass while the session waits for a message, so that its timers can ring."""
        self._runner.run(asyncio.sleep(seconds))
        self._runner.run(self._settle())

    def cancel(self) -> None:
        """Cancel the session, and let it clean up."""
        with self._runner.entered():
            self._host.soon(self._root.stop)
        self._runner.run(self._settle())

    async def _settle(self) -> None:
        host, root = self._host, self._root
        await asyncio.sleep(0)
        while host.error is None:
            waits = {*root.waits()} - {CallKind.SLEEP}
            receive = next(
                (call for call in root.out.values() if call.kind is CallKind.RECEIVE), None
            )
            if not host.queued and receive is not None and self._inbox:
                message = self._inbox.pop(0)
                host.app.check_message(root.run, receive.index, message)
                root.commit(receive.index, Result(OutcomeStatus.OK, message, Timing()))
            elif not host.queued and ((waits and waits <= {*FROM_THE_USER}) or not root.out):
                await asyncio.sleep(0)  # A step that has just parked reports that a turn later.
                if host.error is None:
                    host.has_rested = True
                    return
            else:
                host.changed.clear()
                await host.changed.wait()
        raise host.error
