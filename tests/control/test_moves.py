"""Each race of a move, forced. `a` is busy, and its queued `step` is offered to `b`."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.control.mover import ANSWER_WAIT_S, SHUN_S
from stoker.control.owners import IN_TOUCH_S
from stoker.control.peers import PEERS, peers_of
from stoker.protocol.moves import Offer, OfferAnswer
from stoker.protocol.signals import Instance
from stoker.protocol.steps import Done, Moved, Returned, Sync
from tests.control.rig import HOST, NAMES, Rig, prompt, tool


@pytest.fixture
def rig():
    rig = Rig()
    rig.run("a", "blocker")
    rig.run("a", "step")
    return rig


def offer(rig, source="a", target="b", key="step"):
    rig.wish(source, key, target)
    return rig.take(Offer)


def answer_to(rig, letter):
    rig.deliver(letter)
    return rig.take(OfferAnswer)


def unblock(rig):
    rig.finish("a", "blocker")
    rig.drop("a", "blocker")
    rig.take_all(Done)


def test_a_move_tells_the_host_and_carries_the_time_queued(rig):
    rig.tick(0.25)
    rig.deliver(answer_to(rig, offer(rig)))
    assert {(moved.instance, moved.key) for moved in rig.told(Moved)} == {("b", "step")}
    assert rig.holding("a") == ["blocker"]
    rig.finish("b", "step")
    (done,) = rig.told(Done)
    assert (done.instance, done.result.timing.moves, done.result.timing.queued_s) == ("b", 1, 0.25)


def test_an_offer_carries_the_whole_prompt():
    rig = Rig()
    rig.run("a", "first", prompt([], b"question"))
    rig.finish("a", "first")
    rig.run("a", "blocker")
    rig.run("a", "step", prompt([b"question", b"1"], b"more"))
    rig.deliver(offer(rig))
    assert rig.start_of("b", "step").messages == [b"question", b"1", b"more"]


def test_a_stateful_step_never_moves_even_if_the_policy_offers_it(rig):
    rig.run("a", "call", tool(fence=1))
    assert not rig.schedulers["a"].jobs["call"].movable
    rig.wish("a", "call", "b")
    assert not rig.take_all(Offer) and "call" in rig.schedulers["a"].jobs


def test_the_move_comes_after_the_start(rig):
    unblock(rig)
    rig.wish("a", "step", "b")
    assert not rig.take_all(Offer)
    assert rig.started("step") == ["a"]


def test_a_slot_frees_while_the_offer_is_out(rig):
    letter = offer(rig)
    unblock(rig)
    assert rig.started("step") == []
    rig.deliver(answer_to(rig, letter))
    assert rig.started("step") == ["b"]


def test_the_move_lands_after_the_peer_started_the_same_step(rig):
    letter = offer(rig)
    rig.run("b", "step", attempt=2)
    rig.deliver(answer_to(rig, letter))
    unblock(rig)
    assert rig.started("step") == ["b"]


def test_a_declined_step_runs_where_it_was(rig):
    rig.schedulers["b"].willing = False
    rig.deliver(answer_to(rig, offer(rig)))
    unblock(rig)
    assert rig.started("step") == ["a"]
    assert not rig.told(Moved)


@pytest.mark.parametrize("lost", ["offer", "accept", "decline"])
def test_a_lost_message_sends_the_step_back_to_the_host(rig, lost):
    rig.schedulers["b"].willing = lost != "decline"
    letter = offer(rig)
    if lost != "offer":
        answer_to(rig, letter)
    assert "step" in rig.holding("a")
    rig.tick(ANSWER_WAIT_S)
    unblock(rig)
    assert [(back.instance, back.key) for back in rig.told(Returned)] == [("a", "step")]
    assert rig.started("step") == (["b"] if lost == "accept" else [])
    assert len(rig.told(Moved)) == (lost == "accept")


def test_a_late_offer_is_announced_so_that_the_host_can_drop_it(rig):
    letter = offer(rig)
    rig.tick(ANSWER_WAIT_S)
    rig.deliver(answer_to(rig, letter))
    assert [moved.instance for moved in rig.told(Moved)] == ["b"]
    rig.drop("b", "step")
    assert [abort.run.instance for abort in rig.aborts] == ["b"]


@pytest.mark.parametrize("accepted", [True, False], ids=["accept", "decline"])
def test_a_late_answer_leaves_the_next_attempt_alone(rig, accepted):
    rig.schedulers["b"].willing = accepted
    late = answer_to(rig, offer(rig))
    rig.tick(ANSWER_WAIT_S)
    rig.run("a", "step", attempt=2)
    offer(rig, target="c")
    rig.deliver(late)
    unblock(rig)
    assert "a" not in rig.started("step")
    assert rig.holding("a") == ["step"]


def test_a_duplicated_offer_starts_the_step_once_even_after_its_commit(rig):
    letter = offer(rig)
    rig.deliver(answer_to(rig, letter))
    rig.deliver(letter)
    rig.finish("b", "step")
    rig.drop("b", "step")
    rig.deliver(letter)
    assert rig.started("step") == ["b"]


def test_a_duplicate_of_a_declined_offer_is_not_accepted(rig):
    rig.schedulers["b"].willing = False
    letter = offer(rig)
    rig.deliver(answer_to(rig, letter))
    rig.schedulers["b"].willing = True
    rig.deliver(letter)
    unblock(rig)
    assert rig.started("step") == ["a"]


def test_a_duplicated_accept_does_not_take_a_step_that_came_back(rig):
    accept = answer_to(rig, offer(rig))
    rig.deliver(accept)
    rig.run("a", "step", attempt=2)
    rig.deliver(accept)
    assert "step" in rig.holding("a")


def test_a_duplicated_decline_does_not_free_a_step_offered_again(rig):
    rig.schedulers["b"].willing = False
    decline = answer_to(rig, offer(rig))
    rig.deliver(decline)
    second = offer(rig, target="c")
    rig.deliver(decline)
    unblock(rig)
    rig.deliver(second)
    assert rig.started("step") == ["c"]


def test_the_source_dies_in_mid_move(rig):
    letter = offer(rig)
    rig.restart("a")
    rig.deliver(answer_to(rig, letter))
    assert [moved.instance for moved in rig.told(Moved)] == ["b"]
    assert rig.holding("b") == ["step"]


def test_an_answer_to_a_dead_source_does_not_settle_its_successors_offer(rig):
    rig.schedulers["b"].willing = False
    decline = answer_to(rig, offer(rig))
    rig.restart("a")
    rig.run("a", "blocker", attempt=2)
    rig.run("a", "step", attempt=2)
    rig.schedulers["b"].willing = True
    second = offer(rig)
    assert second[2].move == decline[2].move
    rig.deliver(decline)
    unblock(rig)
    rig.deliver(second)
    assert rig.started("step") == ["b"]


def test_the_target_dies_in_mid_move(rig):
    accept = answer_to(rig, offer(rig))
    rig.restart("b")
    rig.deliver(accept)
    assert not any("step" in rig.holding(name) for name in NAMES)  # so the host sends it again


def test_a_peer_that_does_not_answer_is_left_alone_for_a_while(rig):
    offer(rig)
    rig.tick(ANSWER_WAIT_S)
    rig.run("a", "step", attempt=2)
    rig.wish("a", "step", "b")
    assert not rig.take_all(Offer)
    rig.tick(SHUN_S)
    offer(rig)


def test_two_moves_in_a_row_are_numbered_in_order(rig):
    for n in range(3):
        rig.run("a", f"other-{n}")
        rig.deliver(answer_to(rig, offer(rig, key=f"other-{n}")))
    rig.take_all(Moved)
    slow_accept = answer_to(rig, offer(rig))
    rig.deliver(answer_to(rig, offer(rig, "b", "c")))
    rig.deliver(slow_accept)
    assert max(rig.told(Moved), key=lambda moved: moved.move).instance == "c"
    assert rig.started("step") == ["c"]


def test_two_moves_of_one_step_cross(rig):
    rig.run("b", "blocker-b")
    rig.run("b", "step", attempt=2)
    there, back = offer(rig), offer(rig, "b", "a")
    for answer in [answer_to(rig, there), answer_to(rig, back)]:
        rig.deliver(answer)
    assert "step" in rig.holding("a")
    assert "step" in rig.holding("b")


def test_a_move_meets_a_cancellation(rig):
    letter = offer(rig)
    rig.drop("a", "step")
    rig.deliver(answer_to(rig, letter))
    assert [moved.instance for moved in rig.told(Moved)] == ["b"]  # the host answers with a Drop
    assert rig.holding("a") == ["blocker"]


def test_a_decline_does_not_revive_a_cancelled_step(rig):
    rig.schedulers["b"].willing = False
    decline = answer_to(rig, offer(rig))
    rig.drop("a", "step")
    rig.deliver(decline)
    unblock(rig)
    assert rig.started("step") == []


@pytest.mark.parametrize("b_hears_at", range(2))
@pytest.mark.parametrize("a_hears_at", range(3))
def test_a_move_meets_a_takeover(rig, a_hears_at, b_hears_at):
    """However the new owner's questions interleave with the move, it finds the step."""
    letter, claims = offer(rig), []
    for moment in range(3):
        for name, hears_at in (("a", a_hears_at), ("b", b_hears_at)):
            if hears_at == moment:
                claims += rig.holding(name, epoch=2, host="heir")
        if moment == 0:
            letter = answer_to(rig, letter)
        elif moment == 1:
            rig.deliver(letter)
    unblock(rig)
    assert "step" in claims
    assert len(rig.started("step")) == 1


