"""Checkpoints that other sessions, other cells and clients use, under the check of custody."""

import asyncio
import hashlib
from random import Random

import pytest

import stoker
from stoker.blobs.memory import MemoryBlobs
from stoker.blobs.names import body_of, is_link
from stoker.host.core import checkpoints
from stoker.host.files import borrowing
from stoker.host.storage import blobs as shard_blobs
from stoker.host.storage import files
from stoker.protocol import files as wire
from tests.host.rig import blobs, crash_hosts, reach, reach_state, simulated, turn
from tests.host.test_checkpoints import (
    SIZE,
    begin,
    content,
    picture,
    prepare,
    slow_rewinds,
    small_packs,  # noqa: F401
)
from tests.host.test_directories import crash_sandboxes
from tests.host.test_history_in_blobs import COMPACTED_S, SWEPT_S
from tests.sim.custody import WatchedBlobs

ABSENT = "has been dropped, or was never made"
BASE = picture(a="1", b="2")


def used_bytes(c, cell=0):
    held = c.ledgers[cell].store.blobs.items
    return sum({body_of(name): len(data) for name, data in held.items() if body_of(name)}.values())


async def template(c, id="image", **options):
    session = await c.user.open("keeper", id=id, keep=True, **options)
    for words in ("put", "a", "1"), ("put", "b", "2"), ("name", "latest"), ("end",):
        assert await turn(session, words) is None
    await session.result()
    return session


async def user_of(c, id, source="image", name="latest", **options):
    marks = {"it": stoker.Checkpoint(source, name)}
    return await c.user.open("keeper", {"marks": marks}, id=id, **options)


async def seen_from_outside(session, name):
    files = session.files(name)
    paths = [each.path for each in await files.list()]
    return {path: hashlib.sha256(await files.read(path)).hexdigest() for path in paths}


def kinds(c):
    return {kind for kind, _ in c.breaches}


async def outlive_the_origin(c):
    await prepare(c)
    origin, user = await template(c), await user_of(c, "user")
    assert await turn(user, ["take up", "main", "it"]) == BASE
    await asyncio.sleep(COMPACTED_S)
    await origin.delete()
    await crash_hosts(c)
    await asyncio.sleep(SWEPT_S)
    return user


@simulated()
async def test_sessions_share_a_template_and_each_frees_only_its_own(c):
    await prepare(c)
    origin = await template(c)
    await asyncio.sleep(COMPACTED_S)
    one_copy, users = used_bytes(c), [await user_of(c, f"user-{n}") for n in range(12)]
    for user in users:
        assert await turn(user, ["take up", "main", "it"]) == BASE
        assert await turn(user, ["inspect", "it"]) == BASE
    await asyncio.sleep(COMPACTED_S)
    own = sum(map(bool, map(body_of, blobs(c)))) - sum(map(is_link, blobs(c)))
    assert used_bytes(c) == one_copy and sum(map(is_link, blobs(c))) == 12 * own
    charged = [it._space._accounts.blobs.chunks.total for it in c.hosts.values()]
    assert all(one_copy < each < (len(c.hosts) + 1.5) * one_copy for each in charged)
    await asyncio.gather(origin.delete(), *(user.delete() for user in users[1:]))
    await crash_sandboxes(c)
    await asyncio.sleep(SWEPT_S)
    assert await turn(users[0], ["look"]) == BASE
    assert (await turn(users[0], ["inspect", "it"])).endswith(ABSENT)
    await users[0].delete()
    await reach(lambda: not blobs(c), within_s=COMPACTED_S)
    await reach(lambda: not any(it._space._accounts.blobs.chunks.total for it in c.hosts.values()))
    assert not c.breaches


def confirm_links_unmade(patch):
    async def link(self, names): ...

    patch.setattr(WatchedBlobs, "link", link)


def use_the_origins_names(patch):
    def name_link(self, uid, body):
        return f"{self._shard}/{body}"

    patch.setattr(shard_blobs.ShardBlobs, "name_link", name_link)


def free_links_as_unneeded(patch):
    of_layers = files.of_layers
    patch.setattr(files, "of_layers", lambda a, b: of_layers([n for n in a if not is_link(n)], b))


def delete_a_body_with_its_first_name(patch):
    delete = MemoryBlobs.delete

    async def careless(self, names, check=None):
        bodies = {body_of(name) for name in names} - {""}
        await delete(self, [*names, *(it for it in self.items if body_of(it) in bodies)], check)

    patch.setattr(MemoryBlobs, "delete", careless)


@pytest.mark.parametrize(
    ("sabotage", "breach"),
    [
        (lambda patch: None, None),
        (use_the_origins_names, "shared_name"),
        (confirm_links_unmade, "early_name"),
        (free_links_as_unneeded, "lost_blob"),
        (delete_a_body_with_its_first_name, "lost_blob"),
    ],
)
@simulated(shards=1)
async def test_the_check_of_custody_notices_each_rule_for_links(c, monkeypatch, sabotage, breach):
    sabotage(monkeypatch)
    await outlive_the_origin(c)
    assert breach in kinds(c) if breach else not c.breaches


