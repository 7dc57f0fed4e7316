"""A new token reaches its caller, and works at a host that has yet to hear of it."""

import pickle

import pytest

from stoker.client import AsyncClient, PartialListing, SessionFailed, TokenInDoubt
from stoker.client.operations import new_token
from stoker.errors import Refused, Unauthorized, Unavailable
from stoker.settings import Tenants
from tests.api.rig import TENANTS, TOKENS, Meddling, running
from tests.host.rig import simulated


def table_of(rig) -> Tenants:
    """The tenants of the rig's latest front."""
    return rig.ctx.tenants.verify.__self__


@pytest.mark.parametrize("lands", [True, False])
async def test_a_lost_reply_does_not_lose_the_token(lands):
    async def lose_reply(request, ask):
        if not hasattr(request, "change"):
            return await ask(request)
        if lands:
            table_of(rig).by_digest.clear()
            table_of(rig).by_digest[request.change.token_sha256] = "ops"
        raise Unavailable("the reply was lost")

    async with running() as rig:
        url = await rig.front(Meddling(rig.host, lose_reply), tenants=TENANTS)
        async with AsyncClient(url, token=TOKENS["ops"], timeout_s=0.1) as client:
            if lands:
                assert (await client.issue_token("ops")).startswith("stk_")
                return
            with pytest.raises(TokenInDoubt) as raised:
                await client.issue_token("ops")
            assert raised.value.token.startswith("stk_")


async def test_an_unknown_token_is_refused_only_after_asking_the_ledger():
    token, digest = new_token()

    async def cut_off():
        raise Unavailable("no ledger")

    async def learn():
        table_of(rig).by_digest[digest] = "ann"

    async with running() as rig:
        url = await rig.front(tenants=TENANTS)
        table_of(rig).catch_up = cut_off
        async with AsyncClient(url, token=token, timeout_s=0.1) as client:
            with pytest.raises(Unavailable):
                await client.list()
        table_of(rig).catch_up = learn
        async with AsyncClient(url, token=token) as client:
            assert await client.list() == []
        async with AsyncClient(url, token="wrong") as client:
            with pytest.raises(Unauthorized):
                await client.list()


@simulated(hosts=1)
async def test_errors_survive_pickling(c):
    failed = SessionFailed(await (await c.user.open("mirror")).close())
    doubt = TokenInDoubt("lost")
    doubt.token = "stk_1"
    for error in (failed, doubt, PartialListing([failed.status], [1]), Refused("full", 2, "t")):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
