"""Asks controllers for the large results that they keep, once there is room for them.

A controller sends a large result once, and after that only says that it keeps it. Each tenant's
results are fetched a few at a time, since the first few may use up the room again.
"""

from collections import OrderedDict
from dataclasses import dataclass, field

from stoker.host.core.effects import Outbox, SendToNode
from stoker.host.core.state import SETTLED, HostState, StepState
from stoker.limits import MIB
from stoker.protocol.steps import Fetch, Kept

WINDOW_BYTES = 4 * MIB
"""No more of a tenant's results are asked for while this much is on its way."""
LOST_AFTER_S = 4.0


@dataclass(slots=True)
class _FetchWindow:
    waiting: OrderedDict[StepState, Kept] = field(default_factory=OrderedDict)
    asked: dict[StepState, tuple[Kept, float]] = field(default_factory=dict)
    """Each with the time of asking."""
    asked_bytes: int = 0

    def forget(self, step: StepState) -> None:
        self.waiting.pop(step, None)
        if asked := self.asked.pop(step, None):
            self.asked_bytes -= asked[0].size


class Fetcher:
    def __init__(self, state: HostState, outbox: Outbox) -> None:
        self.windows: dict[str, _FetchWindow] = {}
        """Each tenant's window."""
        self._state = state
        self._outbox = outbox

    def on_kept(self, step: StepState, kept: Kept) -> None:
        if self._is_wanted(step, kept):
            window = self.windows.setdefault(step.session.tenant, _FetchWindow())
            if step not in window.asked:
                window.waiting[step] = kept
                self._ask(window)

    def on_result(self, step: StepState) -> None:
        if (window := self.windows.get(step.session.tenant)) is not None:
            window.forget(step)
            self._ask(window)

    def tick(self) -> None:
        """A result that has not come is asked for again at its controller's next word."""
        for tenant, window in list(self.windows.items()):
            for step, (_, asked_s) in list(window.asked.items()):
                if self._state.now > asked_s + LOST_AFTER_S:
                    window.forget(step)
            self._ask(window)
            if not window.asked:
                del self.windows[tenant]

    def _is_wanted(self, step: StepState, kept: Kept) -> bool:
        state, session = self._state, step.session
        if step.phase >= SETTLED or not session.shard.owned:
            return False
        return state.may_store_result(step, kept.size) or state.may_hold(kept.instance, kept.size)

    def _ask(self, window: _FetchWindow) -> None:
        state = self._state
        while window.waiting and window.asked_bytes < WINDOW_BYTES:
            step, kept = window.waiting.popitem(last=False)
            server, shard = state.fleet.servers.get(kept.instance), step.session.shard
            if server is not None and self._is_wanted(step, kept):
                window.asked[step] = kept, state.now
                window.asked_bytes += kept.size
                state.counters["results_fetched"] += 1
                fetch = Fetch(kept.instance, kept.key, shard.number, shard.epoch)
                self._outbox.append(SendToNode(server.node.member.address, fetch))
