"""When a model server's steps go to its engine, and in what pieces.

A prefill delays every request on the server, and a turn that has only just begun can least afford
that. So a long prompt is sent in slices, and older turns yield while a young one has no slack.
"""

from dataclasses import dataclass
from math import inf, log2

from stoker.policy.default import SHORT_S
from stoker.policy.default.fit import Engine, Sent
from stoker.policy.default.shadow import Context
from stoker.protocol.signals import Hint, PoolPlan
from stoker.protocol.transcript import Transcript

SLICE_REQUESTS, SLICE_MIN_S = 15, 0.15
"""A slice is so many times as long as taking in its request. 10 to 25 do alike. The least is about
the time of the shortest replies, which may have to wait for it."""
YOUNG_S = 20.0
"""A turn whose floor is above this hardly notices one prefill."""
OLDER = 2.0
"""A step yields only to a turn whose floor is this many times smaller than its own."""
CALM = 3.0
"""A turn has slack until it has taken this many times its floor, however idle the fleet."""
FAVOUR = 0.78
"""Young turns are to have this share of the fleet's slowness. It costs 1 to 2% of throughput."""
WEIGHTED_MAX_S = 120.0
"""No estimate sets a request back further. One that takes an image for text can be hours."""
AHEAD_S = 0.1
"""How often a step that yields looks again, and so how far ahead it must look."""
STILL_S = 8.0
"""However many young turns come, a step that yields sends something this often."""
STALL_MIN = 0.3
"""Where decoding hardly waits for prefills, nobody gains by another's yielding."""
PRIORITY_MAX = 10
"""SGLang pre-empts across a wider gap."""
FULL = 0.9
"""With running requests in this share of its memory, an engine makes new ones wait."""
STORE_SLICES = 2
"""With a store, brief turns keep away from prefills. Slices are then longer, and none yields."""
LANE_SLICES = 3
"""So many slices wait in a lane's queue, behind all steps. With one, the lane would stand idle for
each one's way there and back, and could fall behind at half its speed."""
PASSING_MIN, PASSING_TRIES, IN_ORDER_S = 0.35, 20, 900.0
"""If fewer of so many refreshes pass slices, the engine ignores priorities. It then gets one slice
at a time for so long, since refreshes that wait behind three come too late."""
LANE_SLICE_S, LANE_LAST, LANE_LAST_SHARE = 0.12, 3.5, 0.4
"""A slice's length on a lane, and how many slices' worth goes with the step itself: up to twice as
many, to be that share of its prompt. Less would make it late, and more the steps behind it."""
_UNSENT = Sent(0.0)


@dataclass(slots=True, eq=False)
class PacedRequest:
    """A step's prompt, a slice of it, or one that is being refreshed."""

    context: Context
    transcript: Transcript
    hint: Hint
    k: float
    done_k: float
    """How much of it the engine should have."""
    came_s: float
    idle_since_s: float | None
    """Its context's last use, until a reply has shown whether the engine still had that."""
    due_s: float = -inf
    """If it yields for longer, it may be late."""
    setback_s: float = 0.0
    may_slice: bool = False
    shared: int = 0
    """Its first messages that other requests know to be cached."""
    made: float = 0.0
    """The tokens of its reply that earlier requests decoded, which `k` includes."""
    look_at: float = inf
    """When its reply has so many tokens, it is next seen whether a peer would be cheaper."""
    stride: float = 1.0
    """How many slices long the next one is."""
    sent: Sent = _UNSENT
    """Its last slice, or the step itself."""
    behind: "PacedRequest | None" = None
    """For a refresh: a slice that was waiting in the engine when it was sent."""
    goes_last: bool = False
    """It is a slice on a lane, which all steps pass."""
    slices: int = 0
    sliced_k: float = 0.0
    """Those that are in the engine, and where the last of them ends."""

    @property
    def asked_k(self) -> float:
        return max(self.done_k, self.sliced_k) if self.slices else self.done_k


