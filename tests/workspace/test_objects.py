"""Objects with directories, on real workers and in a rehearsal, which must agree."""

import asyncio
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.testing import Rehearsal
from stoker.workspace.folders import OwnedFolder, path_for
from tests.sandbox.rig import doomed, pids_in, until
from tests.workspace import boxes_app

SERVE = "sleep 600 >/dev/null & echo $!"


def local_cluster(folder):
    base = ClusterConfig(app=boxes_app.__file__, data=f"{folder}/data", directories=str(folder))
    config = plan(base, [[InstanceConfig(name="box")]], hosts=1, globals=1, ledgers=0)
    return LocalCluster(config, env={"TMPDIR": str(folder)})


class Served:
    def __init__(self, session):
        self.send, self._session = session.send, session

    async def __call__(self, script):
        await self.send(script)
        return (await asyncio.wait_for(self._session.next_event(), 60)).value


class Rehearsed:
    def __init__(self, kind, crash):
        self._thread = ThreadPoolExecutor(1)
        arguments = boxes_app.app, "driver", {"kind": kind}
        self._rehearsal = self._thread.submit(Rehearsal, *arguments, crash=crash).result()

    async def send(self, script):
        await asyncio.wrap_future(self._thread.submit(self._rehearsal.send, script))
        if not script:
            await asyncio.wrap_future(self._thread.submit(self._rehearsal.close))

    async def __call__(self, script):
        await self.send(script)
        return self._rehearsal.events[-1]


async def play(sh, kind, endings, notes):
    keeps, log = kind.startswith("Keeps"), ["made", "first"]
    path = await sh("echo first >> log; pwd")
    for number, (ending, outcome) in enumerate(endings, 1):
        older = kind != "Plain" and int(await sh(SERVE))
        script = f"echo {outcome} >> log; mkdir {outcome}; ({SERVE}) >> {notes}; {ending}"
        if outcome == "Cancelled":
            await sh.send(script)
            await pids_in(notes, number)
        assert await sh(script) == outcome
        log += [outcome] * keeps
        assert (await sh("cat log")).split() == log
        assert (await sh("ls")).split() == sorted(["log", *log[2:]])
        assert all(map(doomed, await pids_in(notes, number)))
        if older:
            assert (doomed(older), await sh("count")) == (not keeps, number * (not keeps))
    assert await sh("rm log; head -c 1000001 /dev/zero > large") == "TooLarge"
    assert (await sh("head -c 1000001 /dev/zero > cache; pwd; cat log")).split() == [path, *log]
    temporary = await sh("mktemp" if isinstance(sh, Served) else "pwd")
    await sh.send("")
    await until(lambda: not any(map(os.path.exists, [Path(path).parent, temporary])))


ENDINGS = [
    ("false", "CalledProcessError"),
    ("sleep 600 # timeout", "Timeout"),
    ("sleep 600 # stop", "Cancelled"),
]
KINDS = ["Plain", "Undoes", "Keeps", "KeepsAsync"]


@pytest.mark.parametrize("kind", KINDS)
async def test_a_failure_is_undone_or_kept_in_a_rehearsal(kind, tmp_path):
    """There a plain `def` cannot be stopped, and no message comes during a call."""
    await play(Rehearsed(kind, False), kind, ENDINGS[: 1 + ("Async" in kind)], tmp_path / "pids")


async def test_a_rehearsal_loses_the_sandbox_after_each_call():
    sh = Rehearsed("Keeps", True)
    server = int(await sh(f"touch cache kept; {SERVE}"))
    assert await sh("touch failed; false") == "CalledProcessError" and doomed(server)
    assert (await sh("ls; cat log")).split() == ["failed", "kept", "log", "made"]
    assert await sh("count") == 3
    await sh.send("")


async def test_real_workers_undo_keep_and_survive_the_loss_of_everything(tmp_path):
    async def start(kind):
        return Served(await client.open("driver", {"kind": kind}))

    async with local_cluster(tmp_path) as cluster, stoker.AsyncClient(cluster.urls) as client:
        await asyncio.gather(*[play(await start(it), it, ENDINGS, tmp_path / it) for it in KINDS])
        sh, unused, bare = [await start(kind) for kind in ("Keeps", "Plain", "NoFiles")]
        assert await sh("echo failed >> log; false") == "CalledProcessError"
        shutil.rmtree(Path(path := await sh("pwd")).parent)  # as a cleaner of old files might
        assert (await sh("cat log")).split() == ["made", "failed"] and await sh("count") == 1
        left = [await unused("pwd"), await bare("mktemp -d")]
        server = psutil.Process(int(await sh(f"echo last >> log; {SERVE}")))
        cluster.kill(*cluster.nodes)
        assert all(map(os.path.exists, left))
        cluster.start()
        await cluster.wait_ready()
        assert (await sh("pwd; cat log")).split() == [path, "made", "failed", "last"]
        assert await sh("count") == 2 and doomed(server.pid)
        await until(lambda: not any(map(os.path.exists, left)))
    assert not list(tmp_path.glob("stoker-*"))


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        (lambda: {"directory": "/srv"}, "must be True or"),
        (lambda: {"directory": True, "shared": True}, "is `shared`"),
        (lambda: {"directory": stoker.Directory(exclude="*.pyc")}, "a list of patterns"),
        (lambda: {"directory": stoker.Directory(exclude=["./build"])}, "a list of patterns"),
        (lambda: {"directory": stoker.Directory(max_bytes=1 << 40)}, "DIRECTORY_BYTES_MAX"),
        (lambda: {"directory": True, "keep_warm": "30m"}, "must be seconds"),
        (lambda: {"keep_warm": 60}, "needs a directory"),
        (lambda: {"on_failure": "keep"}, "needs `snapshot` and `restore`"),
        (lambda: {"on_failure": True}, '"undo" or "keep"'),
    ],
)
def test_options_that_cannot_work_are_refused_at_import(options, complaint):
    with pytest.raises(stoker.ConfigError, match=complaint):
        stoker.App("a").stateful(**options())(type("Box", (), {}))


def test_a_restored_copy_waits_for_the_folder_that_its_original_holds(tmp_path):
    original = OwnedFolder(path := path_for(str(tmp_path), "object"))
    with pytest.raises(OSError, match="Another copy"):
        OwnedFolder(path, "restored")
    assert original.is_in_place
    os.close(original.descriptor)  # As when its sandbox is killed.
    OwnedFolder(path, "restored").remove()


async def test_a_file_that_is_left_open_is_saved(tmp_path):
    async with local_cluster(tmp_path) as cluster, stoker.AsyncClient(cluster.urls) as client:
        sh = Served(await client.open("driver", {"kind": "Plain"}))
        await sh("leave a file open")
        assert await sh("cat open") == "text"
