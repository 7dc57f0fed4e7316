"""The queue in which hosts and workers share their time."""

from random import Random

import pytest

from stoker.host.execution.fairness import FairQueue


@pytest.mark.parametrize("seed", range(60))
def test_all_of_a_sessions_work_is_done_under_any_stream_of_other_work(seed):
    rng, now, left = Random(seed), 0.0, 200
    queue = FairQueue(lambda: now, lambda: None)
    tenants, sessions = rng.choice([1, 3, 10**6]), rng.choice([1, 10, 10**6])
    cost_s, pieces, waiting = rng.choice([0, 0.0001, 0.005]), rng.randint(1, 3), 0

    def add(tenant, session, work):
        queue.add(held := queue.hold(tenant, session), work)
        queue.release(held)

    def other():
        nonlocal now, waiting
        now, waiting = now + cost_s, waiting - 1

    def watched():
        nonlocal now, left
        now, left = now + 0.001, left - 1
        return left > 0

    add("0", "watched", watched)
    for _ in range(20_000):
        while waiting < 30:
            names, waiting = (
                (str(rng.randrange(tenants)), str(rng.randrange(sessions))),
                waiting + pieces,
            )
            for _ in range(pieces):
                add(*names, other)
        queue.run_slice(bulk=rng.random() < 0.5)
        if not left:
            return
    raise AssertionError(f"{left} pieces were never done")
