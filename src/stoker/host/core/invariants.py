"""Cross-checks of a host's indexes and counts. Tests run them after every event."""

from collections import Counter

from stoker.host.core.state import (
    BACKOFF,
    NEW,
    OVER,
    SENT,
    SETTLED,
    UNBOUND,
    UNPLACED,
    AgentState,
    AgentTree,
    HostState,
    SessionState,
    StepState,
)


def check(state: HostState) -> None:
    assert not state.stirred and not state.leases_due
    sessions = [session for shard in state.shards.values() for session in shard.sessions.values()]
    for number, shard in state.shards.items():
        assert shard.owned and shard.number == number and not shard.abandoned
        assert shard.sessions.keys().isdisjoint(shard.rows)
        assert shard.sessions.keys().isdisjoint(shard.backlog.sessions)
    steps = sum(_check_session(state, session) for session in sessions)
    for step in state.steps.values():
        if (caller := step.session.caller) is not None:
            assert caller.step is step and step.phase not in (NEW, SETTLED)
            steps += 1
    assert steps == sum(step.session.shard.owned for step in state.steps.values())
    assert all(step.phase is UNPLACED for step in state.unplaced)
    in_line = [each for each in state.working.values() if each.tree and each.tree.in_line]
    assert len(in_line) == state.turns_in_line
    for index in (state.working, state.bound):
        for session in index.values():
            assert not session.shard.owned or session.shard.sessions[session.id] is session


def _check_session(state: HostState, session: SessionState) -> int:
    """Returns how many steps it has."""
    history, lease, tree = session.history, session.lease, session.tree
    assert session.unsettled >= len(session.posting) and session.unclaimed_messages >= 0
    assert (session.turn is not None) == (state.working.get(session.uid) is session)
    assert (history.binding is not None) == (state.bound.get(session.uid) is session)
    assert bool(session.unsettled) == bool(session.unsettled_bytes)
    assert session.finishing or history.finished is None
    assert not history.revoked or lease.changing or lease.timer is not None
    if lease.running:
        assert history.binding is not None and not history.revoked and not lease.changing
        assert all(step.instance == history.binding.instance for step in lease.running)
    if tree is None:
        assert session.turn is None and not lease.running and not lease.waiting
        return 0
    assert session.parked is None and history.finished is None
    steps = [f.step for agent in tree.live.values() for f in agent.futures.values() if f.step]
    for step in steps:
        _check_step(state, step)
    assert +Counter(tree.in_flight) == Counter(step.pool for step in steps)
    assert tree.steps == len(steps)
    assert len(lease.running) == sum(s.stateful and s.phase is SENT for s in steps)
    assert len(lease.waiting) == sum(s.phase is UNBOUND for s in steps)
    assert not steps or session.turn is not None
    _check_tree(state, session, tree)
    return len(steps)


def _check_tree(state: HostState, session: SessionState, tree: AgentTree) -> None:
    agents = tree.live.values()
    assert tree.unfed == sum(agent.unfed for agent in agents)
    assert tree.starting == sum(a.launched and a.replayed_spans is not None for a in agents)
    assert tree.heard is None or tree.waking
    assert all(tree.held.values())
    assert not tree.paused or tree.heeding or tree.on_trial or session.tenant in state.paused
    assert not (tree.receivers and session.unclaimed_messages)
    if session.finishing:
        return
    if tree.withheld:
        assert session.unsettled or tree.deferred or session.tenant in state.paused
    assert tree.deferred or not tree.todo, "nothing would act on these calls"
    assert tree.busy or not tree.waking, "it would look idle before its timers are known"
    assert {*tree.unlaunched, *tree.dormant} == {agent for agent in agents if not agent.launched}
    assert not tree.dormant or (tree.heard and tree.heard.on_result), "nothing would rouse them"
    waiting = {
        *tree.todo,
        *tree.paused,
        *tree.receivers,
        *tree.questions.values(),
        *(f for _, waiting in tree.premises for f in waiting),
        *(f for borrowers in tree.loans.values() for f in borrowers.waiting),
        *tree.sleeps,
        *tree.drops,
        *tree.pinning,
        *(f for q in tree.held.values() for f in q),
    }
    for agent in agents:
        assert 0 <= agent.uncommitted <= session.unsettled
        assert agent.is_behind or not agent.queued, "nothing would release these outcomes"
        assert agent.info is None or agent.info.turn is session.turn
        if agent.replayed_spans is None:
            for future in agent.futures.values():
                under_way = future.step is not None or _child(tree, agent, future.call.index)
                assert future.settled or under_way or future in waiting, "a call was forgotten"


def _child(tree: AgentTree, agent: AgentState, index: int) -> AgentState | None:
    return tree.live.get(f"{agent.start.agent}.{index}")


def _check_step(state: HostState, step: StepState) -> None:
    phase = step.phase
    assert state.steps.get(step.key) is step and phase is not OVER
    assert (phase is SETTLED) == step.future.settled
    assert step.announced or phase in (NEW, SETTLED)
    assert (phase is UNPLACED) == (step in state.unplaced)
    assert (phase is BACKOFF) == (step.timer is not None and step.timer.subject is step)
    assert phase is not SENT or step.instance is not None
