"""What stands for a host in the rig: it tells a dispatcher what a real host would, and obeys it."""

import asyncio
from dataclasses import dataclass, field
from math import inf

from stoker.bench.kit import ROOT_AGENT
from stoker.bench.rig.chats import BlankChat
from stoker.bench.rig.instances import Instances
from stoker.bench.rig.steps import RigStep
from stoker.errors import Refused
from stoker.host.core.dispatch import SHORT_STEP_S
from stoker.host.serving.admission import FULL, MOMENT_S, WAIT_MAX_S
from stoker.policy.interface import Dispatcher, TurnInfo
from stoker.protocol.messages import Message
from stoker.protocol.steps import (
    Advise,
    ChatDelta,
    Done,
    Drop,
    Invoke,
    Moved,
    Need,
    Publish,
    Report,
    Run,
)

_EPOCH = 1
"""Each host owns one shard, for ever."""


@dataclass(slots=True, eq=False)
class SandboxLease:
    """A session's binding to a sandbox, and its stateful steps."""

    sandbox: str | None = None
    releasing: bool = False
    running: int = 0
    waiting: list[RigStep] = field(default_factory=list)


class RigHost:
    def __init__(
        self, name: str, shard: int, policy: Dispatcher, instances: Instances, commit_s: float
    ) -> None:
        self.name = name
        self.policy = policy
        self.commit_s = commit_s
        self.leases: dict[str, SandboxLease] = {}
        """One for each live session."""
        self.chats: dict[str, BlankChat] = {}
        self._shard = shard
        self._instances = instances
        self._loop = asyncio.get_running_loop()
        self.now = self._loop.time
        self._held: set[RigStep] = set()
        self._held_results: dict[RigStep, tuple[Done, float]] = {}
        self._unplaced: list[RigStep] = []
        instances.listeners[name] = self.receive
        instances.board.owners.synced_s[name] = inf
        for instance in instances.member.instances:
            policy.instance_up(instance, self.now())

    async def admit(self, tenant: str, ticket: str) -> None:
        """Raises `Refused`. A ticket is the time of the first try."""
        came_s = self.now()
        first_s = float(ticket or came_s)
        while wait_s := self.policy.admit(tenant, ROOT_AGENT, self.now() - first_s, self.now()):
            if wait_s > MOMENT_S or self.now() - came_s >= WAIT_MAX_S:
                raise Refused(FULL, wait_s, repr(first_s))
            await asyncio.sleep(MOMENT_S)

    def submit(self, step: RigStep) -> None:
        """`step.done` is resolved when its result has committed."""
        step.done = self._loop.create_future()
        if step.chat is not None:
            step.home, step.home_count = step.blank.home, step.blank.home_count
        if self.policy.step_ready(step, step.ready_s):
            self._route(step)
        else:
            self._held.add(step)

    def receive(self, message: Message) -> None:
        if type(message) is Done:
            self._on_done(message)
        elif type(message) is Report:
            now = self.now()
            for load in message.loads:
                self.policy.on_load(load, now)
        elif type(message) is Publish:
            self.policy.on_directive(message.directive, self.now())
        elif type(message) is Need:
            self._send(self._instances.steps[message.key], message.instance, whole=True)
        elif type(message) is Moved:
            self._instances.steps[message.key].instance = message.instance
        else:
            raise AssertionError(f"the rig's hosts cannot take {message}")

    def tick(self) -> None:
        unplaced, self._unplaced = self._unplaced, []
        for step in unplaced:
            self._route(step)
        self._poll()

    def poll_soon(self) -> None:
        """After a commit, once the agents that it wakes have run."""
        self._loop.call_soon(self._poll)

    def _on_done(self, done: Done) -> None:
        step, now = self._instances.steps[done.key], self.now()
        is_long = step.chat is None and done.result.timing.service_s > SHORT_STEP_S
        if is_long and self.policy.holds_result(step, done.result, now):
            self._held_results[step] = done, now
        else:
            self._loop.call_later(self.commit_s, self._commit, done)

    def _poll(self) -> None:
        policy, now = self.policy, self.now()
        for step in policy.released(now):
            assert isinstance(step, RigStep)
            if step in self._held:
                self._held.remove(step)
                self._route(step)
            elif step in self._held_results:
                done, since_s = self._held_results.pop(step)
                step.sent_s += now - since_s
                self._loop.call_later(self.commit_s, self._commit, done)
        for instance, name, advice, transcript in policy.advice(now):
            prompt = None
            if transcript is not None and (chat := self.chats.get(name)):
                chat.home, chat.home_count = instance, len(transcript)
                prompt = ChatDelta(name, 0, transcript.digests[0], transcript.messages[:])
            self._instances.receive(self.name, Advise(instance, name, advice, prompt))
        for turn in policy.rebinds(now):
            if (lease := self.leases.get(turn.session)) and lease.sandbox:
                lease.releasing = True
                self._try_release(lease, turn)

    def _route(self, step: RigStep) -> None:
        step.sent_s, turn = self.now(), step.agent.turn
        lease = self.leases[turn.session] if step.stateful else None
        if lease and lease.releasing:
            lease.waiting.append(step)
            return
        if step.chat is not None:
            step.home = step.blank.home
        instance = (lease and lease.sandbox) or self.policy.place(step, step.sent_s)
        if instance is None:
            self._unplaced.append(step)
            return
        if lease:
            lease.sandbox = turn.sandbox = instance
            lease.running += 1
        self._send(step, instance)

    def _try_release(self, lease: SandboxLease, turn: TurnInfo) -> None:
        if lease.releasing and not lease.running:
            lease.sandbox = turn.sandbox = None
            lease.releasing, waiting, lease.waiting = False, lease.waiting, []
            for step in waiting:
                self._route(step)

    def _send(self, step: RigStep, instance: str, whole: bool = False) -> None:
        step.instance, key = instance, str(step.number)
        work: ChatDelta | Invoke
        if (transcript := step.transcript) is None:
            work = Invoke(step.name, step.args, "")
        else:
            chat = step.blank
            base = chat.home_count if chat.home == instance and not whole else 0
            base = min(base, len(transcript.messages))
            work = ChatDelta(chat.name, base, transcript.digests[base], transcript.messages[base:])
            work.cache_salt = chat.cache_salt
        hint, session = self.policy.hint(step, self.now()), step.agent.turn.session
        self._instances.steps[key] = step
        run = Run(instance, key, self._shard, _EPOCH, 1, session, work, None, hint, pool=step.pool)
        self._instances.receive(self.name, run)

    def _commit(self, done: Done) -> None:
        step, result = self._instances.steps.pop(done.key), done.result
        if step.done.cancelled():  # The run is over.
            return
        self._instances.receive(self.name, Drop(done.instance, done.key, self._shard, _EPOCH))
        step.instance, result.timing.gated_s = done.instance, step.sent_s - step.ready_s
        step.agent.steps_done += 1
        self.policy.step_ended(step, result, self.now())
        if step.stateful:
            lease = self.leases[step.agent.turn.session]
            lease.running -= 1
            self._try_release(lease, step.agent.turn)
        step.done.set_result(result.timing)
        self.poll_soon()
