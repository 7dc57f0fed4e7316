"""A request that is repeated by a client of another release, which may send no notes."""

import pytest

from stoker.errors import Conflict
from stoker.protocol import requests as rq
from tests.host.rig import simulated

PLAIN = b'"a"'
NOTED = b'{"$stoker":[{"literal":true}],"value":"a"}'
NOTED_OTHERWISE = b'{"$stoker":[{"literal":true,"fold":1}],"value":"a"}'


@pytest.mark.parametrize(("first", "again"), [(PLAIN, NOTED), (NOTED, PLAIN)])
@simulated(hosts=1)
async def test_notes_that_only_one_try_has_make_no_conflict(c, first, again):
    await c.user.open("mirror", id="m")
    for request in (
        lambda value: rq.Open("s", "default", "once", b'{"label":%b}' % value),
        lambda value: rq.Send("m", "default", "1", value),
    ):
        for value in (first, again):
            await c.hosts["host-0"].ask(request(value))
        others = [again.replace(b'"a"', b'"b"'), *[NOTED_OTHERWISE] * (first == NOTED)]
        for other in others:
            with pytest.raises(Conflict):
                await c.hosts["host-0"].ask(request(other))
