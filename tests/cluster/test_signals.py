"""What real nodes do at SIGTERM. `tests/host/test_stopping.py` has the drain's own rules."""

import asyncio
import signal

import aiohttp

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from tests.sandbox.rig import until
from tests.workspace import boxes_app
from tests.workspace.test_objects import Served, local_cluster


async def test_a_stop_saves_what_was_written_since_the_last_call(tmp_path):
    async with local_cluster(tmp_path) as cluster, stoker.AsyncClient(cluster.urls) as client:
        boxes = [Served(await client.open("driver", {"kind": it})) for it in ("Keeps", "Tidies")]
        for number, sh in enumerate(boxes):
            wait = f"until [ -e {tmp_path}/go ]; do sleep 0.02; done"
            await sh(f"({wait}; echo late >> log; touch {tmp_path}/done{number}) >/dev/null &")
        (tmp_path / "go").touch()
        await until(lambda: len(list(tmp_path.glob("done?"))) == 2)
        await cluster.stop()
        cluster.start()
        await cluster.wait_ready()
        assert [await sh("cat log") for sh in boxes] == ["made\nlate"] * 2


async def test_a_stop_tells_of_each_release_so_that_no_lease_is_waited_out(tmp_path, etcd):
    """With no peer it gives its running call up at once, as it otherwise does after 20 s."""
    base = ClusterConfig(
        app=boxes_app.__file__, data=f"{tmp_path}/data", directories=str(tmp_path), shards=1
    )
    config = plan(base, [[InstanceConfig(name="box")]], hosts=1, globals=0, members=1)
    async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
        sh = Served(await client.open("driver", {"kind": "NoFiles"}))
        await sh.send(f"[ -e {tmp_path}/began ] || (touch {tmp_path}/began; exec sleep 600)")
        await until((tmp_path / "began").exists)
        await cluster.stop("instances-0")
        cluster.start("instances-0")
        assert await sh("echo next") == ""
        async with aiohttp.request("GET", f"{cluster.urls[0]}/metrics") as response:
            metrics = await response.text()
        assert '"releases"' in metrics and '"revocations"' not in metrics


async def test_a_second_signal_ends_the_drain(tmp_path, etcd):
    base = ClusterConfig(
        app=boxes_app.__file__, data=f"{tmp_path}/data", directories=str(tmp_path), shards=1
    )
    sandboxes = [[InstanceConfig(name=f"box-{n}")] for n in range(2)]
    config = plan(base, sandboxes, hosts=1, globals=0, members=1)
    async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
        session = await client.open("driver", {"kind": "NoFiles"})
        await session.send(f"echo $$ > {tmp_path}/pid; exec sleep 600")
        await until(lambda: (tmp_path / "pid").exists() and (tmp_path / "pid").read_text())
        pid = int((tmp_path / "pid").read_text())
        (node,) = (child for child in cluster.children.values() if pid in child.pids())
        node._process.send_signal(signal.SIGTERM)
        await asyncio.sleep(2)
        assert node.exit_code is None
        node._process.send_signal(signal.SIGTERM)
        async with asyncio.timeout(10):
            await until(lambda: node.exit_code == 0)
        await session.close()