class Pacer:
    def __init__(self, engine: Engine, memory_k: float, yields: bool) -> None:
        self.plan = PoolPlan()
        self._engine = engine
        self._memory_k = memory_k
        self._yields = yields
        self._young: dict[PacedRequest, tuple[float, float, float]] = {}
        """Those that the engine is working on for young turns: the turn's floor at the engine's
        step 0, what it gains with each step, and when the turn began."""
        self._frailest, self._found_s = (inf, inf), -inf
        self._tries, self._passes, self._in_order_s = 0, 0, -inf

    def window(self, now: float) -> int:
        """How many slices may be in the engine at once."""
        return LANE_SLICES if self._engine.fit.costs.is_lane and now > self._in_order_s else 1

    def refreshed(self, passed: bool, now: float) -> None:
        """One that was sent behind a lane's slices has ended, and may have `passed` them."""
        self._tries, self._passes = self._tries + 1, self._passes + passed
        if self._tries == PASSING_TRIES:
            if self._passes < PASSING_MIN * PASSING_TRIES:
                self._in_order_s = now + IN_ORDER_S
            self._tries = self._passes = 0

    def due_s(self, hint: Hint, token_s: float, now: float) -> float:
        """A wait of twice the shortest replies keeps a step within three times its service time.
        One with much new text is not short."""
        return inf if hint.new_s > SHORT_S else now + 2 * self.plan.short_reply_tokens * token_s

    def todo_s(self, request: PacedRequest) -> float:
        return self._engine.fit.costs.prefill(request.asked_k, request.k)

    def weighted_s(self, request: PacedRequest) -> float:
        """Smith's rule: the least work goes first, weighted by how much its turn can bear. On a
        lane, the first steps of a young fan-out would together pass warm steps for a second."""
        hint = request.hint
        fans_out = hint.width > 1 and self._engine.fit.costs.is_lane
        weight = 2 + 0.4 * (YOUNG_S if fans_out else min(hint.floor_s, YOUNG_S))
        return min(self.todo_s(request) * weight, WEIGHTED_MAX_S)

    def priority(self, request: PacedRequest) -> int:
        """Its place in an engine whose prefills queue apart from decoding. Elsewhere priorities
        gained nothing. They do not age, so where that queue may last, all go in order."""
        if not self._engine.fit.costs.is_lane:
            return 0
        may_last = self._engine.decoding_k > FULL * self._memory_k or self._engine.owed_s > STILL_S
        if may_last or request.goes_last:
            return PRIORITY_MAX
        return min(round(log2(1 + 20 * self.weighted_s(request))), PRIORITY_MAX - 1)

    def slice_s(self, request: PacedRequest) -> float:
        """The length of its next slice. 0: the rest is too short to be worth slicing."""
        if not request.may_slice:
            return 0.0
        costs, slice_s = self._engine.fit.costs, LANE_SLICE_S
        if costs.is_lane:
            share = LANE_LAST_SHARE * costs.prefill(0.0, request.k) / slice_s
            last = min(max(share, LANE_LAST), 2 * LANE_LAST)
        else:
            slice_s, last = max(SLICE_REQUESTS * costs.request(request.done_k), SLICE_MIN_S), 1.5
            slice_s *= STORE_SLICES if self.plan.shared else 1
        slice_s *= max(request.stride, self._engine.haste)
        return slice_s if self.todo_s(request) > last * slice_s else 0.0

    def is_overdue(self, request: PacedRequest, now: float) -> bool:
        """Slices have taken as long as the rest will. Any more would make a short step late."""
        return now >= request.due_s + self.todo_s(request)

    def yields(self, request: PacedRequest, prefill_s: float, now: float) -> bool:
        if not self._young or now >= min(request.due_s, request.sent.at_s + STILL_S):
            return False
        self._engine.advance(now)
        if now >= self._found_s + AHEAD_S / 2:
            self._frailest, self._found_s = self._find_frailest(now), now
        slack_s, floor_s = self._frailest
        harm_s = self._engine.owed_s + self._engine.fit.costs.request(request.done_k) + prefill_s
        older = request.hint.floor_s + self.todo_s(request) > OLDER * (floor_s + AHEAD_S)
        return older and harm_s + AHEAD_S > slack_s

    def protect(self, request: PacedRequest) -> None:
        young = request.hint.floor_s < YOUNG_S and self.plan.paced and not self.plan.shared
        fit = self._engine.fit
        if young and self._yields and fit.is_learnt and fit.costs.stall > STALL_MIN:
            sent, hint, costs = request.sent, request.hint, fit.costs
            token_s = costs.step_s + costs.decode(request.k) if sent.decoding_k else 0.0
            floor_s = hint.floor_s + costs.alone(request.k, 0.0, 0.0) - token_s * sent.before.steps
            self._young[request] = floor_s, token_s, request.came_s - hint.age_s
            self._found_s = -inf

    def forget(self, request: PacedRequest) -> None:
        if self._young.pop(request, None):
            self._found_s = -inf

    def _find_frailest(self, now: float) -> tuple[float, float]:
        """The least slack among the young turns, and that turn's floor. Slack is what a turn may
        still lose before it is nearly as slow as the fleet's tokens."""
        target, steps = max(CALM, FAVOUR * self.plan.slowness), self._engine.steps
        slacks = [
            (target * floor_s - (now - began_s), floor_s)
            for start_s, token_s, began_s in self._young.values()
            if (floor_s := start_s + token_s * steps) < YOUNG_S
        ]
        return min(slacks, default=(inf, inf))
