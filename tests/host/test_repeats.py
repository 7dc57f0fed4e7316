"""A request that is repeated by a client of another release, which may send no notes."""

import pydantic
import pytest

from stoker.errors import Conflict
from stoker.host.storage.history import is_same_message, message_digest
from stoker.protocol import requests as rq
from stoker.workflow.encoding.clients import write_message
from tests.host.rig import simulated

PLAIN = b'"a"'
NOTED = b'{"$stoker":[{"literal":true}],"value":"a"}'
NOTED_OTHERWISE = b'{"$stoker":[{"literal":true,"fold":1}],"value":"a"}'
WITH_CLASS = b'{"$stoker":[{"literal":true},{"kinds":["shop:Tag"],"count":1}],"value":"a"}'


@pytest.mark.parametrize(("first", "again"), [(PLAIN, NOTED), (NOTED, PLAIN), (WITH_CLASS, NOTED)])
@simulated(hosts=1)
async def test_notes_that_only_one_try_has_make_no_conflict(c, first, again):
    await c.user.open("mirror", id="m")
    for request in (
        lambda value: rq.Open("s", "default", "once", b'{"label":%b}' % value),
        lambda value: rq.Send("m", "default", "1", value),
    ):
        for value in (first, again):
            await c.hosts["host-0"].ask(request(value))
        for other in (again.replace(b'"a"', b'"b"'), NOTED_OTHERWISE):
            with pytest.raises(Conflict):
                await c.hosts["host-0"].ask(request(other))


@simulated(hosts=1)
async def test_a_repeat_may_order_its_keys_anew_and_rename_its_classes(c):
    class Patch(pydantic.BaseModel):
        name: str = ""
        email: str = ""

    async def send(value):
        await c.hosts["host-0"].ask(rq.Send("m", "default", "1", write_message(value)))

    await c.user.open("mirror", id="m")
    await send({"a": Patch(name="a"), "b": Patch(email="b")})
    renamed = pydantic.create_model("Change", __base__=Patch, __module__="elsewhere")
    await send({"b": renamed(email="b"), "a": Patch(name="a")})
    with pytest.raises(Conflict):
        await send({"a": Patch(name="a"), "b": Patch(name="b")})
    with pytest.raises(Conflict):
        await send({"a": Patch(name="a", email=""), "b": Patch(email="b")})


def test_a_digest_that_format_3_stored_still_knows_its_message():
    stored = 488798267659839566  # Of `WITH_CLASS`, by 0.4.0.
    assert is_same_message(stored, message_digest(NOTED))
    assert not is_same_message(stored, message_digest(b'"b"'))
