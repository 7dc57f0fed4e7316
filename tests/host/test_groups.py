"""A group's sessions share a shard, so one host lists them. Labels select among any sessions."""

import asyncio

import pytest

import stoker
from stoker.errors import Refused
from stoker.protocol.sharding import shard_of
from tests.host.rig import crash_hosts, reach_state, simulated, turn


async def ids(c, **query):
    return [each.id for each in await c.user.list(**query)]


@pytest.mark.parametrize("cells", [1, 2])
def test_a_group_is_listed_by_recency_from_memory_logs_and_rows(cells, monkeypatch):
    monkeypatch.setattr("stoker.client.asynchronous.PAGE_SESSIONS_MAX", 2)

    @simulated(hosts=3, shards=16, cells=cells)
    async def story(c):
        for id, tenant in ("u1", "a"), ("u10,x", "a"), ("u1,0", "b"):
            await c.user.open("mirror", id=id, tenant=tenant)
        mine = {"group": "u1", "tenant": "a"}
        sessions = [
            await c.user.open("mirror", id=f"n{n}", labels={"odd": str(n % 2), "t": "é &"}, **mine)
            for n in range(5)
        ]
        assert len({shard_of(each.id, 4096) for each in sessions}) == 1
        for number in 3, 0, 4, 1, 2:
            await turn(sessions[number], "hello")
        for idle_s in 0, 0, 200:
            await asyncio.sleep(idle_s)
            latest = await ids(c, order="updated", **mine)
            assert latest == [f"u1,n{n}" for n in (2, 1, 4, 0, 3)]
            assert await ids(c, **mine) == sorted(latest)
            assert await ids(c, labels={"odd": "1", "t": "é &"}, **mine) == ["u1,n1", "u1,n3"]
            assert await ids(c, labels={"odd": "1"}, order="updated") == ["u1,n1", "u1,n3"]
            assert await ids(c, group="u1", tenant="b") == ["u1,0"]
            assert (await sessions[1].status()).labels == {"odd": "1", "t": "é &"}
            await crash_hosts(c)

    story()


@simulated()
async def test_opening_again_needs_the_same_labels(c):
    first = await c.user.open("mirror", id="s", group="g", labels={"a": "1"})
    assert (await c.user.open("mirror", id=first.id, group="g", labels={"a": "1"})).id == "g,s"
    for other in {"labels": {"a": "2"}}, {"labels": {"a": "1"}, "keep": True}:
        with pytest.raises(stoker.Conflict):
            await c.user.open("mirror", id="g,s", **other)


@pytest.mark.parametrize(
    "options",
    [
        {"id": "a,b,c"}, {"id": ",a"}, {"id": "a,"}, {"group": "a,b"}, {"group": "a", "id": "b,c"},
        {"labels": {"a b": "c"}}, {"labels": {"a": 1}}, {"labels": {"a": "\ud800"}},
        {"labels": {"a": "x" * 2000}},
    ],
    ids=ascii,
)  # fmt: skip
@simulated()
async def test_bad_groups_and_labels_are_refused(c, options):
    with pytest.raises((stoker.BadRequest, stoker.TooLarge)):
        await c.user.open("mirror", **options)


@simulated(shards=1)
async def test_a_group_has_a_limit_on_working_sessions(c, monkeypatch):
    monkeypatch.setattr("stoker.host.serving.groups.GROUP_WORKING_MAX", 3)
    now = asyncio.get_running_loop().time
    await reach_state(idle := await c.user.open("mirror", group="g"), "waiting")
    busy = [await c.user.open("sleeper", {"seconds": 20}, group="g") for _ in range(3)]
    began_s = now()
    with pytest.raises(Refused, match="'g' has 3 sessions at work"):
        await c.user.open("mirror", group="g", wait=False)
    for other in {"group": "h"}, {"group": "g", "tenant": "other"}, {}:
        assert await turn(await c.user.open("mirror", wait=False, **other), 1) == 1
    await busy[0].send("a working session takes messages")
    assert now() < began_s + 5
    assert await turn(idle, "waits for room") == "waits for room"
    assert now() > began_s + 15


@simulated(idle_expiry_s=300, retention_s=300)
async def test_a_kept_session_never_expires(c):
    for keep in True, False:
        await c.user.open("mirror", id=f"waits-{keep}", keep=keep)
        await c.user.open("once", id=f"ends-{keep}", keep=keep)
    await asyncio.sleep(1500)
    assert [(each.id, each.state) for each in await c.user.list()] == [
        ("ends-True", "done"),
        ("waits-True", "waiting"),
    ]
