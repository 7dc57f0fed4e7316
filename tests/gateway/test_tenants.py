"""One tenant cannot take, block or detect another's gateway sessions, nor learn of its prompts."""

from itertools import islice

import pytest

import stoker
from stoker.control.chats import Chats
from stoker.gateway.bodies import read_request
from stoker.gateway.ids import ClientIdentity, mark_of, session_id, spare_ids
from stoker.gateway.orders import AGENT
from stoker.protocol import requests as rq
from stoker.protocol.sharding import shard_of
from stoker.standins.server import FleetSpec, Served, serving
from stoker.standins.spec import ModelSpec
from stoker.standins.text import text
from tests.engines.mock import mocked, said
from tests.gateway.conftest import tenants_named
from tests.gateway.test_gateway import create, user

CALLERS = [
    ClientIdentity("ann", "ticket", "", ""),
    ClientIdentity("ann", "bob:ticket", "", ""),
    ClientIdentity("ann", "with spaces", "", ""),
    ClientIdentity("ann", "", "", "key"),
    ClientIdentity("bob:x", "ticket", "", ""),
]


async def probe(api, id):
    """All that the sessions API tells of an id."""
    session, told = api.session(id), []
    for attempt in (
        lambda: api.open("idle", id=id),
        lambda: api.open(AGENT, {"quiet_s": 300.0}, id=id),
        lambda: api.open("nonesuch", id=id),
        lambda: session.send("x"),
        *(session.status, session.timeline, session.cancel, session.close),
    ):
        with pytest.raises(stoker.StokerError) as error:
            await attempt()
        told.append(repr(error.value))
    return told


async def test_an_id_can_be_neither_taken_nor_detected(gateway):
    tenants = tenants_named("ann", "bob", "bob:x")
    async with (
        mocked() as mock,
        gateway(mock.url, tenants=tenants, keyed=True) as cluster,
        cluster.api("bob") as bob,
    ):
        for who in CALLERS:
            before = await probe(bob, session_id(who))
            await create(cluster.client(who.session, tenant=who.tenant), key=who.key)
            assert await probe(bob, session_id(who)) == before
            await cluster.host.ask(rq.Describe(session_id(who), who.tenant))
        for id in ("chat:42", "chat:user:42", "chat:bob:x:ticket", "chat:ann"):
            session = await bob.open("idle", id=id)
            await session.send("mine")
            assert await session.result() == "mine"


@pytest.mark.parametrize("taken", [1, 2])
@pytest.mark.parametrize("who", [CALLERS[0], CALLERS[3]])
async def test_an_id_that_was_taken_before_it_was_reserved_blocks_nobody(gateway, who, taken):
    ids = [session_id(who), next(spare_ids(session_id(who), 4))][:taken]
    async with mocked(said("one"), said("two")) as mock, gateway(mock.url) as cluster:
        for id in ids:
            await cluster.host.ask(rq.Open(id, "bob", "idle", b"{}"))
        first = await create(cluster.client(who.session), key="key")
        assert await create(cluster.client(who.session, host=1), key="key") == first
        found = await cluster.host.ask(rq.Describe(ids[0], who.tenant))
        assert found.agent == AGENT, "under its own id, it is found with any count of shards"
        async with cluster.api("bob") as bob:
            session = await bob.open("idle", id=ids[0])
            await session.send("still mine")
            assert await session.result() == "still mine"


@pytest.mark.parametrize("taken", [1, 2])
@pytest.mark.parametrize("shards", [1, 4], ids=["restored into more shards", "upgraded"])
async def test_a_session_that_an_earlier_release_gave_a_spare_id_is_found(gateway, taken, shards):
    name = session_id(CALLERS[0])
    *others, own = name, *islice(spare_ids(name, shards), taken)
    async with mocked(said("one")) as mock, gateway(mock.url) as cluster:
        for id in others:
            await cluster.host.ask(rq.Open(id, "bob", "idle", b"{}"))
        await cluster.host.ask(rq.Open(own, "ann", AGENT, b'{"quiet_s":300.0}'))
        await create(cluster.client("ticket"), key="key")
        assert (await cluster.host.ask(rq.Describe(own, "ann"))).events


