"""A workspace's checkpoints on real processes, and what a rewind does to its disk."""

import asyncio
import os
from pathlib import Path

import pytest

import stoker
from stoker.blobs.memory import MemoryBlobs
from stoker.blobs.names import layer_prefix
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.protocol.outcomes import OK, Result, Timing, manifest_in
from stoker.testing import Rehearsal
from stoker.workspace.bases import Bases
from stoker.workspace.directory import MANY_PATHS, DurableDirectory
from stoker.workspace.folders import path_for
from stoker.workspace.threads import on_the_spot
from tests.workspace import forks_app

FILL = (
    "mkdir -p src/deep empty __pycache__; head -c 3000000 /dev/urandom > src/big; echo 1 > src/one;"
    "ln src/one twin; ln -s src/big link; echo x > src/deep/x; chmod 500 src/deep;"
    "touch __pycache__/cached"
)
SPOIL = (
    "echo 2 >> twin; chmod 700 src/deep; rm -r src/deep link; mkdir link; touch src/deep new;"
    "rmdir empty; export LOST=1; (while :; do date >> noise; sleep 0.01; done &)"
)


async def test_real_workspaces_fork_rewind_and_survive_the_loss_of_everything(tmp_path):
    base = ClusterConfig(app=forks_app.__file__, data=f"{tmp_path}/data", directories=str(tmp_path))
    config = plan(base, [[InstanceConfig(name="box", slots=4)]], hosts=1, globals=1, ledgers=0)
    async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
        session = await client.open("lead")

        async def do(verb, given=""):
            await session.send([verb, given])
            return (await asyncio.wait_for(session.next_event(), 90)).value

        await do("shell", FILL)
        first, inode = await do("checkpoint"), await do("shell", "stat -c %i src/big")
        await do("shell", SPOIL)
        assert await do("forks", "3") == [first] * 3
        assert await do("rewind") == first
        assert await do("run", "stat -c %i src/big") == inode, "an unchanged file stays in place"
        assert await do("run", "sleep 0.2; ls noise __pycache__ 2>/dev/null") == (
            "__pycache__:\ncached\n"
        )
        assert "not run" in (await do("shell", "echo $LOST")).lower()
        await do("restart")
        for node in cluster.nodes:
            cluster.kill(node)
        cluster.start()
        await cluster.wait_ready()
        assert await do("forks", "2") == [first] * 2
        assert await do("rewind") == first
        assert await do("drop") == [first, "NotFound"]
        assert "drop" in {future.kind for future in (await session.timeline()).turn.futures}


async def test_a_name_gets_what_stopped_calls_and_background_jobs_have_written(tmp_path):
    base = ClusterConfig(app=forks_app.__file__, data=f"{tmp_path}/data", directories=str(tmp_path))
    config = plan(base, [[InstanceConfig(name="box", slots=4)]], hosts=1, globals=1, ledgers=0)

    async def until_written(name):
        while not [*tmp_path.glob(f"stoker-*/files/{name}")]:  # noqa: ASYNC110
            await asyncio.sleep(0.02)

    async def play(carries):
        session, mark = await client.open("in_turns", {"carries": carries}), str(carries)
        for words in "touch a", "", "", f"touch b{mark}; sleep 99":
            await session.send(words)
        await until_written(f"b{mark}")
        await session.send("stop")
        assert [(await session.next_event()).value for _ in range(2)] == ["", f"a\nb{mark}\n"]
        go = tmp_path / f"go{mark}"
        for words in "", f"(until test -e {go}; do sleep 0.02; done; touch c{mark}) &", "":
            await session.send(words)
        await session.next_event()
        go.touch()
        await until_written(f"c{mark}")
        for words in "", f"touch d{mark}; sleep 99":
            await session.send(words)
        await until_written(f"d{mark}")
        await session.cancel()
        with pytest.raises(stoker.SessionFailed):
            await session.result()
        kept = [each.path for each in await session.files("main").list()]
        assert kept == ["a", *(letter + mark for letter in "bcd")]

    async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
        await asyncio.wait_for(asyncio.gather(play(False), play(True)), 120)


def test_a_class_keeps_its_own_methods_of_those_names():
    result = Rehearsal(forks_app.app, "with_its_own").result
    assert result == ["its checkpoint", "its rewind", "its fork"]


async def test_large_forks_take_turns_and_a_small_rewind_does_not_wait(tmp_path):
    blobs, shared, roots = MemoryBlobs(), Bases(on_the_spot), []
    first, fork = (
        DurableDirectory(
            path_for(str(tmp_path)), stoker.Directory(), blobs, 0, on_the_spot, bases=shared
        )
        for _ in range(2)
    )
    await first.prepare("")
    for number, names in enumerate([range(MANY_PATHS + 1), ["extra"]]):
        for name in names:
            Path(first.path, str(name)).touch()  # noqa: ASYNC240
        await first.save(result := Result(OK, b"", Timing()), layer_prefix("", 0, number))
        roots.append(manifest_in(result.state_version))
        assert first.resume(roots[-1])
    async with shared.bulk_turn:
        forking = asyncio.create_task(fork.rewind("", roots[1]))
        await asyncio.wait_for(first.rewind(roots[1], roots[0]), 60)
        assert not (await asyncio.wait([forking], timeout=0.2))[0]
    await forking
    assert [len(os.listdir(each.path)) - MANY_PATHS for each in (first, fork)] == [1, 2]
    await asyncio.gather(first.remove(), fork.remove())
