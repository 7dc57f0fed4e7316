"""Running methods outlast an outage of the ledger, and a session still has one holder."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest

from stoker import sim
from stoker.config import NodeConfig
from stoker.protocol.grace import Contact, Counted
from stoker.sandbox.grace import Grace
from stoker.sim.ledger import LEDGER
from tests.sim.test_failover import HOSTS, PAUSES, SESSIONS, harm, steady
from tests.sim.trial import run_trial

GRACE_S = 30.0
HOLDER = "instances-0"
MESSAGES = Contact, Counted


@pytest.fixture(autouse=True)
def grace(monkeypatch):
    monkeypatch.setattr(sim, "layout", partial(sim.layout, lease_grace_s=GRACE_S))


@pytest.mark.parametrize(("for_s", "repeats"), [(5, 0), (28, 0), (40, SESSIONS)])
def test_methods_run_on_for_the_length_of_the_grace(for_s, repeats):
    fault = harm("kill", "ledger", for_s=for_s, count=3)
    assert steady(fault, stateful=True, seconds=90).repeats == repeats


def test_a_host_that_is_long_gone_is_not_waited_for():
    async def fault(world):
        world.cluster.kill("host-0")
        await asyncio.sleep(75)
        await harm("kill", "ledger", count=3)(world)

    assert steady(fault, stateful=True, seconds=120).repeats == 0


@pytest.mark.parametrize("name", [name for name, row in PAUSES.items() if row[1]])
def test_other_faults_pause_sessions_no_longer(name):
    fault, stateful, limit_s = PAUSES[name]
    assert steady(fault, stateful).pause_s <= limit_s


async def one_host_stays_with_the_holder(world):
    await world.cluster.fault("split", "", ["host-0", HOLDER], 50)


async def a_new_host_takes_over_from_all_the_others(world):
    with world.cluster.faulty("split", "", [*HOSTS, HOLDER]):
        world.cluster.config.nodes.append(NodeConfig(name="host-new", role="host", address="new"))
        world.cluster.start("host-new")
        await asyncio.sleep(70)


async def a_host_revokes_while_it_promises(world):
    """The holder finds the ledger late, and nothing but the promises gets through."""
    network = world.cluster.network
    send = network.send

    def lossy(source, address, message):
        if HOLDER not in (source.name, address.partition(":")[0]) or type(message) in MESSAGES:
            send(source, address, message)

    with network.cut([HOLDER], [LEDGER]), patch.object(network, "send", lossy):
        await harm("kill", "ledger", for_s=2, count=3)(world)
        for _ in range(12):  # Each election keeps the hosts promising.
            await asyncio.sleep(3)
            await harm("kill", "ledger", for_s=1, count=3)(world)


@pytest.mark.parametrize(
    ("fault", "seconds", "safeguard", "without"),
    [
        (one_host_stays_with_the_holder, 25, "sandbox.grace.min", max),
        (a_new_host_takes_over_from_all_the_others, 35, "host.core.grace.CLOCK_MARGIN", 0.5),
        (a_new_host_takes_over_from_all_the_others, 60, "sandbox.node.Grace", lambda _: Grace(99)),
        (a_host_revokes_while_it_promises, 25, "host.core.grace.Promises.promised_s", lambda *_: 0),
    ],
)
def test_each_safeguard_keeps_one_holder(fault, seconds, safeguard, without, monkeypatch):
    steady(fault, stateful=True, seconds=seconds)
    monkeypatch.setattr(f"stoker.{safeguard}", without, raising=False)
    with pytest.raises(AssertionError, match="Touch"):
        steady(fault, stateful=True, seconds=seconds)


@pytest.mark.parametrize("seed", range(3000, 3008))
def test_the_promises_hold_through_random_faults(seed):
    assert not run_trial(seed).violations