async def test_so_is_one_in_another_shard_whose_id_has_since_been_freed(gateway):
    name = session_id(CALLERS[0])
    own = next(it for it in islice(spare_ids(name, 1), 4) if shard_of(it, 4) != shard_of(name, 4))
    async with mocked(said("one")) as mock, gateway(mock.url, earlier_ids={1: {mark_of(own)}}) as c:
        await c.host.ask(rq.Open(own, "ann", AGENT, b'{"quiet_s":300.0}'))
        await create(c.client("ticket"), key="key")
        assert (await c.host.ask(rq.Describe(own, "ann"))).events


@pytest.mark.parametrize("shards", [1, 4, 64])
def test_spare_ids_are_on_the_same_host_so_that_a_split_hides_neither(shards):
    for id in (f"chat:ann:{n}" for n in range(20)):
        ids = {id, *islice(spare_ids(id, shards), 3)}
        assert len(ids) == 4 and len({shard_of(each, shards) for each in ids}) == 1


async def test_a_tenant_cannot_write_to_the_gateways_agent_itself(gateway):
    async with (
        mocked() as mock,
        gateway(mock.url, keyed=True) as cluster,
        cluster.api("ann") as ann,
    ):
        await create(cluster.client("s"))
        with pytest.raises(stoker.Forbidden):
            await ann.session("chat:ann:s").send({"type": "Abort", "id": "x"})
        with pytest.raises(stoker.Forbidden):
            await ann.open(AGENT, {"quiet_s": 1}, id="mine")
        assert (await ann.session("chat:ann:s").status()).events == 1


@pytest.mark.parametrize(
    ("engine", "names", "hits"),
    [
        ("standin", ["ann", "bob"], [False, True, False, True]),
        ("openai", ["ann", "bob"], [None] * 4),
        ("openai", ["ann"], [False, True]),
    ],
)
async def test_cached_tokens_tell_nothing_of_another_tenant(gateway, keyed, engine, names, hits):
    fleet, seen = FleetSpec([Served("m", spec=ModelSpec(block_tokens=16, time_factor=0.01))]), []
    async with (
        serving(fleet) as urls,
        gateway(urls["m"], tenants=tenants_named(*names), engine=engine, keyed=keyed) as cluster,
    ):
        for tenant in names:
            client, secret = cluster.client("s", tenant=tenant), user(text("secret", 200))
            whole = await create(client, secret, extra_body={"cache_salt": "the same"})
            stream = await create(
                client, secret, stream=True, stream_options={"include_usage": True}
            )
            for reply in (whole, [chunk async for chunk in stream][-1]):
                details = reply.usage.prompt_tokens_details
                seen.append(details and details.cached_tokens > 0)
            if keyed:
                async with cluster.api(tenant) as api:
                    turn = (await api.session(f"chat:{tenant}:s").timeline()).turn
                counts = [each.cached_tokens for each in turn.futures if each.kind == "model"]
                assert [count is None for count in counts] == [hits[0] is None]
    assert seen == hits


async def test_placement_cannot_match_one_tenants_prompt_with_anothers(gateway, keyed, monkeypatch):
    """Policies know a prefix by its digest, and a tenant's timeline names the server."""
    digests, extend = [], Chats.extend

    def noting(self, *args, **options):
        transcript = extend(self, *args, **options)
        digests.append(transcript.digests[1])
        return transcript

    monkeypatch.setattr(Chats, "extend", noting)
    async with mocked() as mock, gateway(mock.url, keyed=keyed) as cluster:
        for tenant in ("ann", "ann", "bob"):
            await create(cluster.client(tenant=tenant))
    assert digests[0] == digests[1] != digests[2]


@pytest.mark.parametrize("name", [b"uuid", rb"\u0075uid", rb"uui\u0064"])
def test_cached_media_cannot_be_named_where_there_are_other_tenants(name):
    body = b'{"model":"m","messages":[{"role":"user","content":["a",{"image_url":null,"%b":"1"}]}]}'
    with pytest.raises(stoker.BadRequest, match="`uuid`"):
        read_request(body % name, shared=True)
    read_request(body % name)
    read_request(body.replace(b'"1"', b"null") % name, shared=True)