@pytest.mark.parametrize("is_sabotaged", [False, True])
@simulated(shards=1)
async def test_no_tenant_takes_anothers_files(c, monkeypatch, is_sabotaged):
    await prepare(c)
    await template(c, tenant="theirs")
    if is_sabotaged:
        locate = borrowing.rq.LocateFiles
        asks = type("Asks", (), {"LocateFiles": lambda id, _, name: locate(id, None, name)})
        asks.CREDENTIAL = borrowing.rq.CREDENTIAL
        monkeypatch.setattr(borrowing, "rq", asks)
    for n, source in enumerate(["image", "image~theirs"]):
        thief = await user_of(c, f"thief-{n}", source, tenant="ours")
        said = await turn(thief, ["rewind", "it"])
        if is_sabotaged:
            assert kinds(c) == {"foreign_blob"}
            return
        assert said.endswith(ABSENT)
        with pytest.raises(stoker.NotFound):
            await thief.keep("loot", stoker.Checkpoint(source, "latest"))
    with pytest.raises(stoker.NotFound):
        await c.user.session("image", tenant="ours").files("latest").read("a")
    assert not c.breaches


@pytest.mark.parametrize("fault", ["none", "takeover", "sabotage"])
@pytest.mark.parametrize("source", ["own", "another's"])
@simulated(shards=1)
async def test_a_slow_fork_keeps_its_files_while_their_name_goes(c, monkeypatch, source, fault):
    do = await begin(c)
    for words in ("put", "a", "1"), ("name", "latest"), ("restart",):
        await do(*words)
    user = c.session if source == "own" else await user_of(c, "user", c.session.id)
    slow_rewinds(monkeypatch, 2 * COMPACTED_S)
    if fault == "sabotage":
        unpinned = lambda history: (n for it in history.kept.values() for n in it.layers)  # noqa: E731
        monkeypatch.setattr(files, "kept_layers", unpinned)
    await user.send(["inspect", "latest" if source == "own" else "it"])
    await asyncio.sleep(10)
    await c.session.files("latest").drop()
    if fault == "takeover":
        await crash_hosts(c)
    await asyncio.sleep(2 * COMPACTED_S + 10)
    if fault == "sabotage":
        assert kinds(c) == {"lost_blob"}
        return await reach_state(user, "parked")
    assert (await user.next_event()).value == picture(a="1")
    await reach(lambda: not used_bytes(c), within_s=COMPACTED_S)
    assert not c.breaches


@simulated(shards=1)
async def test_links_that_no_commit_names_are_swept(c, monkeypatch):
    await prepare(c)
    origin, user, link = await template(c), await user_of(c, "user"), WatchedBlobs.link

    async def link_and_stall(self, names):
        monkeypatch.setattr(WatchedBlobs, "link", link)
        await link(self, names)
        await asyncio.sleep(1000)

    monkeypatch.setattr(WatchedBlobs, "link", link_and_stall)
    await user.send(["rewind", "it"])
    await reach(lambda: any(map(is_link, blobs(c))))
    await crash_hosts(c)
    assert (await user.next_event()).value == BASE
    await asyncio.gather(origin.delete(), user.delete())
    await reach(lambda: not blobs(c), within_s=SWEPT_S)
    assert not c.breaches


@simulated(shards=1)
async def test_forks_count_a_blob_once_against_their_sessions_limit(c, monkeypatch):
    do = await begin(c)
    for words in ("put", "a", "1"), ("mark", "base"):
        await do(*words)
    monkeypatch.setattr(checkpoints, "SESSION_BLOBS_MAX", 9)
    for number in range(4):
        assert await do("take up", f"copy-{number}", "base") == picture(a="1")
    assert await do("put", "b", "2") is None


@simulated(shards=1)
async def test_a_checkpoint_is_kept_only_if_its_agent_gets_it(c):
    do, outcomes = await begin(c), set()
    await do("put", "a", "1")
    for step in range(1, 120):
        was_cancelled = await do("race a checkpoint", f"n{step}", str(step / 5000))
        await asyncio.sleep(1)
        names = [each.name for each in await c.session.checkpoints()]
        assert (f"n{step}" in names) != was_cancelled
        outcomes.add(was_cancelled)
    assert outcomes == {False, True}


@pytest.mark.parametrize("state", ["waiting", "parked", "failed"])
@simulated(shards=1)
async def test_a_client_reads_the_files_of_a_session_that_it_does_not_load(c, state):
    do = await begin(c)
    for words in ("put", "a", "1"), ("mark", "m"), ("take up", "main", "m"), ("put", "b", "2"):
        await do(*words)
    if state != "waiting":
        await c.session.send(
            ["fail"] if state == "failed" else ["race a checkpoint", "x", "no number"]
        )
    await reach_state(c.session, state)
    await asyncio.sleep(2 * COMPACTED_S)
    loads = lambda: sum(it.stats().counters.get("sessions_loaded", 0) for it in c.hosts.values())  # noqa: E731
    session, before, stored = c.user.session(c.session.id), loads(), set(blobs(c))
    names = [each.name for each in await session.checkpoints()]
    assert ("Disk@0:0" in names) == (state != "failed") and len(names) == 2 + (state != "failed")
    assert await seen_from_outside(session, "main") == BASE
    for name in set(names) - {"main"}:
        assert await seen_from_outside(session, name) == picture(a="1")
    await asyncio.sleep(COMPACTED_S)
    assert (loads(), set(blobs(c))) == (before, stored)


