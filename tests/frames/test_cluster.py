"""The log in frames, on real hosts and members."""

import asyncio
import shutil
import ssl
from contextlib import asynccontextmanager
from functools import partial

import psutil
import pytest

from stoker.client import AsyncClient
from stoker.cluster import members
from stoker.cluster.configuration import credentials
from stoker.cluster.configuration.layout import plan
from stoker.cluster.data import backup
from stoker.cluster.data.lost_frames import give_up_lost_frames
from stoker.cluster.data.sessions import live_sessions
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.host.storage.records import log_prefix
from stoker.ledger.frame_keys import FRAME_KEYS, SOURCES
from stoker.ledger.interface import Range
from stoker.ledger.retry import with_retries
from tests.frames import app
from tests.ledger.conftest import Members

A, B, C = "ledger-0-0", "ledger-0-1", "ledger-0-2"
HOSTS = "host-0", "host-1"
SESSIONS, SHARDS = 16, 8


class Tallies:
    """Each session is sent 1, 2, 3 and so on, so its total shows any lost or repeated message."""

    def __init__(self, cluster, client):
        self.cluster, self.client, self.sessions, self.count = cluster, client, [], 0

    async def open(self):
        self.sessions = [await self.client.open("tally", id=f"s{n}") for n in range(SESSIONS)]

    async def add(self, times=1):
        async def one(session):
            await session.send(self.count)
            return (await session.next_event(int)).value

        for _ in range(times):
            self.count += 1
            assert set(await asyncio.gather(*map(one, self.sessions))) == {self.total(self.count)}

    @staticmethod
    def total(count):
        return count * (count + 1) // 2

    async def keys(self, span):
        return (await with_retries(partial(self.cluster.client.read, [span]), 60))[0]

    async def add_until_framed(self):
        """Until a round of messages has left every shard with frames, and has added no key."""
        logs = Range(log_prefix(0), log_prefix(SHARDS))
        while True:
            before = {key for key, _ in await self.keys(logs)}
            await self.add()
            is_quiet = {key for key, _ in await self.keys(logs)} <= before
            if is_quiet and await self.keys(Range.prefix(SOURCES)):
                return

    @asynccontextmanager
    async def busy(self):
        async def keep_adding():
            while not over.is_set():
                await self.add()
                await asyncio.sleep(0.1)

        over, adding = asyncio.Event(), asyncio.create_task(keep_adding())
        try:
            yield
        finally:
            over.set()
            await adding


@pytest.fixture
async def start(etcd, tmp_path):
    async def make(frame_log, secure=False):
        base = ClusterConfig(app=app.__file__, data=str(tmp_path / "data"), shards=SHARDS)
        (config := plan(base, globals=0)).frame_log, options = frame_log, {}
        if secure:
            options["token"] = credentials.secure(config)
            options["ssl"] = ssl.create_default_context(cafile=config.tls.ca)
        cluster = Members(config)
        made.append(tallies := Tallies(cluster, AsyncClient(cluster.urls, **options)))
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


def frame_server(cluster, name):
    processes = map(psutil.Process, cluster.pids(name))
    return next((it for it in processes if "frame_process" in " ".join(it.cmdline())), None)


async def all_run(cluster):
    return (await members.describe(cluster.config)).count("; running") == len(cluster.members)


async def restart_hosts(cluster, frame_log):
    cluster.config.frame_log = frame_log
    for host in HOSTS:
        cluster.crash(host)
        await cluster.bring_up(host)


async def test_a_cell_goes_from_keys_to_frames_and_back_and_its_backup_is_whole(start, tmp_path):
    tallies = await start(frame_log=False, secure=True)
    cluster = tallies.cluster
    await tallies.add(3)
    assert not await tallies.keys(FRAME_KEYS) and not frame_server(cluster, A)
    async with tallies.busy():
        await restart_hosts(cluster, frame_log=True)
    await tallies.add_until_framed()

    await backup.back_up([cluster.client], SHARDS, tmp_path / "backup")
    saved = backup.load(tmp_path / "backup")[1]
    assert not saved.scan(FRAME_KEYS)
    counts = [each.history.event_count for each in live_sessions(saved, SHARDS)]
    assert counts == [tallies.count] * SESSIONS

    async with tallies.busy():
        await restart_hosts(cluster, frame_log=False)
    await tallies.add()


async def test_frames_outlast_every_disk_that_first_held_them(start, until):
    tallies = await start(frame_log=True)
    cluster = tallies.cluster
    await tallies.add_until_framed()
    cluster.crash(*HOSTS)  # So nothing compacts.
    for name in A, B, C:
        await until(partial(all_run, cluster))
        cluster.crash(name)
        if name == C:
            shutil.rmtree(cluster.data / name / "frames")
        else:
            cluster.wipe(name)
        await cluster.bring_up(name)
    await until(partial(all_run, cluster))
    cluster.crash(A)
    frame_server(cluster, B).suspend()
    await cluster.bring_up(*HOSTS)
    await tallies.add(2)  # As keys, since only one frame server answers.

    async def warns():
        await tallies.add()
        return "went to etcd as keys" in str(await tallies.client.stats())

    await until(warns)


async def test_a_survivor_that_lacks_frames_waits_until_they_are_given_up(start, until):
    tallies = await start(frame_log=True)
    cluster = tallies.cluster
    await tallies.add_until_framed()
    await until(partial(all_run, cluster))
    cluster.crash(C)
    await cluster.bring_up(C)
    await until(partial(all_run, cluster))  # It has all the frames so far.
    frame_server(cluster, C).suspend()
    kept = tallies.count
    await tallies.add_until_framed()
    await cluster.copy_of(C)
    cluster.crash(*HOSTS, A, B, C)

    members.force_start(cluster.config, C, alone=True)
    await cluster.bring_up(C)
    await cluster.renew_client()
    cluster.start(*HOSTS)
    log = cluster.data / "logs/host-0.log", cluster.data / "logs/host-1.log"
    await until(lambda: any("give-up-frames" in each.read_text() for each in log))
    with pytest.raises(ConfigError, match="must be stopped first"):
        await give_up_lost_frames(cluster.config, 0)
    cluster.crash(*HOSTS)
    assert "Cut the logs" in await give_up_lost_frames(cluster.config, 0)
    assert "nothing was changed" in await give_up_lost_frames(cluster.config, 0)

    await cluster.bring_up(*HOSTS)
    possible = {tallies.total(count) for count in range(kept, tallies.count + 1)}
    for n in range(SESSIONS):
        await (session := tallies.client.session(f"s{n}")).send(0)
        assert await session.result(int) in possible
