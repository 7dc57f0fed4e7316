"""Random agents meet random outcomes in random orders, and must replay exactly."""

from collections import Counter
from random import Random

import pytest
from xxhash import xxh3_64_hexdigest

from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import LOOP_RULES, CallKind, Parked
from tests.workflow.hosting import replay
from tests.workflow.random_agents import answer_one, draw_plan, start


def check_order(d):
    """One call at a time on each chat, object and inbox, and none before its dependencies."""
    lanes = [
        id(call.chat or call.object or call.kind)
        for call in d.out.values()
        if call.kind in (CallKind.MODEL, CallKind.METHOD, CallKind.RECEIVE)
    ]
    assert len(lanes) == len(set(lanes))
    assert not {index for call in d.out.values() for index in call.after} & d.out.keys()
    assert len({index for index, *_ in d.handed}) == len(d.handed)
    assert all(call.at <= d.now + 100 for call in d.out.values())
    assert len(set(d.cancels)) == len(d.cancels)


def play(seed, crash, rules=LOOP_RULES):
    """All that a run did, and how it ended. With `crash`, it is replayed after every entry."""
    chance, handed, cancels = Random(seed), [], []
    plan = draw_plan(chance)
    try:
        d, log = start(plan, rules=rules)
        while d.out:
            check_order(d)
            handed, cancels = d.handed, d.cancels
            answer_one(d, chance)
            if crash:
                (before := d).run.close()
                assert not before.run.calls and not before.run.cancels
                d, log = start(plan, replaying=True, rules=rules)
                replay(d, before.journal).now = before.now
    except Parked as reason:
        assert "was still open" in str(reason)
        return None, handed, cancels, str(reason)
    if d.run.ended.status is OutcomeStatus.FAILED:
        assert (
            d.failure.kind in ("CancelledError", "Boom", "Cancelled")
            or "no receive is served" in d.failure.message
        )
    return d.run.ended, d.handed, d.cancels, log


@pytest.mark.parametrize("first", [0, 250])
def test_a_run_does_the_same_with_and_without_crashes(first):
    endings = Counter()
    for seed in range(first, first + 250):
        ended, *_ = outcome = play(seed, crash=False)
        assert play(seed, crash=True) == outcome, seed
        endings[ended and ended.status] += 1
    assert (
        min(
            endings[each]
            for each in (OutcomeStatus.OK, OutcomeStatus.FAILED, OutcomeStatus.CANCELLED, None)
        )
        > 10
    )


DIGESTS = {4: "80c9b9c3222694ec", 5: "67c34d0815903ec9", 6: "67c34d0815903ec9"}


@pytest.mark.parametrize("rules", range(4, LOOP_RULES + 1))
def test_the_loop_s_rules_have_not_changed(rules):
    """Journals outlive releases. If the digest must change, so must `LOOP_RULES`."""
    runs = (play(seed, crash=False, rules=rules)[1] for seed in range(400))
    traces = [[(index, mark, at) for index, _, mark, at, _ in handed] for handed in runs]
    assert xxh3_64_hexdigest(repr(traces).encode()) == DIGESTS[rules]
