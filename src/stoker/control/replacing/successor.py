"""The old process's side of replacing a node in place. No I/O, no clock.

It finishes the calls that it has begun, and gives up each object as soon as that is idle. All that
it sends or gets passes through the new process. See journal/replacing-a-node.md.
"""

from collections.abc import Callable

from msgspec.structs import replace

from stoker.control.executors import NodeSandboxes
from stoker.control.held import RUNNING, fence_of
from stoker.control.replacing.predecessor import Predecessor, object_of
from stoker.control.switchboard import Switchboard
from stoker.protocol.grace import Counted
from stoker.protocol.messages import Message
from stoker.protocol.steps import Drop, Released, Report, Run
from stoker.protocol.succession import (
    Estate,
    Handover,
    Outbound,
    Progress,
    StepName,
    Succession,
    Unbegun,
)

_ITS_TO_SEND = Report, Released, Counted
"""These speak for the whole node, so only the successor sends them."""


class Successor:
    """What the old process owes the new one."""

    def __init__(
        self,
        board: Switchboard,
        sandboxes: NodeSandboxes | None,
        tell: Callable[[Succession], None],
        earlier: Callable[[], Predecessor | None],
        now: float,
    ) -> None:
        """Tells of the handover. `earlier` is this process's own predecessor, while that lasts."""
        self._board, self._sandboxes, self.tell, self._earlier = board, sandboxes, tell, earlier
        self._steps, running = self._held()
        estate = sandboxes.bequeath() if sandboxes else Estate()
        self._objects = {name for session in estate.sessions for name in session.objects}
        owners = board.owners
        known = {shard: (owners.epochs[shard], to) for shard, to in owners.addresses.items() if to}
        knowledge = {name: it.scheduler.bequeath(now) for name, it in board.controllers.items()}
        steps = [*self._steps]
        tell(Handover(known, owners.synced_s, steps, running, estate, knowledge, board.published))

    @property
    def is_owed_nothing(self) -> bool:
        return not (self._steps or self._objects)

    def send(self, address: str, message: Message) -> None:
        if not isinstance(message, _ITS_TO_SEND):
            self.tell(Outbound(address, message))

    def keeps(self, sender: str, run: Run) -> bool:
        """Whether this process is to take a `Run` that has come. If not, it is passed back."""
        controller = self._board.controllers.get(run.instance)
        held = controller and controller.step(run.key)
        if held and (held.run.fingerprint, fence_of(held.run)) == (run.fingerprint, fence_of(run)):
            return True
        if object_of(run) in self._objects:
            return True
        if controller and held and self._board.admits(run.shard, run.epoch, sender):
            controller.on_drop(Drop(run.instance, run.key, run.shard, run.epoch), held.since_s)
        self.tell(Unbegun(sender, run))
        return False

    def starts(self, run: Run, now: float) -> bool:
        """Whether a call of a tool is to start here. Only one that needs this process's copy of
        its object does. Any other is passed back, so that it runs the new code."""
        assert self._sandboxes is not None
        if object_of(run) in self._objects and self._sandboxes.must_serve(run):
            return True
        if (step := self._board.controllers[run.instance].pass_on(run, now)) is not None:
            sender = self._board.owners.addresses[run.shard]
            epoch = self._board.owners.epochs[run.shard]
            self.tell(Unbegun(sender, replace(run, epoch=epoch, attempt=step.attempt)))
        return False

    def tell_progress(self) -> None:
        steps, running = self._held()
        ended, self._steps = self._steps - steps, steps
        yielded = self._sandboxes.yield_objects(self._objects) if self._sandboxes else []
        self._objects.difference_update(each.object for each in yielded)
        self.tell(Progress([*ended], running, yielded))

    def _held(self) -> tuple[set[StepName], dict[str, int]]:
        earlier = self._earlier()
        steps, running = (set(earlier.steps), dict(earlier.running)) if earlier else (set(), {})
        for name, controller in self._board.controllers.items():
            for step in controller.steps():
                steps.add((name, step.key))
                running[name] = running.get(name, 0) + (step.phase is RUNNING)
        return steps, running
