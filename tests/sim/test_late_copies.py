"""Seeded trials in which ids are deleted and used again, while copies of requests land late."""

import asyncio
from collections import Counter
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from itertools import count
from random import Random

import pytest
from msgspec.structs import replace

from stoker.client import AsyncClient
from stoker.client.errors import SessionEnded
from stoker.errors import Conflict, GenerationRequired, NotFound, StokerError
from stoker.host.shards.tombstones import Tombstones
from stoker.protocol import requests as rq
from stoker.protocol.pinning import pin_change
from tests.sim.trial import run_trial

SEEDS = 24
LATE_S_MAX = 12.0
PASSED_ON_COPIES = 4


class Echoing:
    """A host that gets a second copy of each change, long after its sender has left. A `plain`
    client names no generation unless it is told to."""

    def __init__(self, sessions, copies, plain):
        self._sessions, self._copies, self._plain = sessions, copies, plain

    def __getattr__(self, name):
        return getattr(self._sessions, name)

    async def ask(self, request):
        if self._plain:
            with suppress(GenerationRequired):
                return await self._send(replace(request, generation=""))
        return await self._send(request)

    async def _send(self, request):
        if isinstance(request, rq.Open | rq.Send | rq.Cancel | rq.Close):
            self._copies(replace(request))
        return await self._sessions.ask(request)


def echo_what_hosts_pass_on(patch, trial, tasks):
    """A host names the generation for a plain client, and then passes its change on to the owner.
    That request, too, gets late copies."""
    rng = Random(trial.rng.random())
    outside = copy_context()  # The copy is on the wire, so it outlives the host that sent it.

    def pin(change, generation):
        pinned = pin_change(change, generation)
        for _ in range(PASSED_ON_COPIES if pinned.session.startswith("lodger") else 0):
            with suppress(RuntimeError):  # The lodgers have all left.
                tasks.create_task(land_late(trial, rng, replace(pinned)), context=outside.copy())
        return pinned

    patch.setattr("stoker.host.serving.router.pin_change", pin)


async def land_late(trial, rng, request):
    async def ask(host):
        rq.CALLER_WAITS.set(lambda: False)
        with suppress(StokerError):
            await host.ask(request)

    await asyncio.sleep(rng.uniform(0, LATE_S_MAX))
    if name := rng.choice([*trial.cluster.hosts] or [None]):
        up = trial.cluster.running[name]
        asyncio.get_running_loop().create_task(ask(up.node), context=up.process.context.copy())


async def lodge(trial, name, plain, storm, tasks):
    """Each life of the id hears only its own message, and lasts until it is ended."""
    rng, expect = Random(trial.rng.random()), trial.evidence.expect
    hosts = [
        Echoing(each, lambda copy: tasks.create_task(land_late(trial, rng, copy)), plain)
        for each in trial.cluster.sessions(name)
    ]
    async with AsyncClient(hosts, timeout_s=None, rng=rng) as client:
        for life in (f"{name}/{n}" for n in count()):
            try:
                session = await client.open("lodger", {"life": life}, id=name)
                session = rng.choice((session, client.session(name)))
                await asyncio.sleep(rng.uniform(0, 1))
                await session.send(life, id="only")
                expect("wrong_session", life, (await session.next_event()).value, life)
                await asyncio.sleep(rng.uniform(0, 1))
                expect("wrong_session", life, (await session.status()).stopped, False)
                await rng.choice((session.cancel, session.close, session.status))()
            except (Conflict, NotFound, SessionEnded) as error:
                expect("wrong_session", life, error, None)
            await client.session(name).delete()
            if storm.done():
                return
            await asyncio.sleep(rng.choice((0, 0, 4)))


async def storm_with_lodgers(trial, kinds=(False, True), patch=None):
    """With `patch`, copies are also made between hosts."""
    async with asyncio.TaskGroup() as tasks:
        if patch:
            echo_what_hosts_pass_on(patch, trial, tasks)

        async def storm():
            await trial.storm()
            trial.lasting.close()

        storming = tasks.create_task(storm())
        for n, plain in enumerate(kinds * 2):
            tasks.create_task(lodge(trial, f"lodger{n}", plain, storming, tasks))


@pytest.mark.timeout(900)
@pytest.mark.parametrize("behind_a_proxy", [False, True])
def test_no_late_copy_opens_a_session_or_reaches_a_later_one(monkeypatch, behind_a_proxy):
    """Two safeguards stop a plain copy, and each must be enough without the other."""
    (confirm_for_a_sender_that_has_left if behind_a_proxy else allow_plain_reuse)(monkeypatch)
    reached = Counter()
    for seed in range(SEEDS):
        verdict = run_trial(seed, storm_with_lodgers)
        assert not verdict.violations, f"seed {seed}"
        reached += verdict.counters + Counter(lives=len(verdict.evidence.keys))
    assert reached["takeovers"] and reached["lives"] > 10 * SEEDS


def allow_plain_reuse(patch):
    """As when the id's tombstone has been forgotten."""
    patch.setattr("stoker.host.serving.naming.require_first_use", lambda shard, request: None)


def tell_openings_apart(patch):
    serial = count()  # or the second opening would have the first one's keys
    patch.setattr("stoker.host.serving.service.uid_of", lambda id, g: f"{id}.{next(serial)}~{g}")


def open_a_generation_again(patch):
    patch.setattr("stoker.host.serving.naming.require_unused", lambda shard, request: None)
    tell_openings_apart(patch)


def take_any_session_for_the_one_meant(patch):
    patch.setattr("stoker.host.serving.naming.is_meant", lambda session, request: True)


def confirm_for_a_sender_that_has_left(patch):
    patch.setattr(rq, "CALLER_WAITS", Always())


def forget_tombstones_in_a_takeover(patch):
    patch.setattr(Tombstones, "inherit", lambda *_: None)
    tell_openings_apart(patch)


class Always:
    def set(self, _):
        pass

    def get(self):
        return lambda: True


@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("mutate", "plain", "kind"),
    [
        (open_a_generation_again, False, "opened_twice"),
        (take_any_session_for_the_one_meant, False, "wrong_session"),
        (confirm_for_a_sender_that_has_left, True, "opened_twice"),
        (confirm_for_a_sender_that_has_left, True, "wrong_session"),
        (forget_tombstones_in_a_takeover, False, "opened_twice"),
    ],
)
def test_a_checker_catches(mutate, plain, kind, monkeypatch):
    mutate(monkeypatch)
    allow_plain_reuse(monkeypatch)
    script = partial(storm_with_lodgers, kinds=(plain,))
    assert any(kind in run_trial(seed, script).violations for seed in range(SEEDS))


@pytest.mark.timeout(900)
def test_tombstones_protect_a_plain_client_through_a_takeover(monkeypatch):
    """A copy of its own request is refused because its sender has left. A copy of what a host
    passed on for it is refused only by a tombstone, which the next owner must inherit."""
    script = partial(storm_with_lodgers, kinds=(True,), patch=monkeypatch)
    tell_openings_apart(monkeypatch)
    allow_plain_reuse(monkeypatch)
    with monkeypatch.context() as sabotage:
        forget_tombstones_in_a_takeover(sabotage)
        caught = (n for n in range(SEEDS) if "opened_twice" in run_trial(n, script).violations)
        assert next(caught, None) is not None
    for seed in range(SEEDS):
        assert not run_trial(seed, script).violations, f"seed {seed}"
