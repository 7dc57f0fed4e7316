"""Checkpoints, forks and rewinds in a simulated cluster, and in a rehearsal, which must agree."""

import asyncio
import hashlib
import tempfile
from itertools import cycle
from random import Random

import pytest

import stoker
from stoker.host.core import checkpoints
from stoker.host.shards import compaction
from stoker.host.storage import files
from stoker.testing import Rehearsal
from stoker.workspace import layers
from stoker.workspace.directory import DurableDirectory
from tests.host.rig import blobs, crash_hosts, noise, reach, reach_state, simulated, turn
from tests.host.test_directories import crash_sandboxes, file_bytes
from tests.host.test_history_in_blobs import COMPACTED_S, SWEPT_S
from tests.sim.custody import watch_blobs
from tests.sim.evidence import Evidence

SIZE = 100_000


def content(seed):
    return Random(seed).randbytes(SIZE)


def picture(**seeds):
    """What `Disk.look` gives for files that were written with these seeds."""
    return {name: hashlib.sha256(content(seed)).hexdigest() for name, seed in seeds.items()}


def declare(app, on_failure="keep"):
    @app.stateful(directory=True, on_failure=on_failure)
    class Disk:
        def __init__(self, label: str = "") -> None:
            self.label = label

        async def put(self, name: str, seed: str, seconds: float = 0) -> None:
            path = stoker.directory() / name
            path.write_bytes(content(seed)) if seed else path.unlink(missing_ok=True)
            await asyncio.sleep(seconds)

        async def look(self) -> dict[str, str]:
            paths = stoker.directory().iterdir()
            return {it.name: hashlib.sha256(it.read_bytes()).hexdigest() for it in paths}

        async def called(self) -> str:
            return self.label

        def snapshot(self) -> str:
            return self.label

        def restore(self, saved: str) -> None:
            self.label = saved

    @app.agent
    async def branch(base: stoker.Checkpoint, name: str, seed: str) -> stoker.Checkpoint:
        copy = await Disk.fork(base)
        await copy.put(name, seed)
        return await copy.checkpoint()

    @app.agent
    async def inspect(base: stoker.Checkpoint, drops: bool = False) -> dict[str, str]:
        forking = Disk.fork(base)
        if drops:
            base.drop()
        return await (await forking).look()

    @app.agent
    async def borrow(disk: Disk, base: stoker.Checkpoint) -> stoker.Checkpoint:
        await disk.rewind(base)
        return await disk.checkpoint()

    async def obey(disk, marks, words):
        match words:
            case ["put", name, seed]:
                return await disk.put(name, seed)
            case ["mark", mark]:
                marks[mark] = await disk.checkpoint()
            case ["name", mark]:
                marks[mark] = await disk.checkpoint(mark)
            case ["race a checkpoint", mark, seconds]:
                making = disk.checkpoint(mark)
                await asyncio.sleep(float(seconds))
                return making.cancel()
            case ["branch", base, mark, name, seed]:
                marks[mark] = await branch(marks[base], name, seed)
            case ["borrow", base, mark]:
                marks[mark] = await borrow(disk, marks[base])
            case ["rewind", mark]:
                await disk.rewind(marks[mark])
                return await disk.look()
            case ["rewind and drop", mark]:
                disk.put("late", "late", 5)
                await asyncio.gather(disk.rewind(marks[mark]), marks[mark].drop())
                return await disk.look()
            case ["cancel a rewind", mark]:
                rewinding = disk.rewind(marks[mark])
                await asyncio.sleep(5)
                assert rewinding.cancel()
                return await disk.look()
            case ["inspect" | "inspect and drop" as verb, mark]:
                return await inspect(marks[mark], verb != "inspect")
            case ["drop beside", mark]:
                looking = inspect(marks[mark])
                await asyncio.sleep(5)
                await marks[mark].drop()
                return await looking
            case ["drop", mark]:
                await marks[mark].drop()
            case ["forge", mark, session, name]:
                marks[mark] = stoker.Checkpoint(session or stoker.info().session, name)
            case ["labels"]:
                copy = await Disk.fork(disk.checkpoint(), "the fork's")
                await disk.rewind(copy.checkpoint())
                return [await disk.called(), await copy.called()]
            case ["fail"]:
                raise stoker.Fail("on purpose")
            case _:
                return await disk.look()

    @app.agent
    async def keeper(marks: dict[str, stoker.Checkpoint] | None = None) -> None:
        disk, marks = Disk("the first's"), marks or {}
        while (words := await stoker.receive(list[str])) not in (["restart"], ["end"]):
            try:
                if words[0] == "take up":
                    disk = await Disk.kept(words[1], "a kept one", first=marks.get(words[-1]))
                stoker.emit(await obey(disk, marks, words))
            except stoker.CallFailed as error:
                stoker.emit(f"{error.kind}: {error.message}")
        stoker.emit(None)
        if words == ["restart"]:
            stoker.restart(marks)


