"""Replays a session in the host's workers, apart from the core, so none of it is acted on."""

import asyncio
from collections.abc import Collection

from stoker.host.core import upgrades
from stoker.host.execution.interface import AgentParked, AgentRan, StartAgent, StopAgent
from stoker.host.runtime import DryRun, Runtime
from stoker.host.storage.history import History, child_start
from stoker.protocol.sharding import id_in
from stoker.workflow.calls import Call, CallKind, ChatState, RunStart


def chats_of(start: RunStart, asked: Collection[ChatState]) -> list[tuple[str, ChatState]]:
    """A run's chats, each with its agent's path: those that its restart carried and that it has yet
    to continue, and those that it has sent to a model."""
    carried = start.chats if start.first_index else ()
    held = []
    for number, given in enumerate(carried, start.first_index - len(carried)):
        count = len(transcript := given.transcript())
        if not any(each.transcript.starts_with(count, transcript.digests[-1]) for each in asked):
            held.append(ChatState(number, transcript))
    return [(start.agent, chat) for chat in (*held, *asked)]


class DryReplay:
    def __init__(self) -> None:
        self.trouble = ""
        """Why the session could not go on, if it was waiting."""
        self.chats: list[tuple[str, ChatState]] = []
        """As `chats_of` gives them."""
        self.upgrades = False

    async def run(self, runtime: Runtime, start: RunStart, history: History) -> list[Call]:
        """Replay one agent, and return its open calls of other agents."""
        journal, over = history.journals.get(start.agent, [])[:], asyncio.Event()
        if (unrun := history.unrun.get(start.agent)) is not None:  # That step might block again.
            if not unrun:
                return []
            del journal[unrun - 1 :]
        asked = dict[ChatState, None]()
        children, events_left = dict[int, Call](), len(journal) + 1

        def hear(event: AgentRan | AgentParked) -> None:
            nonlocal events_left
            if isinstance(event, AgentParked):
                self.trouble = str(event.reason)
                return over.set()
            self.upgrades |= event.ended is not None and event.ended.upgrades
            if event.entry is not None:
                children.pop(event.entry.index, None)
            children.update(
                {call.index: call for call in event.calls if call.kind is CallKind.AGENT}
            )
            asked.update({call.chat: None for call in event.calls if call.chat})
            if not (events_left := events_left - (not event.more)):
                over.set()

        version = upgrades.version_to_run(history, start.offer, runtime.state.versions)
        await self._execute(runtime, StartAgent(DryRun(start, version, hear), journal, True), over)
        self.chats += chats_of(start, asked)
        return [*children.values()]

    async def run_tree(self, runtime: Runtime, root: RunStart, history: History) -> None:
        starts = [root]
        while starts and not self.trouble:
            start = history.current_start(starts.pop(0))
            starts += (child_start(start, call) for call in await self.run(runtime, start, history))

    async def _execute(self, runtime: Runtime, order: StartAgent, over: asyncio.Event) -> None:
        runtime.executor.start(order)
        try:
            await over.wait()
        finally:
            runtime.executor.stop(StopAgent(order.task))


async def replay_dry(
    runtime: Runtime, key: str, history: History, is_waiting: bool = False
) -> DryReplay:
    trial = upgrades.trial_of(history, runtime.state.code, True) if is_waiting else None
    replay, root = DryReplay(), history.first_start(id_in(key))._replace(trial=trial)
    if offer := is_waiting and upgrades.offer_for(history, runtime.state.offered_version(history)):
        await replay.run(runtime, history.current_start(root._replace(offer=offer)), history)
        if not replay.upgrades:
            return replay
        history = upgrades.as_upgraded(history, offer.version, runtime.state.code)
        root = root._replace(trial=upgrades.trial_of(history, runtime.state.code, False))
    replay.trouble = upgrades.why_unknown(history, runtime.state.versions)
    await replay.run_tree(runtime, root, history)
    return replay
