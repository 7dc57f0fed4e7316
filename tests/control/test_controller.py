import json

import pytest

from stoker.control.chats import RESTING_BYTES_MAX, RESTING_S, Chats
from stoker.control.effects import Retain, SetAlarm, StartWarm
from stoker.limits import MIB
from stoker.policy.interface import Evict, Rank, Warm
from stoker.protocol.outcomes import Retry, failed
from stoker.protocol.signals import Advice, Instance
from stoker.protocol.steps import Advise, Done, Need, Returned, Tokens
from stoker.protocol.transcript import Transcript
from tests.control.rig import HOST, Rig, ok, prompt, tool


@pytest.fixture
def rig():
    return Rig()


def test_a_result_says_where_its_time_went(rig):
    rig.run("a", "first")
    rig.run("a", "second")
    rig.tick(2.0)
    rig.finish("a", "first")
    rig.tick(0.5)
    rig.finish("a", "second")
    timings = [done.result.timing for done in rig.told(Done)]
    assert [(t.instance, t.queued_s, t.service_s) for t in timings] == [("a", 0, 2), ("a", 2, 0.5)]


def test_a_result_says_how_much_of_its_wait_went_to_warming_its_prompt(rig):
    rig.run("a", "first")
    rig.run("a", "second", prompt([], b'{"role":"user","content":"long"}'))
    rig.tick(3.0)
    for chat in "chat", "another":
        warmed = ok()
        warmed.timing.service_s = 2.0
        rig.boards["a"].controllers["a"].on_warmed(Warm(chat, Transcript([])), warmed, rig.now)
    rig.finish("a", "first")
    rig.finish("a", "second")
    assert [done.result.timing.warmed_s for done in rig.told(Done)] == [0, 2]


def test_a_result_is_kept_and_repeated_until_it_is_dropped(rig):
    rig.run("a", "step")
    rig.finish("a", "step")
    rig.told(Done)
    assert rig.holding("a") == ["step"] and not rig.told(Done)
    for _ in range(6):
        rig.tick(4.0)
        assert rig.holding("a") == ["step"] and len(rig.told(Done)) == 1
    rig.drop("a", "step")
    assert rig.holding("a") == []


def test_steps_outlive_their_host_and_report_to_its_heir(rig):
    rig.run("a", "early")
    rig.run("a", "late")
    rig.finish("a", "early")
    rig.told(Done)
    assert rig.holding("a", epoch=2, host="heir") == ["early", "late"]
    rig.finish("a", "late")
    assert [done.key for done in rig.told(Done, "heir")] == ["early", "late"]
    assert len(rig.starts) == 2


def test_another_call_under_the_same_key_does_not_get_the_old_result(rig):
    rig.run("a", "step", fingerprint=1)
    rig.finish("a", "step", ok(b"1"))
    rig.run("a", "step", attempt=2, fingerprint=2)
    rig.finish("a", "step", ok(b"2"))
    assert [(d.fingerprint, d.result.value) for d in rig.told(Done)] == [(1, b"1"), (2, b"2")]


def test_a_deposed_host_is_ignored(rig):
    rig.run("a", "step", epoch=2, host="heir")
    rig.drop("a", "step", epoch=1)
    rig.run("a", "other", epoch=1)
    assert rig.holding("a", epoch=1) == []
    assert rig.holding("a", epoch=2, host="heir") == ["step"]


def test_asking_again_does_not_run_a_step_again(rig):
    for attempt in (1, 1, 2):
        rig.run("a", "step", attempt=attempt)
    rig.finish("a", "step")
    rig.run("a", "step", attempt=3)
    assert [done.attempt for done in rig.told(Done)] == [2, 3]
    assert rig.started("step") == ["a"]


def test_only_a_higher_attempt_replaces_a_failure(rig):
    rig.run("a", "step")
    rig.finish("a", "step", failed("Boom", "", Retry.COUNTED))
    rig.run("a", "step")
    assert len(rig.starts) == 1
    rig.run("a", "step", attempt=2)
    assert len(rig.starts) == 2


def test_a_failure_is_repeated_but_does_not_claim_the_step(rig):
    rig.run("a", "step")
    rig.finish("a", "step", failed("LeaseLost", "", Retry.FREE))
    rig.tick(1.0)
    assert rig.holding("a") == [] and len(rig.told(Done)) == 2


def test_a_call_under_a_new_fence_runs_afresh(rig):
    rig.run("a", "call", tool(fence=1))
    old = rig.start_of("a", "call").run
    rig.run("a", "call", tool(fence=2), attempt=2)
    rig.boards["a"].controllers["a"].on_finished(old, ok(b"stale"), rig.now)
    rig.finish("a", "call")
    assert [abort.run for abort in rig.aborts] == [old]
    assert [(done.fence, done.result.value) for done in rig.told(Done)] == [(2, b"1")]


@pytest.mark.parametrize("reply", [Need, Returned])
def test_a_step_that_the_sandbox_refuses_is_forgotten(rig, reply):
    rig.run("a", "call", tool(fence=1))
    rig.run("a", "next")
    rig.boards["a"].controllers["a"].on_refused(rig.start_of("a", "call").run, reply, rig.now)
    assert rig.holding("a") == ["next"] and rig.started("next") == ["a"]
    assert [message.key for message in rig.told(reply)] == ["call"]


def test_a_draining_instance_returns_only_what_can_go_elsewhere(rig):
    rig.run("a", "running")
    rig.run("a", "queued")
    rig.run("a", "bound", tool(fence=1))
    rig.membership(draining={"a"})
    rig.tick()
    assert [back.key for back in rig.told(Returned)] == ["queued"]
    assert rig.holding("a") == ["running", "bound"]


