"""Fetches the files that a step names, just before it starts. To the controller, that is a part of
the step's time, and to its server or its sandbox, the step has yet to come."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from math import inf
from typing import Any

from stoker.blobs.interface import BlobMissing
from stoker.context import NodeContext
from stoker.control.effects import StartJob
from stoker.errors import BadRequest, NotFound, TooLarge
from stoker.ledger.retry import with_retries
from stoker.protocol.outcomes import Result, Retry, failed
from stoker.protocol.steps import Invoke, Run
from stoker.workspace.attaching import Attachments

FREE_TRIES = 3
"""For a file that has been freed since its host looked it up. The host then looks again."""

Finish = Callable[[Run, Result], None]
Then = Callable[[], None]


class Copying:
    """The steps that wait for their files to be fetched or stored."""

    def __init__(self, ctx: NodeContext, finish: Finish) -> None:
        self._errors, self._finish = ctx.errors, finish
        self._tasks: dict[tuple[str, str], asyncio.Task[Then]] = {}

    def begin(self, run: Run, work: Coroutine[Any, Any, Then]) -> None:
        """`work` gives what to do next, unless the step has been aborted by then."""

        def go_on(task: asyncio.Task[Then]) -> None:
            if self._tasks.get(key) is not task or task.cancelled():
                return
            del self._tasks[key]
            try:
                then = task.result()
            except Exception:
                self._errors.report("copying a call's files", "that attempt failed")
                why = "Stoker failed to copy its files: see the node's log"
                then = partial(self._finish, run, failed("Unavailable", why, Retry.COUNTED))
            then()

        self.abort(run)
        task = self._tasks[key := (run.instance, run.key)] = asyncio.create_task(work)
        task.add_done_callback(go_on)

    def abort(self, run: Run) -> bool:
        """Returns whether the step was here."""
        if (task := self._tasks.pop((run.instance, run.key), None)) is not None:
            task.cancel()
        return task is not None

    def stop(self) -> None:
        while self._tasks:
            self._tasks.popitem()[1].cancel()


class Fetching(Copying):
    def __init__(self, ctx: NodeContext, start: Callable[[StartJob], None], finish: Finish) -> None:
        super().__init__(ctx, finish)
        self._ctx, self._start = ctx, start
        self._files: Attachments | None = None

    def fetch(self, job: StartJob) -> None:
        self.begin(job.run, self._fetch(job))

    async def _fetch(self, job: StartJob) -> Then:
        try:
            await with_retries(partial(self._fill, job), inf, unless=BlobMissing)
        except BlobMissing as error:
            retry = Retry.FREE if job.run.tries < FREE_TRIES else Retry.COUNTED
            failure = failed("NotFound", f"a file cannot be read: {error}", retry)
        except (BadRequest, NotFound, TooLarge) as error:
            failure = failed(type(error).__name__, str(error))
        else:
            return partial(self._start, job)
        return partial(self._finish, job.run, failure)

    async def _fill(self, job: StartJob) -> None:
        files = self._files = self._files or Attachments(self._ctx.ledger.blobs)
        shard, work = job.run.shard, job.run.work
        if isinstance(work, Invoke):
            work.contents = await files.for_a_tool(shard, work.files or {})
        else:
            job.messages = await files.fill(shard, work.files or {}, job.messages[:])
