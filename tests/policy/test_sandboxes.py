"""A sandbox's queue. Model servers give out their slots by the same rules."""

from collections import Counter
from random import Random

import pytest

from stoker.policy.default.sandboxes import SandboxScheduler
from stoker.policy.interface import Job, Setting
from stoker.protocol.outcomes import OK, Result, Timing
from stoker.protocol.signals import Hint, Instance, Length, Load

SHORT, LONG = Length.SHORT, Length.LONG


class Sandbox:
    def __init__(self, slots, **weights):
        setting = Setting("node", Random(0), 1.0, {}, weights)
        self.scheduler = SandboxScheduler(Instance("box", "sandbox", slots), setting)
        self.now = 0.0
        self.seconds, self.started, self.ends = {}, [], {}

    def call(self, seconds, length=None, session="session", **hint):
        length = length if length is not None else SHORT if seconds <= 2 else LONG
        name = f"{hint.get('tenant')} {session}"
        job = Job("key", name, "tool", Hint(length=length, **hint), self.now, True)
        self.seconds[job] = seconds
        self.scheduler.enqueue(job, self.now)
        self.poll()
        return job

    def poll(self):
        while job := self.scheduler.next_job(self.now):
            self.started.append(job)
            self.ends[job] = self.now + self.seconds[job]

    def wait(self, seconds):
        for _ in range(round(4 * seconds)):
            self.now += 0.25
            self.load = self.scheduler.load(self.now)
            for job in [job for job, end in self.ends.items() if end <= self.now]:
                del self.ends[job]
                result = Result(OK, b"", Timing(service_s=self.seconds[job]))
                self.scheduler.finished(job, result, self.now)
                self.poll()
            self.poll()


@pytest.mark.parametrize(
    ("short_calls", "ago_s", "kept"), [(0, 1, 0), (3, 1, 3), (9, 1, 4), (3, 300, 1), (3, 700, 0)]
)
def test_as_many_slots_are_kept_as_short_calls_have_lately_needed(short_calls, ago_s, kept):
    box = Sandbox(16)
    for _ in range(short_calls):
        box.call(0.5, session="asker")
    box.wait(ago_s)
    for _ in range(30):
        box.call(60)
    assert len(box.ends) == 16 - kept


def test_short_calls_go_first_and_long_ones_by_slack():
    box = Sandbox(8)
    for n in range(8):
        box.call(3 + n, session=n)
    calls = [box.call(20, session=lost, floor_s=100, age_s=lost) for lost in (10, 30, 20)]
    calls.append(box.call(1))
    box.wait(10)
    assert [calls.index(job) for job in box.started[8:]] == [3, 1, 2, 0]


def test_calls_of_turns_that_were_held_for_long_do_not_pass_the_others_for_as_long():
    box, others = Sandbox(8), []
    for second in range(200):
        for n in range(2 if second < 20 else 1):
            box.call(10, session=f"held {second} {n}", age_s=1000)
        if second == 20:
            others = [box.call(10, session=n) for n in range(40)]
        box.wait(1)
    assert all(job in box.started for job in others)


@pytest.mark.parametrize("seconds", [1, 10])
@pytest.mark.parametrize("other", [{"session": "quiet"}, {"tenant": "quiet"}])
def test_a_quiet_party_passes_a_backlog_however_old(seconds, other):
    box = Sandbox(4)
    for n in range(3000):
        box.call(seconds, session=n if "tenant" in other else 0)
    box.wait(500)
    job = box.call(seconds, **other)
    box.wait(seconds)
    assert job in box.started


def test_tenants_with_backlogs_share_the_slots_by_weight():
    box = Sandbox(24, gold=2.0)
    for tenant, sessions in ("plain", 40), ("gold", 2):
        for n in range(400):
            box.call(5 + n % 3, session=n % sessions, tenant=tenant)
    box.wait(60)
    held = Counter(job.hint.tenant for job in box.ends)
    assert held["gold"] == pytest.approx(16, abs=2)


def test_a_long_call_gets_its_turn_in_an_endless_crowd_of_short_ones():
    box = Sandbox(4)
    for n in range(200):
        for session in range(5 if n == 0 else 4):
            box.call(1, session=(n, session), tenant=f"{n} {session}")
        if n == 0:
            job = box.call(10)
        box.wait(1)
    assert job in box.started


@pytest.mark.parametrize("seed", range(12))
def test_any_order_of_events_fills_no_slot_twice_and_starts_every_job(seed):
    rng = Random(seed)
    box, dropped = Sandbox(slots := rng.choice([1, 4, 16])), []
    for _ in range(600):
        who = {"session": rng.randrange(4), "tenant": rng.choice("abc")}
        job = box.call(rng.choice([0.25, 1, 9]), rng.choice(list(Length)), **who)
        if job not in box.ends and rng.random() < 0.2:
            box.scheduler.remove(job, box.now)
            dropped.append(job)
        box.wait(rng.choice([0, 0, 1]))
        assert len(box.ends) <= slots
    while box.ends:
        box.wait(10)
    assert Counter(box.started + dropped) == Counter(list(box.seconds))


def test_a_short_call_that_finds_no_slot_is_offered_to_each_likely_peer_once_a_tick():
    box = Sandbox(2)
    *_, job = [box.call(seconds) for seconds in (60, 60, 60, 1)]
    peers = {"idle": Load("idle"), "full": Load("full", 2), "over": Load("over", 2, 5)}
    for _ in range(2):
        tried = []
        while offers := box.scheduler.offers(peers, box.now):
            tried += offers
            box.scheduler.enqueue(job, box.now)
        assert tried == [(job, "idle"), (job, "full")]
        box.wait(0.25)


@pytest.mark.parametrize("factor", [1, 3])
def test_pace_shows_a_slow_sandbox_and_is_not_fooled_by_the_longest_runs_ending_last(factor):
    box, rng = Sandbox(1000), Random(0)
    for _ in range(600):
        box.call(factor * 10 * rng.lognormvariate(0, 0.6), expected_s=10)
    box.wait(200)
    assert box.load.pace == pytest.approx(factor, rel=0.15)
