"""A change of etcd either carries the ledger on, or is refused with its disks untouched."""

import contextlib
import os
import signal
from pathlib import Path

import pytest

from stoker.cluster.machine.local import Launch
from stoker.errors import ConfigError
from stoker.ledger.binary import Version, check_upgrade, etcd_version
from tests.needs import cannot_run

OLDER = Path(__file__).parents[2] / ".tools/etcd-older/bin/etcd"
B = "ledger-0-1"


def using(program):
    return Launch(env={"STOKER_ETCD": os.fspath(program)})


def script(path, text):
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o700)
    return path


@pytest.fixture
def two_versions(etcd):
    if not OLDER.exists() or etcd_version(etcd).series != (3, 5):
        cannot_run("needs etcd 3.5, and 3.4 from `scripts/get-etcd.sh older`")


@pytest.fixture
async def older(two_versions, make_members):
    trio = make_members()
    trio.launches = dict.fromkeys(trio.members, using(OLDER))
    await trio.bring_up()
    await trio.write(1100, size=2000)  # Past one of Raft's snapshots.
    assert await versions(trio) == {"3.4"}
    trio.launches = {}
    return trio


async def versions(trio):
    return {status.version[:3] for status in await trio.client.statuses(30)}


@pytest.mark.parametrize("at_once", [1, 3])
async def test_members_keep_their_disks_and_every_write(older, at_once):
    seats = [await older.member_id(name) for name in older.members]
    for first in range(0, 3, at_once):
        names = older.members[first : first + at_once]
        older.crash(*names)
        await older.bring_up(*names)
        await older.write(10)
    assert await versions(older) == {"3.5"}
    assert [await older.member_id(name) for name in older.members] == seats
    assert await older.read() == older.confirmed


async def test_etcd_may_be_replaced_under_a_running_supervisor(
    two_versions, make_members, etcd, tmp_path, until
):
    (program := tmp_path / "etcd").symlink_to(OLDER)
    trio = make_members()
    trio.launches = dict.fromkeys(trio.members, using(program))
    await trio.bring_up()
    seat = await trio.member_id(B)
    program.unlink()
    program.symlink_to(etcd)
    os.kill(trio.pids(B)[1], signal.SIGKILL)

    async def upgraded():
        status = await trio.client.channels[1].status()
        return status and status.version.startswith("3.5")

    await until(upgraded)
    assert await trio.member_id(B) == seat


async def keeps_its_seat_through_a_refusal(trio, program, cause, until):
    await until(trio.stamped)
    seat = await trio.member_id(B)
    trio.crash(B)
    trio.launches = {B: using(program)}
    with pytest.raises(ConfigError, match=cause):
        await trio.bring_up(B)
    trio.launches = {}
    await trio.bring_up(B)
    return await trio.member_id(B) == seat


async def test_an_older_etcd_is_refused(two_versions, trio, until):
    assert await keeps_its_seat_through_a_refusal(trio, OLDER, "cannot go back", until)


async def test_an_etcd_that_lacks_a_flag_is_refused(trio, etcd, tmp_path, until):
    renamed = f'exec {etcd} $(echo "$@" | sed s/--snapshot-count/--no-longer-known/)'
    program = script(tmp_path / "etcd", renamed)
    assert await keeps_its_seat_through_a_refusal(trio, program, "not defined: -no-longer", until)


async def test_an_older_etcd_does_not_give_up_a_seat_that_it_could_not_take_again(
    two_versions, trio, until
):
    trio.crash(B)
    trio.wipe(B)
    trio.launches = {B: using(OLDER)}
    trio.start(B)
    await until(lambda: trio.waits(B, "cannot join"))
    assert not (trio.data / B / "learner").exists()


@pytest.mark.parametrize(
    ("last", "version", "cause"),
    [
        ("3.5.16", "3.4.23", "cannot go back"),
        ("3.4.23", "3.6.0", "cannot skip"),
        ("3.6.9", "4.0.0", "cannot skip"),
        ("3.5.25", "3.6.9", "must run 3.5.26"),
        ("3.5.26", "3.6.9", None),
        ("3.6.10", "3.7.1", "must run 3.6.11 or a later 3.6 before 3.7"),
        ("3.6.11", "3.7.0", None),
        ("3.6.4", "3.6.9", None),
        ("3.7.0", "3.7.1", None),
        ("3.4.16", "3.5.16", None),
        ("3.5.30", "3.5.16", None),
    ],
)
def test_which_versions_may_follow_each_other(last, version, cause):
    with pytest.raises(ConfigError, match=cause) if cause else contextlib.nullcontext():
        assert check_upgrade(Path("disk"), Version.parse(last), Version.parse(version)) is None


@pytest.mark.parametrize(
    ("version", "cause"), [("3.3.27", "too old"), ("3.5.2", "lose writes"), ("3.5.6", "crashes")]
)
def test_an_unsafe_etcd_is_refused(tmp_path, version, cause):
    with pytest.raises(ConfigError, match=cause):
        etcd_version(str(script(tmp_path / "etcd", f"echo etcd Version: {version}")))
