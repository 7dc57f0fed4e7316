"""The core's small parts, and that its checks can fail."""

from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from stoker.config import TenantConfig
from stoker.host.core.lifecycle import MOVES, InvalidMove, move
from stoker.host.core.salts import Salts
from stoker.host.core.state import NEW, OVER, SENT, SETTLED, StepPhase
from stoker.host.core.timers import Timers
from tests.host.rig import Parrot, reach, simulated, turn


def test_every_phase_is_reached_and_can_end():
    assert set(MOVES) == set(StepPhase) == {NEW}.union(*MOVES.values())
    assert all(OVER in MOVES[phase] for phase in StepPhase if phase is not OVER)


def test_an_impossible_move_tells_the_steps_story():
    step = SimpleNamespace(key="s/0.1", phase=NEW, story=0, stateful=False, timer=None)
    for phase in (SENT, SENT, SETTLED):
        move(SimpleNamespace(round=0), step, phase)
    with pytest.raises(InvalidMove, match="become SENT after NEW > SENT > SENT > SETTLED"):
        move(None, step, SENT)


@given(st.lists(st.tuples(st.sampled_from(["set", "cancel", "ring"]), st.integers(0, 50))))
def test_timers_ring_as_a_sorted_list_would(actions):
    timers, plain, made = Timers(), [], []
    for action, n in actions * 8:
        if action == "set":
            plain.append((n, len(made)))
            made.append(timers.set(n, plain[-1]))
        elif action == "cancel" and made:
            timers.cancel(made[~n % len(made)])
            plain = [timer for timer in plain if timer[1] != ~n % len(made)]
        elif action == "ring":
            due = min((timer for timer in plain if timer[0] <= n), default=None)
            assert timers.take_due(n) == due
            plain = [timer for timer in plain if timer != due]
        assert timers.live == len(plain)


def test_cancelled_timers_do_not_pile_up():
    timers = Timers()
    timers.set(0, "soon")
    for n in range(10_000):
        timers.cancel(timers.set(1e7 + n, "in months"))
    assert len(timers._heap) < 100


def salts(**tenants):
    tenants = {name: TenantConfig(private_cache=private) for name, private in tenants.items()}
    return Salts(tenants)


def test_prompts_are_salted_once_there_are_two_tenants():
    assert salts(a=False).of("a") == ("", False)
    two = salts(a=False, b=False)
    (a, optional), (b, _), (c, _) = (two.of(tenant) for tenant in "abc")
    assert optional and len({a, b, c, ""}) == 4


@simulated(tenants={name: TenantConfig(token_sha256=name * 64) for name in "ab"})
async def test_an_agent_s_prompts_are_salted_too(c, monkeypatch):
    seen, complete = [], Parrot.complete

    def watching(engine, completion):
        seen.append(completion.cache_salt)
        return complete(engine, completion)

    monkeypatch.setattr(Parrot, "complete", watching)
    for tenant in "ab":
        await turn(await c.client(tenant=tenant).open("talker"), "the offer")
    assert len({*seen, ""}) == 3


@pytest.mark.parametrize("private", [False, True])
@simulated(hosts=1)
async def test_a_session_stays_private_once_its_tenant_is_revoked(c, private, monkeypatch):
    seen, complete = [], Parrot.complete

    def watching(engine, completion):
        seen.append(bool(completion.cache_salt) and not completion.salt_optional)
        return complete(engine, completion)

    monkeypatch.setattr(Parrot, "complete", watching)
    await c.user.set_tenant("bank", private_cache=private)
    session = await c.client(tenant="bank", timeout_s=60).open("talker")
    await c.user.remove_tenant("bank")
    c.kill("host-0")
    c.start("host-0")
    await turn(session, "the offer")
    assert seen == [private]


def test_an_unmarked_session_of_a_revoked_tenant_stays_out_of_the_last_tenant_s_cache():
    left = salts(blog=False)
    assert left.of("bank")[0] not in ("", left.of("blog")[0])


def test_a_private_cache_is_never_optional():
    salt, optional = salts(a=True, b=False).of("a")
    assert salt and not optional


@pytest.mark.parametrize(
    ("target", "name", "wrong"),
    [("tree", "steps", 2), ("tree", "unfed", 1), ("step", "phase", SETTLED), ("step", "key", "")],
)
@simulated(hosts=1)
async def test_the_invariants_notice_a_wrong_count_or_phase(c, target, name, wrong):
    await c.user.open("once", {"seconds": 60})
    await reach(lambda: c.runs["began once"])
    core = c.hosts["host-0"]._rt._core
    (step,) = core.state.steps.values()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(step if target == "step" else step.session.tree, name, wrong)
        with pytest.raises(AssertionError):
            core.check_invariants()
    core.check_invariants()