def test_an_instance_that_is_down_starts_nothing_and_reports_nothing(rig):
    controller = rig.boards["a"].controllers["a"]
    controller.serving = False
    rig.run("a", "step")
    assert controller.tick(rig.now) is None
    rig.collect()
    assert not rig.starts and [back.key for back in rig.told(Returned)] == ["step"]


def test_streamed_text_is_numbered(rig):
    rig.run("a", "step", prompt([], b"q", stream=True))
    for text in ("Hel", "lo"):
        rig.boards["a"].controllers["a"].on_text(rig.start_of("a", "step").run, text)
    rig.collect()
    assert [(tokens.offset, tokens.text) for tokens in rig.told(Tokens)] == [(0, "Hel"), (3, "lo")]


def test_an_alarm_is_set_only_when_it_comes_sooner(rig):
    for wake_s in (5.0, 7.0, 3.0):
        rig.schedulers["a"].wake_s = wake_s
        rig.tick()
    assert rig.others == [SetAlarm("a", 5.0), SetAlarm("a", 3.0)]


def test_a_chat_continues_from_the_reply_that_the_controller_kept(rig):
    rig.run("a", "one", prompt([], b"q"))
    rig.finish("a", "one", ok(b"r"))
    rig.run("a", "two", prompt([b"q", b"r"], b"q2"))
    assert rig.start_of("a", "one").messages == [b"q"]
    assert rig.start_of("a", "two").messages == [b"q", b"r", b"q2"]


def test_a_reply_that_lost_to_another_is_not_used(rig):
    rig.run("a", "one", prompt([], b"q"))
    rig.finish("a", "one", ok(b"loser"))
    rig.run("a", "two", prompt([b"q", b"winner"], b"q2"))
    assert [need.key for need in rig.told(Need)] == ["two"]
    assert rig.holding("a") == ["one"]


def test_a_reply_that_was_cancelled_is_cut_off(rig):
    rig.run("a", "one", prompt([], b"q"))
    rig.finish("a", "one", ok(b"cancelled"))
    rig.run("a", "two", prompt([b"q"], b"q2"))
    assert rig.start_of("a", "two").messages == [b"q", b"q2"]


def test_a_cancelled_step_that_still_runs_cannot_write_into_the_next_prompt(rig):
    rig.run("a", "one", prompt([], b"q"))
    rig.run("a", "two", prompt([b"q"], b"q2"))
    rig.finish("a", "one", ok(b"cancelled"))
    assert rig.start_of("a", "two").messages == [b"q", b"q2"]


def test_a_released_chat_is_forgotten(rig):
    rig.run("a", "one", prompt([], b"q"))
    rig.finish("a", "one", ok(b"r"))
    rig.deliver((HOST, "a", Advise("a", "chat", Advice(release=True))))
    rig.run("a", "two", prompt([b"q", b"r"], b"q2"))
    assert rig.told(Need)


def test_chats_are_bounded_by_bytes():
    chats = Chats(Instance("a", "pool", 1))
    for n in range(100):
        chats.extend(prompt([], bytes(MIB), chat=str(n)), lend=False)
        chats.check_invariants()
    assert chats.get("99") and not chats.get("0")
    assert chats.bytes <= 8 * MIB


def test_large_caches_do_not_keep_the_text_of_every_resting_chat():
    chats = Chats(Instance("a", "pool", 1, cache_tokens=10**9))
    message = bytes(MIB)
    held = [chats.extend(prompt([], message, chat=str(n)), lend=n == 0) for n in range(100)]
    chats.tick(RESTING_S - 1)
    assert chats.bytes > 100 * MIB
    chats.extend(prompt([], message, chat="1"), lend=False)
    chats.tick(RESTING_S + 1)
    chats.check_invariants()
    assert (
        chats.bytes <= RESTING_BYTES_MAX and chats.get("0") and chats.get("1") and chats.get("99")
    )
    assert not chats.get("2") and held[2].messages == [b""] and held[0].messages == [message]
    chats.extend(prompt([], message, chat="2"), lend=False)
    assert chats.warming_prompt(Warm("2", held[2], 0, None)) is None


def test_an_evicted_chat_is_forgotten_unless_a_step_has_it(rig):
    rig.run("a", "idle", prompt([], b"q", chat="idle"))
    rig.finish("a", "idle", ok(b"r"))
    rig.schedulers["a"].pending_orders = [Evict("idle"), Evict("busy")]
    rig.run("a", "busy", prompt([], b"q", chat="busy"))
    rig.finish("a", "busy", ok(b"r"))
    for chat in ("idle", "busy"):
        rig.run("a", f"{chat} again", prompt([b"q", b"r"], b"q2", chat=chat))
    assert [need.key for need in rig.told(Need)] == ["idle again"]


def test_warming_keeps_the_chats_salt_and_tools_and_asks_for_one_token(rig):
    message = b'{"role":"user","content":"0123456789"}'
    options = b'{"tools":[1],"max_completion_tokens":9}'
    rig.run("a", "step", prompt([], message, options=options, cache_salt="ab"))
    rig.schedulers["a"].pending_orders = [
        Rank("chat", 1.0),
        Warm("chat", Transcript([message])),
        Warm("unknown", Transcript([message])),
    ]
    sent = prompt([], message, cache_salt="ab")
    rig.deliver((HOST, "a", Advise("a", "chat", Advice(), sent)))
    retain, warm, unknown = rig.others
    assert retain == Retain("a", [Rank("chat", 1.0)]) and isinstance(warm, StartWarm)
    assert warm.prompt.messages == [message]
    assert json.loads(warm.prompt.options) == {"tools": [1], "max_tokens": 1}
    assert warm.prompt.cache_salt == "ab" and unknown.prompt is None
