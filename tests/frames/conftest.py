import ssl

import pytest

from stoker.client import AsyncClient
from stoker.cluster.configuration import credentials
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import Launch
from stoker.config import ClusterConfig
from tests.frames import app
from tests.frames.cells import SHARDS, Tallies
from tests.ledger.conftest import Members


@pytest.fixture
async def start(etcd, tmp_path):
    async def make(frame_log, secure=False, launch=lambda name: Launch()):
        base = ClusterConfig(app=app.__file__, data=str(tmp_path / "data"), shards=SHARDS)
        (config := plan(base, globals=0)).frame_log, options = frame_log, {}
        if secure:
            options["token"] = credentials.secure(config)
            options["ssl"] = ssl.create_default_context(cafile=config.tls.ca)
        cluster = Members(config)
        made.append(tallies := Tallies(cluster, AsyncClient(cluster.urls, **options)))
        cluster.launches = {name: launch(name) for name in cluster.members}
        cluster.start()
        await cluster.wait_ready()
        await tallies.open()
        return tallies

    made = []
    yield make
    for each in made:
        await each.client.close()
        await each.cluster.client.close()
        each.cluster.crash(*each.cluster.children)
        logs = "".join(log.read_text() for log in sorted(each.cluster.data.glob("logs/*.log")))
        print(logs[-20_000:])  # Shown if the test failed.
        assert "Traceback" not in logs
