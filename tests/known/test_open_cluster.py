"""Open bugs of cells, backups and the operator's commands."""

import asyncio
from contextlib import suppress
from itertools import islice

import pytest
from msgspec.structs import replace

from stoker import sim
from stoker.cluster.configuration.starter import spread
from stoker.cluster.configuration.validation import validate
from stoker.config import InstanceConfig
from stoker.errors import ConfigError
from stoker.gateway.ids import spare_ids
from stoker.observe.logs import redact
from tests.cells.test_growing import add, first_cell
from tests.host.rig import crash_hosts, turn
from tests.host.test_unreadable import replaced


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("nobody can tell which sandboxes a damaged shard holds, so it never moves")
def test_a_cell_with_a_damaged_shard_can_be_retired():
    async def main():
        async with first_cell(shards=1) as c:
            await turn(await c.user.open("counter"), 1)
            with replaced(c, b"log/0000/", b"\x02\x01"):
                await crash_hosts(c)
                await add(c, 1)
                with suppress(TimeoutError):
                    await asyncio.wait_for(c.growth.retire(0, print), 60)
            return (await c.growth.survey()).retired

    assert sim.run(main()) == {0}


@open_bug("only the first spare id is tried once the id is free, and it depends on the shards")
def test_a_spare_id_is_the_same_with_more_shards():
    assert [*islice(spare_ids("chat:a:b", 2), 3)] == [*islice(spare_ids("chat:a:b", 64), 3)]


@open_bug("the file's servers are compared only by name")
def test_a_file_may_not_list_one_server_twice_in_a_pool():
    server = InstanceConfig(name="a", pool="llm", url="http://127.0.0.1:8000")
    config = spread("app", [f"127.0.0.{n}" for n in "123"], [server, replace(server, name="b")], 1)
    try:
        validate(config)
    except ConfigError:
        return
    raise AssertionError("it was accepted")


@open_bug("the same text is also a server's address and a path")
def test_a_web_password_that_reads_as_a_port_and_a_path_is_blanked():
    assert "abcd" not in redact("http://me:1234/abcd@proxy")
