"""A call that fails takes its programs out of the shell, and spares the shell and older ones."""

import asyncio

import pytest

import stoker
from tests.needs import require_bubblewrap
from tests.workspace.boxes_app import app, previewer
from tests.workspace.test_objects import local_cluster


def expected(is_first):
    return stoker.Output(0, "yes\n" + "700" * (not is_first))


@pytest.mark.parametrize("is_first", [True, False])
def test_in_a_rehearsal(rehearse, is_first):
    require_bubblewrap()
    session = rehearse(app, previewer, {"is_first": is_first}, crash=False)
    assert session.result == expected(is_first)


async def test_on_a_cluster(tmp_path):
    require_bubblewrap()
    async with local_cluster(tmp_path) as cluster, stoker.AsyncClient(cluster.urls) as client:
        for is_first in True, False:
            session = await client.open("previewer", {"is_first": is_first})
            result = await asyncio.wait_for(session.result(stoker.Output), 60)
            assert result == expected(is_first)
