"""A disk that is rescued to another address can start alone, but never beside its original."""

import shutil

import pytest

from stoker.cluster import members
from stoker.errors import ConfigError
from stoker.ledger.supervisor.folder import MemberFolder
from tests.ledger import conftest as ledger_fixtures

make_members, trio = ledger_fixtures.make_members, ledger_fixtures.trio


async def test_it_starts_only_once_the_members_that_it_names_are_down(trio, make_members, until):
    await trio.write(5)
    await until(trio.stamped)
    await trio.stop()
    logs = {each: MemberFolder(trio.data / each).read_log() for each in trio.members}
    name = max(logs, key=lambda each: (logs[each].term, logs[each].index))
    copy = make_members()
    shutil.copytree(trio.data / name, copy.data / name)
    await trio.bring_up()
    with pytest.raises(ConfigError, match="is running"):
        members.force_start(copy.config, name, alone=True)
    trio.crash(*trio.members)
    with pytest.raises(ConfigError, match="only with --alone"):
        members.force_start(copy.config, name, alone=False)
    members.force_start(copy.config, name, alone=True)
    await copy.bring_up(name)
    assert await copy.read() == trio.confirmed
