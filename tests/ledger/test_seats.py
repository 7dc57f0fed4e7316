"""No change of membership, wherever it stops, shrinks the quorum or removes a needed voter."""

import signal
from contextlib import aclosing, suppress

import pytest

from stoker.cluster import members
from stoker.cluster.configuration.layout import free_port
from stoker.errors import ConfigError
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.supervisor.raft_membership import RaftMembership

A, B, C = "ledger-0-0", "ledger-0-1", "ledger-0-2"


class Killed(Exception):
    pass


def doomed(cluster, name, changes):
    """A member's `RaftMembership`, which dies once it has made this many changes."""

    class Doomed(RaftMembership):
        left = changes

        async def _change(self, *change):
            await super()._change(*change)
            self.left -= 1
            if not self.left:
                raise Killed

    return aclosing(Doomed(*members.find_member(cluster.config, name), None))


async def rejoin_until_killed(cluster, name, changes):
    """Does what its supervisor would."""
    cluster.crash(name)
    MemberFolder(cluster.data / name).mark_learner(MemberFolder(cluster.data / name).read_log())
    async with doomed(cluster, name, changes) as membership:
        with suppress(Killed):
            await with_retries(membership.reseat, 60)


async def voters(cluster):
    return sum(not seat.is_learner for seat in await cluster.seats())


@pytest.mark.parametrize("changes", [1, 2, 3])
async def test_a_rejoin_survives_a_crash_of_all_after_each_step(trio, changes):
    await trio.write(5)
    await rejoin_until_killed(trio, B, changes)
    await trio.write(5)
    trio.crash(A, C)
    await trio.bring_up()
    assert await voters(trio) == len(await trio.seats()) == 3
    assert await trio.copy_of(B) == trio.confirmed


@pytest.mark.parametrize("changes", [1, 2, 3])
async def test_one_of_five_rejoins_past_another_that_died_at_any_step(make_members, changes):
    five = make_members(5)
    await five.bring_up()
    *_, dead, second = five.members
    await five.write(5)
    await rejoin_until_killed(five, dead, changes)
    for _ in range(3):
        await rejoin_until_killed(five, second, 1)
        assert await voters(five) >= 4
    await five.bring_up(second)
    assert await voters(five) >= 4
    five.crash(A)
    await five.write(5)
    await five.bring_up(A, dead)
    assert await voters(five) == len(await five.seats()) == 5
    assert await five.copy_of(dead) == await five.copy_of(second) == five.confirmed


@pytest.mark.parametrize("changes", [1, 2])
@pytest.mark.parametrize("count", [3, 5])
async def test_a_replacement_survives_a_crash_of_all_after_each_step(make_members, count, changes):
    cluster = make_members(count)
    await cluster.bring_up()
    cluster.crash(B)
    cluster.wipe(B)
    await cluster.write(5)
    new = members.find_member(cluster.config, B)[1]
    new.peer, new.client, new.supervisor = (f"127.0.0.1:{free_port()}" for _ in range(3))
    async with doomed(cluster, B, changes) as membership:
        with suppress(Killed):
            await with_retries(membership.evict_strangers, 60)
    assert await voters(cluster) >= count - 1
    await cluster.write(5)
    cluster.crash(*cluster.members)
    await cluster.renew_client()
    await cluster.bring_up()
    assert await voters(cluster) == len(await cluster.seats()) == count
    assert await cluster.copy_of(B) == cluster.confirmed


async def test_one_of_five_rejoins_past_a_frozen_member(make_members):
    five = make_members(5)
    await five.bring_up()
    await five.write(5)
    *_, frozen, new = five.members
    five.signal(frozen, signal.SIGSTOP)
    five.crash(new)
    five.wipe(new)
    five.start(new)
    assert await five.copy_of(new) == five.confirmed


async def test_replace_refuses_to_remove_a_voter_that_the_majority_needs(trio):
    trio.crash(B)
    await trio.write(1)
    config = members.find_member(trio.config, C)
    config[1].peer, config[1].client = (f"127.0.0.1:{free_port()}" for _ in range(2))
    async with aclosing(RaftMembership(*config, None)) as membership:
        with pytest.raises(LedgerUnavailable, match=f"no majority without.*Start {B} first"):
            await with_retries(membership.evict_strangers, 3)
    await trio.write(1)
    assert await voters(trio) == 3


async def test_a_disk_rescued_at_a_new_address_is_joined_by_the_others(trio):
    await trio.write(5)
    await trio.copy_of(A)
    trio.crash(A, B, C)
    for name in (B, C):
        trio.wipe(name)
    members.find_member(trio.config, A)[1].peer = f"127.0.0.1:{free_port()}"
    members.force_start(trio.config, A, alone=True)
    await trio.bring_up()
    assert "no member to remove" in await members.replace(trio.config, A)
    assert await trio.copy_of(C) == trio.confirmed


async def test_a_force_start_lapses_when_the_outage_ends_by_itself(trio, until):
    trio.crash(B, C)
    members.force_start(trio.config, A, alone=True)
    await trio.bring_up(B, C)
    await until(lambda: not (trio.data / A / "force-start").exists())


async def test_a_force_start_does_nothing_beside_a_majority(trio):
    seats = {seat.id for seat in await trio.seats()}
    trio.crash(A)
    await trio.write(5)
    members.force_start(trio.config, A, alone=True)
    await trio.bring_up(A)
    assert await trio.copy_of(A) == trio.confirmed
    assert {seat.id for seat in await trio.seats()} == seats
    assert not (trio.data / A / "force-start").exists()


async def test_a_voter_whose_learners_mark_outlasted_its_promotion_still_counts(trio):
    given_up = (await trio.reports())[B].log
    trio.crash(B)
    trio.wipe(B)
    await trio.bring_up(B)
    await trio.write(5)
    await trio.copy_of(B)
    trio.crash(A, B, C)
    MemberFolder(trio.data / B).mark_learner(given_up)
    trio.wipe(C)
    await trio.bring_up()
    assert await trio.read() == trio.confirmed


async def test_a_file_with_another_number_of_members_is_refused(make_members):
    five = make_members(5)
    await five.bring_up()
    five.crash(*five.members)
    del five.config.ledgers[0].members[3:]
    with pytest.raises(ConfigError, match="has 5 members, and this file has 3"):
        await five.bring_up(A, B, C)


async def test_a_late_record_does_not_lower_a_members_mark(trio):
    trio.crash(B)
    for index in (10**9, 5):
        async with aclosing(
            RaftMembership(*members.find_member(trio.config, B), None)
        ) as membership:
            await with_retries(lambda index=index, it=membership: it.record(index), 60)
            assert (await with_retries(membership.barrier, 60)).recorded_index == 10**9