@pytest.mark.parametrize("size", [0, 10, SIZE, 5 * SIZE // 2, 3 * SIZE])
@simulated(shards=1)
async def test_an_upload_to_an_ended_session_can_be_read_forked_and_dropped(c, monkeypatch, size):
    for module in "host.files.service", "client.files":
        monkeypatch.setattr(f"stoker.{module}.UPLOAD_PART_BYTES", SIZE)
        monkeypatch.setattr(f"stoker.{module}.READ_PART_BYTES", SIZE // 3)
    await prepare(c)
    origin, data = await template(c), Random(size).randbytes(size)
    file = await origin.upload(data, path="shot.png", name="latest")
    digest = hashlib.sha256(data).hexdigest()
    assert file == stoker.File("image", "latest", "shot.png", size, "image/png", digest)
    await crash_hosts(c)
    await asyncio.sleep(SWEPT_S)
    assert [each.name for each in await origin.checkpoints()] == ["latest"]
    assert await origin.files("latest").read("shot.png") == data
    user = await user_of(c, "user")
    assert await turn(user, ["inspect", "it"]) == {"shot.png": hashlib.sha256(data).hexdigest()}
    await origin.files("latest").drop()
    await reach(lambda: not used_bytes(c), within_s=COMPACTED_S)
    assert not c.breaches


@simulated(shards=1)
async def test_a_late_copy_of_a_change_does_nothing(c):
    await prepare(c)
    origin, host = await template(c), next(iter(c.hosts.values()))
    late = borrowing.rq.WriteFile("image", None, "note", "a", 0, b"old", "first")
    await host.ask(late)
    await origin.upload(b"new", path="a", name="note")
    await host.ask(late)
    assert await origin.files("note").read("a") == b"new"
    with pytest.raises(stoker.Conflict):
        await host.ask(
            borrowing.rq.WriteFile("image", None, "note", "a", wire.UPLOAD_PART_BYTES, b"")
        )


@pytest.mark.parametrize("seed", range(3))
@simulated()
async def test_every_name_keeps_its_files_while_nodes_are_killed_and_origins_go(c, seed):
    await prepare(c)
    rng, nodes = Random(seed), [node.name for node in c.config.nodes]
    sessions, kept = {"image": await template(c)}, {("image", "latest"): {"a": "1", "b": "2"}}

    async def kill():
        await asyncio.sleep(rng.expovariate(1 / rng.choice([0.003, 0.03])))
        await c.fault("kill", "host", rng.sample(nodes, rng.randint(1, len(nodes))), 0.5)

    async def act(number):
        (id, name), verb = rng.choice([*kept]), rng.choice(["fork", "fork", "keep", "up", "delete"])
        if verb == "fork":
            sessions[number] = user = await user_of(c, number, id, name)
            assert await turn(user, ["take up", "main", "it"]) == picture(**kept[id, name])
            await turn(user, ["put", path := rng.choice("abcd"), number])
            kept[number, "main"] = kept[id, name] | {path: number}
        elif verb == "keep":
            other = rng.choice([*sessions])
            await sessions[other].keep("copy", stoker.Checkpoint(id, name))
            kept[other, "copy"] = kept[id, name]
        elif verb == "up":
            await sessions[id].upload(content(number), path="u", name=name)
            kept[id, name] = {"u": number}
        elif len(sessions) > 1:
            await sessions.pop(id).delete()
            for key in [key for key in kept if key[0] == id]:
                del kept[key]

    for number in map(str, range(30)):
        await asyncio.gather(act(number), kill())
        await asyncio.sleep(COMPACTED_S if rng.random() < 0.1 else 8)
    for (id, name), seeds in kept.items():
        assert await seen_from_outside(sessions[id], name) == picture(**seeds)
    await asyncio.gather(*(each.delete() for each in sessions.values()))
    await reach(lambda: not blobs(c), within_s=SWEPT_S)
    assert not c.breaches


@pytest.mark.parametrize("takeover", [False, True])
@simulated(hosts=1)
async def test_links_count_against_the_quota_from_their_commit_until_their_deletion(c, takeover):
    def charged():
        return c.hosts["host-0"]._space._accounts.blobs.chunks.total

    await prepare(c)
    await template(c)
    await asyncio.sleep(COMPACTED_S)
    once = charged()
    for lasts_s in 0, COMPACTED_S:
        await turn(user := await user_of(c, f"user-{lasts_s:.0f}"), ["take up", "main", "it"])
        if takeover:
            await crash_hosts(c)
            await user.status()
        for wait_s in 5, lasts_s:
            await asyncio.sleep(wait_s)
            assert 1.8 * once < charged() < 2.2 * once
        await user.delete()
        await asyncio.sleep(5)
        assert charged() < 1.1 * once
