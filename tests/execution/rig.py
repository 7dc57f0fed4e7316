"""Stands in for the host's core: it gives orders to an executor and keeps what comes back."""

import asyncio
from collections import Counter, defaultdict
from contextlib import asynccontextmanager
from itertools import count

import msgspec

from stoker.host.execution.executor import open_executor
from stoker.host.execution.forker import AgentForker
from stoker.host.execution.interface import AgentParked, AgentTask, FeedAgent, StartAgent, StopAgent
from stoker.protocol.outcomes import Entry, OutcomeStatus
from stoker.workflow.calls import LOOP_RULES, RunStart


class Core:
    def __init__(self, app, workers=None):
        self.counters = Counter()
        self.events = []
        self.of = defaultdict(list)
        self.version = app.version
        forker = workers and AgentForker(workers)
        self.executor = open_executor(app.versions(), self._on_event, self.counters, forker)
        self.then = lambda event: None
        self._changed = asyncio.Event()
        self._numbers = count()
        self._due = Counter()

    def _on_event(self, event):
        self.events.append(event)
        self.of[event.task].append(event)
        if isinstance(event, AgentParked):
            self._due[event.task] = 0
        elif not event.more:
            self._due[event.task] -= 1
        self._changed.set()
        self.then(event)

    def start(self, name, journal=(), tenant="a", uid=None, rules=LOOP_RULES, chats=(), **args):
        uid = uid or f"u{next(self._numbers)}"
        start = RunStart(uid, uid, tenant, "0", name, msgspec.json.encode(args), 1000.0, 0, rules)
        return self.begin(start._replace(chats=chats), journal)

    def begin(self, start, journal, is_open=False):
        self._due[task := AgentTask(start, self.version)] = 1 + len(journal)
        order = StartAgent(task, list(journal), bool(journal), is_open)
        self.executor.start(order)
        return task

    def answer(self, task, call, value=None, status=OutcomeStatus.OK, **fields):
        data = msgspec.json.encode(value)
        entry = Entry("0", call.index, call.fingerprint, status, data, 1001.0, **fields)
        self.feed(task, entry)
        return entry

    def feed(self, task, entry):
        self._due[task] += 1
        self.executor.feed(FeedAgent(task, entry))

    def stop(self, task):
        self.executor.stop(StopAgent(task))

    async def until(self, condition):
        while not condition():
            self._changed.clear()
            await self._changed.wait()

    async def settled(self, task):
        """The task's last event, once it has had all that it was given."""
        await self.until(lambda: self._due[task] == 0)
        return self.of[task][-1]

    async def play(self, task):
        """Answer each call with its own index until the run ends. Returns the journal."""
        journal, seen = [], 0
        while (await self.settled(task)).ended is None:
            events, seen = self.of[task][seen:], len(self.of[task])
            journal += [self.answer(task, c, c.index) for event in events for c in event.calls]
        return journal

    def result(self, task):
        return msgspec.json.decode(self.of[task][-1].ended.value)


@asynccontextmanager
async def running(app, workers=None):
    core = Core(app, workers)
    async with asyncio.TaskGroup() as group:
        task = group.create_task(core.executor.run())
        try:
            yield core
        finally:
            task.cancel()
