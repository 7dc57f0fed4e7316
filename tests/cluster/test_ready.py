"""A sandbox's `/ready` waits for the app's import."""

import asyncio
from contextlib import suppress

import aiohttp
import pytest

from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.errors import Unavailable

APP = """
import pathlib, sys, time, stoker
while "stoker/sandbox/" in sys.argv[0] and not pathlib.Path(__file__).with_name("go").exists():
    time.sleep(0.01)
app = stoker.App("slow")
"""


async def status_of(url):
    async with asyncio.timeout(60), aiohttp.ClientSession() as http:
        while True:
            with suppress(aiohttp.ClientConnectionError):
                return (await http.head(url)).status
            await asyncio.sleep(0.02)


async def test_a_sandbox_is_not_ready_until_its_import_has_ended(tmp_path):
    (app := tmp_path / "app.py").write_text(APP)
    base = ClusterConfig(app=str(app), data=str(tmp_path / "data"), shards=1)
    config = plan(base, [[InstanceConfig(name="box")]], hosts=1, globals=1, ledgers=0)
    cluster = LocalCluster(config)
    url = cluster.url(next(node.name for node in config.nodes if node.instances))
    try:
        cluster.start()
        assert (await status_of(f"{url}/health"), await status_of(f"{url}/ready")) == (200, 503)
        while await status_of(f"{cluster.urls[0]}/ready") != 200:  # noqa: ASYNC110
            await asyncio.sleep(0.02)
        with pytest.raises(Unavailable, match="instances-0"):
            await cluster.wait_ready(timeout_s=1)
        (tmp_path / "go").touch()
        await cluster.wait_ready()
        assert await status_of(f"{url}/ready") == 200
    finally:
        await cluster.stop()
