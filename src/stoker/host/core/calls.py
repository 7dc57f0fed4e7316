"""Acting on agents' calls, other than those of agents: steps, events, sleeps and users' input.

A session has at most a pool's worth of steps in flight. More could only queue, in front of other
sessions' steps on every node that they pass. The rest are held here, where they cost nothing.
Steps that take only a moment spend their time in those queues and not in slots, so beside other
sessions far fewer of them are let out. See journal/brief-steps.md.
"""

from collections import Counter, OrderedDict, deque
from math import inf

from stoker.config import SANDBOX_POOL
from stoker.host.core import checkpoints
from stoker.host.core.dispatch import Dispatch
from stoker.host.core.lifecycle import move
from stoker.host.core.proposals import Proposals
from stoker.host.core.reports import StepReports
from stoker.host.core.state import (
    OVER,
    SETTLED,
    SKEW_S,
    AgentState,
    AgentTree,
    FutureState,
    HostState,
    SessionState,
    StepState,
)
from stoker.host.core.turns import Turns
from stoker.host.storage.records import (
    ROOT,
    Delivered,
    EventEmitted,
    Kept,
    QuestionAnswered,
    Ticked,
)
from stoker.limits import OPEN_QUESTIONS_MAX
from stoker.protocol.outcomes import OutcomeStatus, failed
from stoker.workflow.calls import FROM_THE_USER, Call, CallKind
from stoker.workflow.checkpoints import checkpoint_in, is_held_by, why_not_droppable
from stoker.workflow.encoding.outlines import ask_the_same

STEPS_BEYOND_SLOTS = 32
"""A session may send this many more steps than its pool has slots, so that none idles."""
BRIEF_STEP_S, BRIEF_STEPS_PER_S = 0.01, 500
"""A fan-out that ends this many tool calls of at most this length has no need of its slots. If its
calls grow longer, or its commits slower, it falls below that rate and gets them back."""
OTHERS_S = 5.0
"""A session counts as alone on its host once no other has been seen at work for this long."""
STEP_KINDS = frozenset((CallKind.MODEL, CallKind.TOOL, CallKind.METHOD))
_KINDS_AT_REST = frozenset((*FROM_THE_USER, CallKind.EMIT, CallKind.SLEEP))
_FEW_CALLS = 32
"""Looking through more for each event would make a burst of events take quadratic time."""
_ORDERS = {CallKind.EMIT: "out", CallKind.QUESTION: "out", CallKind.RECEIVE: "in"}
"""The kinds of calls that keep their order among each other."""


def _is_wanted(tree: AgentTree, path: str, index: int) -> bool:
    """A question counts as withdrawn as soon as its agent has cancelled it."""
    future = tree.live[path].futures.get(index) if path in tree.live else None
    return future is None or not future.unwanted


def _step_at_rest(agent: AgentState) -> int:
    """Return `EventEmitted.waited_at`. A `Rested` says so for every turn, but one commit later."""
    futures = agent.futures.values()
    if agent.caller or agent.mid_step or agent.end_cause is not None or len(futures) > _FEW_CALLS:
        return -1
    kinds = {each.call.kind for each in futures}
    if kinds.isdisjoint(FROM_THE_USER) or not kinds <= _KINDS_AT_REST:
        return -1
    return len(agent.session.history.journals.get(ROOT, ())) - agent.unfed


def _note_unsent(tree: AgentTree, future: FutureState) -> None:
    """Let the policy know the whole size of a fan-out."""
    if turn := future.owner.session.turn:
        turn.unsent = len(tree.todo) + sum(map(len, tree.held.values()))