def test_a_peer_that_is_out_of_touch_with_the_owner_declines(rig):
    rig.cut_off = {"b"}
    rig.tick(IN_TOUCH_S)
    assert not answer_to(rig, offer(rig))[2].accepted


def test_a_peer_that_the_owner_cannot_hear_declines(rig):
    rig.deliver((HOST, "b", Sync(1, {}, hears_you=False)))
    assert not answer_to(rig, offer(rig))[2].accepted


def test_a_step_of_a_server_that_restarted_can_move_back_to_it(rig):
    rig.run("a", "again", attempt=2, tries=2)
    assert rig.schedulers["a"].jobs["again"].movable


@pytest.mark.parametrize("fields", [{"tries": 3}, {"tries": 2, "stays": True}])
def test_a_step_that_keeps_failing_stays_put_but_is_returned_by_a_drain(rig, fields):
    rig.run("a", "again", attempt=2, **fields)
    assert not rig.schedulers["a"].jobs["again"].movable
    rig.membership(draining={"a"})
    rig.tick()
    assert [back.key for back in rig.told(Returned)] == ["step", "again"]


def test_a_draining_peer_declines(rig):
    letter = offer(rig)
    rig.membership(draining={"b"})
    assert not answer_to(rig, letter)[2].accepted


@settings(max_examples=300, deadline=None)
@given(st.lists(st.tuples(st.sampled_from("wwddcltfn"), st.integers(0, 17)), max_size=40))
def test_one_attempt_starts_at_most_once_whatever_the_network_does(script):
    rig = Rig()
    for name in NAMES:
        rig.run(name, f"blocker-{name}")
    rig.run("a", "step")
    for action, n in script:
        name, peer = NAMES[n % 3], NAMES[(n + 1 + n // 9) % 3]
        letters = [letter for letter in rig.wire if letter[1] in NAMES]
        if action == "w":
            for holder in NAMES:
                rig.wish(holder, "step", peer)
        elif action in "dcl" and letters:
            letter = letters[n % len(letters)]
            if action != "c":
                rig.wire.remove(letter)
            if action != "l":
                rig.deliver(letter)
        elif action == "t":
            rig.tick(0.3)
        elif action == "f":
            rig.drop(name, f"blocker-{name}")
        elif action == "n":
            rig.schedulers[name].willing ^= True
    assert len(rig.started("step")) <= 1


@pytest.mark.parametrize("size", [*range(1, 40), 250, 400, 1000])
def test_peers_are_few_and_mutual(size):
    pool = [f"{n:04}" for n in range(size)]
    peers = {name: peers_of(n, pool) for n, name in enumerate(pool)}
    assert all(len(set(theirs)) == min(PEERS, size - 1) for theirs in peers.values())
    assert all(name in peers[peer] and peer != name for name in pool for peer in peers[name])


def test_a_peer_that_now_serves_another_pool_declines_an_offer():
    rig = Rig()
    rig.run("a", "blocker", pool="pool")
    rig.run("a", "step", pool="pool")
    rig.boards["b"].equip(Instance("b", "another", 1), rig.now).serving = True
    assert not answer_to(rig, offer(rig))[2].accepted
    assert not rig.started("step")