@pytest.fixture(autouse=True)
def small_packs(monkeypatch):
    """So that a layer has several blobs."""
    for name in "PIECE_BYTES", "PACK_BYTES", "INLINE_BYTES_MAX", "MERGE_BYTES_MAX":
        monkeypatch.setattr(layers, name, SIZE // 2)


async def prepare(c, on_failure="keep"):
    declare(c.app, on_failure)
    c.folder, evidence = tempfile.TemporaryDirectory(), Evidence(float)
    c.config.directories, c.breaches = c.folder.name, evidence.mismatches
    for custody in watch_blobs(c, evidence):
        custody.follows_the_log = True
    await crash_hosts(c)
    await crash_sandboxes(c)


async def begin(c, on_failure="keep"):
    """Gives a function that has a new session obey its arguments."""
    await prepare(c, on_failure)
    c.session = await c.user.open("keeper")
    return lambda *words: turn(c.session, words)


async def play(do, upset):
    async def step(*words):
        await upset()
        return await do(*words)

    for words in ("put", "a", "1"), ("put", "b", "2"), ("mark", "base"), ("put", "a", "3"):
        assert await step(*words) is None
    assert await step("branch", "base", "side", "c", "4") is None
    assert await step("rewind", "side") == picture(a="1", b="2", c="4")
    assert await step("restart") is None
    assert await step("look") == {}
    assert await step("borrow", "side", "lent") is None
    assert await step("drop", "side") is None
    assert await step("rewind and drop", "base") == picture(a="1", b="2")
    assert await step("inspect and drop", "lent") == picture(a="1", b="2", c="4")
    assert await step("drop", "lent") is None
    assert await step("forge", "made up", "", "x") is await step("forge", "far", "b", "x") is None
    for words in ("inspect", "lent"), ("rewind", "base"), ("rewind", "made up"), ("inspect", "far"):
        assert (await step(*words)).endswith("has been dropped, or was never made")
    assert await step("drop", "far") == (
        "NotFound: the checkpoint 'x' is of the session 'b', which alone can drop it"
    )
    assert await step("look") == picture(a="1", b="2")
    assert await step("labels") == ["the first's", "the fork's"]
    for words in ("name", "latest"), ("put", "c", "5"), ("name", "latest"), ("put", "c", "6"):
        assert await step(*words) is None
    assert await step("take up", "main", "latest") == picture(a="1", b="2", c="5")
    assert await step("put", "a", "") is await step("restart") is None
    assert await step("take up", "main", "latest") == picture(b="2", c="5")
    assert await step("forge", "it", "", "main") is await step("put", "b", "") is None
    assert await step("inspect", "it") == picture(c="5")
    assert await step("drop", "it") is await step("put", "d", "7") is None
    assert await step("take up", "main", "nothing") == {}


@pytest.mark.parametrize("on_failure", ["keep", "undo"])
@pytest.mark.parametrize("crash", [False, True])
def test_a_rehearsal_forks_rewinds_and_drops(crash, on_failure):
    declare(app := stoker.App("checkpoints"), on_failure)
    rehearsal = Rehearsal(app, "keeper", crash=crash)

    async def do(*words):
        rehearsal.send(words)
        return rehearsal.events[-1]

    async def nothing(): ...

    with pytest.raises(StopIteration):  # It never waits, and a rehearsal runs its own loop.
        play(do, nothing).send(None)
    rehearsal.close()


@pytest.mark.parametrize("kills", [False, True])
@simulated(shards=1)
async def test_a_cluster_does_the_same_through_compactions_and_kills(c, kills):
    ages_s = cycle([0, 0, 0, 0, COMPACTED_S])

    async def upset():
        if kills:
            await asyncio.sleep(next(ages_s))
            await crash_hosts(c)
            await crash_sandboxes(c)

    await play(await begin(c, "keep" if kills else "undo"), upset)
    await c.session.delete()
    await reach(lambda: not blobs(c), within_s=COMPACTED_S)
    assert not c.breaches


@simulated(shards=1)
async def test_forks_store_only_their_changes_and_a_drop_frees_only_its_own(c):
    do = await begin(c)
    for name in "abcdefgh":
        await do("put", name, name)
    await do("mark", "base")
    await do("restart")
    await asyncio.sleep(COMPACTED_S)
    base = file_bytes(c)
    for _ in range(12):
        await do("inspect", "base")
        assert file_bytes(c) == base
    await do("branch", "base", "side", "z", "z")
    assert SIZE < file_bytes(c) - base < 2.1 * SIZE  # It may take in a small layer below.
    await do("drop", "side")
    await reach(lambda: file_bytes(c) == base, within_s=COMPACTED_S)
    await do("drop", "base")
    await reach(lambda: not file_bytes(c), within_s=COMPACTED_S)
    assert not c.breaches


async def outlast(c):
    """Checkpoints whose agents have ended, in a session that has failed, through a sweep."""
    do = await begin(c)
    await do("put", "a", "1")
    await do("mark", "base")
    await do("look", noise("so that compaction adds to its history, and rewrites none", 600_000))
    await asyncio.sleep(COMPACTED_S)
    await do("branch", "base", "side", "b", "2")
    await asyncio.sleep(COMPACTED_S)
    await crash_hosts(c)
    await c.session.send(["fail"])
    await reach_state(c.session, "failed")
    await asyncio.sleep(SWEPT_S)


@simulated(shards=1)
async def test_checkpoints_outlast_their_sessions_failure_but_not_its_deletion(c):
    await outlast(c)
    assert file_bytes(c) > 2 * SIZE and not c.breaches
    await c.session.delete()
    await reach(lambda: not blobs(c), within_s=COMPACTED_S)
    assert not c.breaches


def forget_kept_layers(patch):
    patch.setattr(files, "kept_layers", lambda history: ())


def compact_ended_agents_checkpoints_away(patch):
    needed = compaction._needed

    def careless(records, history):
        lost = [it for it in records if getattr(it, "holds", None) and it.agent != "0"]
        return [it for it in needed(records, history) if it not in lost]

    patch.setattr(compaction, "_needed", careless)


@pytest.mark.parametrize("sabotage", [forget_kept_layers, compact_ended_agents_checkpoints_away])
@simulated(shards=1)
async def test_the_check_of_custody_notices_a_lost_checkpoint(c, monkeypatch, sabotage):
    sabotage(monkeypatch)
    await outlast(c)
    assert {kind for kind, _ in c.breaches} == {"lost_blob"}


def slow_rewinds(patch, seconds):
    rewind = DurableDirectory.rewind

    async def slow(self, *roots):
        await asyncio.sleep(seconds)
        await rewind(self, *roots)

    patch.setattr(DurableDirectory, "rewind", slow)


@pytest.mark.parametrize("fault", ["none", "takeover"])
@simulated(shards=1)
async def test_a_drop_waits_for_another_agents_slow_fork(c, monkeypatch, fault):
    do = await begin(c)
    for words in ("put", "a", "1"), ("mark", "base"), ("restart",):
        await do(*words)
    slow_rewinds(monkeypatch, 2 * COMPACTED_S)
    await c.session.send(["drop beside", "base"])
    await asyncio.sleep(10)
    if fault == "takeover":
        await crash_hosts(c)
    await asyncio.sleep(2 * COMPACTED_S + 10)
    assert (await c.session.next_event()).value == picture(a="1")
    await reach(lambda: not file_bytes(c), within_s=COMPACTED_S)
    assert not c.breaches


@simulated(shards=1)
async def test_a_cancelled_rewind_changes_nothing(c, monkeypatch):
    do = await begin(c)
    for words in ("put", "a", "1"), ("mark", "base"), ("put", "a", "2"):
        await do(*words)
    save = DurableDirectory.save

    async def stall_once(self, *args):
        monkeypatch.setattr(DurableDirectory, "save", save)
        await asyncio.sleep(100)

    monkeypatch.setattr(DurableDirectory, "save", stall_once)
    assert await do("cancel a rewind", "base") == picture(a="2")
    await crash_sandboxes(c)
    assert [await do("look"), await do("rewind", "base")] == [picture(a="2"), picture(a="1")]


@simulated(shards=1)
async def test_checkpoints_count_against_a_sessions_limits_until_they_are_dropped(c, monkeypatch):
    do = await begin(c, "undo")
    monkeypatch.setattr(checkpoints, "CHECKPOINTS_MAX", 1)
    monkeypatch.setattr(checkpoints, "SESSION_BLOBS_MAX", 5)
    for words in ("put", "a", "1"), ("mark", "base"), ("restart",):
        assert await do(*words) is None
    assert "SESSION_BLOBS_MAX" in await do("put", "b", "2")
    assert "CHECKPOINTS_MAX" in await do("mark", "more")
    for words in ("drop", "base"), ("put", "b", "2"), ("mark", "more"):
        assert await do(*words) is None


@pytest.mark.parametrize("seed", range(3))
@simulated(shards=1)
async def test_every_checkpoint_restores_while_nodes_are_killed_at_any_moment(c, seed):
    do, rng, now, marks = await begin(c), Random(seed), {}, {}
    nodes = [node.name for node in c.config.nodes]

    async def kill():
        await asyncio.sleep(rng.expovariate(1 / rng.choice([0.003, 0.03])))
        await c.fault("kill", "host", rng.sample(nodes, rng.randint(1, len(nodes))), 0.5)

    for number in map(str, range(40)):
        old, name = rng.choice([*marks] or [""]), rng.choice("abcd")
        verbs = "branch", "borrow", "rewind", "rewind and drop", "inspect and drop", "restart"
        verb, expected = rng.choice(["put", "put", "mark", *(verbs if old else ())]), None
        if verb == "put":
            words, now = (name, number), now | {name: number}
        elif verb == "mark":
            words, marks[number] = (number,), now
        elif verb == "branch":
            words, marks[number] = (old, number, name, number), marks[old] | {name: number}
        elif verb == "borrow":
            words, now, marks[number] = (old, number), marks[old], marks[old]
        elif verb == "restart":
            words, now = (), {}
        else:
            words, expected = (old,), picture(**marks[old])
            now = marks[old] if "rewind" in verb else now
            if "drop" in verb:
                del marks[old]
        assert (await asyncio.gather(do(verb, *words), kill()))[0] == expected, (number, verb)
        await asyncio.sleep(COMPACTED_S if rng.random() < 0.1 else 8)
    for mark, seeds in marks.items():
        assert await do("inspect", mark) == picture(**seeds)
    await c.session.delete()
    await reach(lambda: not blobs(c), within_s=SWEPT_S)
    assert not c.breaches
