"""Two keepers, a host and a ledger, with every message and every death delayed at random."""

from collections import Counter
from math import inf
from random import Random

import pytest

from stoker.limits import LEASE_S, LEASE_WAIT_S
from stoker.protocol.bindings import Binding
from stoker.protocol.outcomes import OutcomeStatus, Result, Timing
from stoker.protocol.steps import Discard, Release, Target
from stoker.sandbox.jobs import Refusal
from stoker.sandbox.state import Freed, SandboxState
from tests.sandbox.rig import step


class Sandbox:
    """A sandbox state with its runner. Only the lease watchdog acts on time; all else waits in
    `world.later`."""

    def __init__(self, name, world):
        self.name, self.world = name, world
        self.state = SandboxState(name, self)
        self.watchdog_until = -inf
        self.running = {}
        self.renewing = self.reading = False

    def begin(self, job):
        target = job.invoke.target
        assert all(j.invoke.target.object != target.object for j in self.running), "an overlap"
        self.running[job] = self.world.now < self.watchdog_until
        if self.running[job]:
            self.world.newest_fence = max(self.world.newest_fence, target.fence)
        if self.world.rng.random() < 0.5:
            self.stop(job)

    def stop(self, job):
        def end():
            if self.running.pop(job, None) is not None:
                self.state.ended(job, Result(OutcomeStatus.OK, b"1", Timing()))

        self.world.later.append(end)

    def forget(self, object_id):
        self.world.later.append(lambda: self.state.gone(object_id))

    def drop_spares(self, session): ...

    def remove(self, object_id, may_be_spare=False):
        assert all(job.invoke.target.object != object_id for job in self.running)

    def lapse(self):
        self.world.seen["lapse"] += 1

    def renew(self):
        def answered(revocations):
            self.renewing = False
            self.state.renewed(sent_at, self.world.now, revocations)

        if not self.renewing:
            self.renewing, sent_at = True, self.world.now
            self.world.read(lambda: self.world.revocations_of(self.name), answered)

    def attend(self):
        """What the shell does after each event."""
        state, world = self.state, self.world
        if world.now >= self.watchdog_until:
            self.running = dict.fromkeys(self.running, False)
        if state.work_until == state.lease_until > -inf:
            self.watchdog_until = state.lease_until
        while state.notices:
            notice = state.notices.popleft()
            if isinstance(notice, Freed):
                world.later.append(lambda freed=notice: world.released(self.name, freed.fence))
            elif state.claim(notice):
                world.seen["unbound" if notice.verdict is Refusal.UNBOUND else "answer"] += 1
        if not self.reading and (reads := state.take_reads()):
            self.reading = True
            world.read(lambda: world.binding, lambda found: self._binding_read(*reads, found))
        state.check_invariants()

    def _binding_read(self, read, binding):
        self.reading = False
        if self.world.rng.random() < 0.1:
            self.state.read_failed(read)
        else:
            self.state.read(read, binding, self.world.now)


class World:
    def __init__(self, seed, seen, lease_wait_s=LEASE_WAIT_S):
        self.rng, self.seen, self.lease_wait_s = Random(seed), seen, lease_wait_s
        self.now = 0.0
        self.later = []
        self.boxes = {name: Sandbox(name, self) for name in "ab"}
        self.binding = self.revoked = None
        self.revoked_at = 0.0
        self.fence = self.newest_fence = self.order = 0

    def read(self, look, answer):
        """A read takes effect at some time after it is sent, and is answered later still."""
        self.later.append(lambda: self.later.append(lambda found=look(): answer(found)))  # noqa: B008

    def revocations_of(self, name):
        return [self.revoked] if self.revoked and self.revoked.incarnation == name else []

    def released(self, name, fence):
        if Binding("s", name, name, fence) in (self.binding, self.revoked):
            self.seen["released"] += 1
            self.binding = self.revoked = None

    def act_as_host(self):
        binding, chance = self.binding, self.rng.random()
        if self.revoked:
            if self.now >= self.revoked_at + self.lease_wait_s:
                self.seen["waited out"] += 1
                self.revoked = None
        elif binding is None:
            self.fence += 1
            name = self.rng.choice("ab")
            self.binding = Binding("s", name, name, self.fence)
        elif chance < 0.1:
            self.binding, self.revoked, self.revoked_at = None, binding, self.now
        else:
            state = self.boxes[binding.instance].state
            if chance < 0.15:
                message = Release(binding.instance, "s", 0, 1, binding.fence)
                return self.later.append(lambda: state.release(message))
            self.order += 1
            target = Target(self.rng.choice("xy"), binding.fence, self.order, b"{}", "")
            run = step("Box.call", target=target, instance=binding.instance)
            self.later += [lambda: state.start(run, self.now)] * self.rng.choice([1, 1, 2])
            if chance < 0.3:
                self.later.append(lambda: state.abort(run))

    def turn(self, calm=False):
        chance, box = self.rng.random(), self.boxes[self.rng.choice("ab")]
        if chance < 0.6 or calm:
            if self.later:
                self.later.pop(self.rng.randrange(len(self.later)))()
        elif chance < 0.75:
            self.act_as_host()
        elif chance < 0.87:
            box.renew()
        elif chance < 0.89:
            box.state.sweep(box.state.sessions())
        elif chance < 0.91:
            box.state.check_lease(self.now)
        else:
            self.now += self.rng.choice([0.05, 0.2, 0.5, 0.5, LEASE_S - 0.5])
        for each in self.boxes.values():
            each.attend()
            live = [job.invoke.target.fence for job, alive in each.running.items() if alive]
            assert all(fence == self.newest_fence for fence in live), "two holders"


def play(seed, seen, **options):
    world = World(seed, seen, **options)
    for _ in range(600):
        world.turn()
    return world


def test_a_session_never_has_two_holders():
    seen = Counter()
    for seed in range(300):
        try:
            play(seed, seen)
        except AssertionError as error:
            raise AssertionError(f"seed {seed}") from error
    assert all(
        seen[path] > 100 for path in ("lapse", "released", "waited out", "unbound", "answer")
    )


def test_that_check_fails_if_the_host_does_not_wait_out_the_lease():
    with pytest.raises(AssertionError, match="two holders"):
        for seed in range(300):
            play(seed, Counter(), lease_wait_s=LEASE_S / 2)


@pytest.mark.parametrize("seed", range(20))
def test_nothing_is_remembered_of_a_session_that_has_left_the_ledger(seed):
    world = play(seed, Counter())
    world.binding = world.revoked = None
    if seed % 2:
        world.boxes["a"].state.discard(Discard("a", "s", ["x", "never seen"]))
    for _ in range(10):
        for box in world.boxes.values():
            box.renew()
            box.state.sweep(box.state.sessions())
        world.turn(calm=True)
        while world.later:
            world.turn(calm=True)
    assert not any(any(box.state.sizes().values()) for box in world.boxes.values())