class CallHandler:
    def __init__(
        self,
        state: HostState,
        proposals: Proposals,
        dispatch: Dispatch,
        reports: StepReports,
        turns: Turns,
    ) -> None:
        self._state = state
        self._proposals = proposals
        self._dispatch = dispatch
        self.live = dispatch.live
        self._reports = reports
        self._turns = turns
        self._brief_steps = Counter[SessionState]()
        """How many brief steps each session's fan-out has ended since the last tick."""
        self._narrowed: dict[SessionState, AgentTree] = {}
        self._ticked_s = self._shared_s = -inf

    def act(self, tree: AgentTree, future: FutureState) -> None:
        """On any call but one that `offer` takes."""
        kind = future.call.kind
        if kind is CallKind.EMIT:
            self._emit(future)
        elif future.unwanted:
            self._withdraw(tree, future)
        elif kind is CallKind.QUESTION:
            self._ask(tree, future)
        elif kind is CallKind.SLEEP:
            state = self._state
            delay_s = max(future.call.at - self._proposals.wall(future.owner.session), 0)
            self._set_timer(future, state.now + delay_s)
            tree.sleeps[future] = None
        elif kind is CallKind.DROP:
            self._drop(tree, future)
        else:
            tree.receivers.append(future)
            self.hand_out_messages(future.owner.session, tree)

    def _drop(self, tree: AgentTree, future: FutureState) -> None:
        """Its entry may not commit with its record, so a drop of what is gone must succeed."""
        session, name = future.owner.session, (given := checkpoint_in(future.call)).name
        if why := why_not_droppable(given, session.name):
            self._proposals.settle(future, OutcomeStatus.FAILED, failed("NotFound", why).value)
        elif checkpoints.is_in_use(session, tree, name):
            tree.drops[future] = None
        else:
            if (kept := session.history.kept.get(name)) and is_held_by(given, kept.manifest):
                base = kept.manifest if given.sha256 else ""
                self._proposals.propose(session, Kept(name, base=base))
            self._proposals.settle(future, OutcomeStatus.OK, b"null")

    def hand_out_messages(self, session: SessionState, tree: AgentTree) -> None:
        while tree.receivers and session.unclaimed_messages:
            future = tree.receivers.popleft()
            future.settled, tree.last_receive = True, future.call.index
            session.unclaimed_messages -= 1
            if 0 < future.owner.cancels <= future.owner.cancels_heard and not future.unwanted:
                session.forget_cancel()
            call, at = future.call, self._proposals.wall(session)
            record = Delivered(future.owner.start.agent, call.index, call.fingerprint, at)
            self._proposals.enter(future.owner, record)

    def _set_timer(self, future: FutureState, due_s: float) -> None:
        """A session that is ahead of the cluster's time counts on from its last record. It stores
        its time at doubling intervals, so a takeover loses at most half of an owner's count."""
        state = self._state
        ahead = self._proposals.wall(future.owner.session) > state.wall + SKEW_S
        tick_s = state.now + max(state.now - future.ready_s, SKEW_S)
        future.due_s = due_s if ahead and tick_s < due_s else 0.0
        future.timer = state.timers.set(tick_s if future.due_s else due_s, future)

    def ring(self, future: FutureState) -> None:
        if future.settled:
            return
        if future.due_s:
            session = future.owner.session
            at = self._proposals.wall(session)
            if not session.unsettled and at > session.history.updated_at + SKEW_S / 2:
                self._proposals.propose(session, Ticked(at))
            self._set_timer(future, future.due_s)
        else:
            self._proposals.settle(future, OutcomeStatus.OK, b"null", not_before=future.call.at)

    def _ask(self, tree: AgentTree, future: FutureState) -> None:
        call, path = future.call, future.owner.start.agent
        asked = future.owner.session.history.questions.values()
        marks = {(each.agent, each.index): each for each in asked}
        tree.questions[path, call.index] = future
        old = marks.get((path, call.index))
        if old and old.fingerprint == call.fingerprint and ask_the_same(old.schema, call.schema):
            return  # It was asked before this replay.
        if (
            sum(_is_wanted(tree, *key) for key in marks.keys() | tree.questions)
            > OPEN_QUESTIONS_MAX
        ):
            message = f"a session may have {OPEN_QUESTIONS_MAX} open questions"
            del tree.questions[path, call.index]
            self._proposals.settle(future, OutcomeStatus.FAILED, failed("TooLarge", message).value)
        else:
            self._emit(future)

    def answer(self, future: FutureState, question: int, value: bytes, digest: int) -> None:
        future.settled, at = True, self._proposals.wall(future.owner.session)
        self._proposals.conclude(future, QuestionAnswered(question, value, digest, at))

    def _emit(self, future: FutureState) -> None:
        call, agent = future.call, future.owner
        has_room = self._state.may_store(agent.session, len(call.args))
        if not has_room and self._proposals.gives_up(agent.session):
            failure = self._proposals.no_room(agent.session)
            self._proposals.settle(future, OutcomeStatus.FAILED, failure.value)
        elif not self._proposals.park_if_spent(agent.session, len(call.args)):
            future.settled = call.kind is CallKind.EMIT
            path, at = agent.start.agent, self._proposals.wall(agent.session)
            record = EventEmitted(path, call.index, call.fingerprint, at, call.args, call.schema)
            record.replaces = ",".join([f"{path}.{index}" for index in call.replaces])
            record.waited_at = _step_at_rest(agent)
            self._proposals.offer(agent.session, record)

    def _withdraw(self, tree: AgentTree, future: FutureState) -> None:
        if future.step is not None:
            move(self._state, future.step, SETTLED)
        elif future.call.kind is CallKind.RECEIVE and future in tree.receivers:
            tree.receivers.remove(future)
        elif future.call.kind is CallKind.QUESTION:  # It must not be shown after its withdrawal.
            key = future.owner.start.agent, future.call.index
            tree.withheld = deque(each for each in tree.withheld if (each.agent, each.index) != key)
        self._proposals.settle(future, OutcomeStatus.CANCELLED, self.live.partial_reply(future))

    # Holding calls back

    def must_pause(self, session: SessionState, tree: AgentTree, call: Call) -> bool:
        """Events and receives keep their order, so one also waits behind another of its kind.
        A gateway's session sleeps until it may forget its chats, which frees space, as a drop does.
        """
        if call.kind is CallKind.DROP or (call.kind is CallKind.SLEEP and session.is_gateway):
            return False
        order = _ORDERS.get(call.kind)
        if order and any(_ORDERS.get(each.call.kind) == order for each in tree.paused):
            return True
        if self._state.may_store(session, len(call.args)):
            return False
        return not (order == "out" and self._proposals.gives_up(session))

    def unhold(self, tree: AgentTree, future: FutureState) -> None:
        tree.paused.pop(future, None)
        tree.pinning.pop(future, None)
        for name, queue in list(tree.held.items()):
            queue.pop(future, None)
            _note_unsent(tree, future)
            if not queue:
                del tree.held[name]

    def may_release(self, session: SessionState, tree: AgentTree) -> bool:
        has_room = any(self._room(tree, pool) > 0 for pool in tree.held)
        return has_room and self._state.may_store(session, 0)

    def release_held(self, tree: AgentTree, count: int) -> None:
        """Start up to `count` held steps of each pool."""
        for pool, queue in list(tree.held.items()):
            for _ in range(min(count, len(queue), self._room(tree, pool))):
                self._start(tree, future := queue.popitem(last=False)[0])
                if future.step is not None and tree.let_in_s > future.ready_s:
                    future.step.gated_s = tree.let_in_s - future.ready_s
                _note_unsent(tree, future)
            if not queue:
                del tree.held[pool]

    def _room(self, tree: AgentTree, pool: str) -> int:
        if tree.in_line or (tree.size_max and tree.is_over_ration):
            return 0
        slots = 0 if tree.narrowed and pool == SANDBOX_POOL else self._state.fleet.slots[pool]
        return slots + STEPS_BEYOND_SLOTS - tree.in_flight[pool]

    def review_fan_outs(self) -> None:
        """Decide which of them do without their slots until the next tick."""
        state = self._state
        enough, self._ticked_s = BRIEF_STEPS_PER_S * (state.now - self._ticked_s), state.now
        if len(state.working) > 1:
            self._shared_s = state.now
        for session, tree in self._narrowed.items():
            tree.narrowed = False
            state.stirred[session] = None
        self._narrowed.clear()
        if state.now - self._shared_s < OTHERS_S:
            for session, count in self._brief_steps.items():
                if count >= enough and session.tree is not None:
                    session.tree.narrowed = True
                    self._narrowed[session] = session.tree
        self._brief_steps.clear()

    def offer(self, tree: AgentTree, future: FutureState) -> None:
        """Start a model's or a tool's call, or hold it until its pool has room."""
        if tree.steps >= STEPS_BEYOND_SLOTS or tree.held or tree.in_line or tree.size_max:
            call = future.call
            pool = SANDBOX_POOL if call.chat is None else call.name
            running = tree.heard is not None and future.owner.key(".", call.index) in tree.heard
            if not running and (pool in tree.held or self._room(tree, pool) <= 0):
                self._state.counters["steps_held"] += 1
                tree.held.setdefault(pool, OrderedDict())[future] = None
                _note_unsent(tree, future)
                return
            _note_unsent(tree, future)
        self._start(tree, future)

    def _start(self, tree: AgentTree, future: FutureState) -> None:
        future.step = step = StepState(future.owner.info or self._turns.join(future.owner), future)
        tree.steps += 1
        tree.in_flight[step.pool] += 1
        self._dispatch.submit(step)
        if tree.heard is not None:
            self._reports.adopt(step, tree.heard)

    # Letting go

    def freeze(self, future: FutureState) -> None:
        """Let nothing settle it, while its step stays where it is."""
        if not future.settled:
            future.settled = True
            if future.step is not None:
                move(self._state, future.step, SETTLED)

    def release(self, tree: AgentTree, future: FutureState, drop: bool) -> None:
        """Its entry has committed, or its session is leaving this host."""
        if (step := future.step) is not None:
            future.step = None
            tree.steps -= 1
            tree.in_flight[step.pool] -= 1
            if tree.held and step.result and step.result.timing.service_s <= BRIEF_STEP_S:
                self._brief_steps[step.session] += 1
            if step.phase is not OVER:
                self._dispatch.finish(step, drop)
        elif future.timer is not None:
            self._state.timers.cancel(future.timer)
            future.timer = None
            del tree.sleeps[future]
        elif tree.questions:
            tree.questions.pop((future.owner.start.agent, future.call.index), None)
