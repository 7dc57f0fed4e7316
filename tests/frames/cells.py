"""A small cell of real hosts and members, and sessions that show any lost message."""

import asyncio
from contextlib import asynccontextmanager
from functools import partial

import psutil

from stoker.cluster import members
from stoker.host.storage.records import log_prefix
from stoker.ledger.frame_keys import SOURCES
from stoker.ledger.interface import Range
from stoker.ledger.retry import with_retries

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
    async def busy(self, gap_s=0.1):
        async def keep_adding():
            while not over.is_set():
                await self.add()
                await asyncio.sleep(gap_s)

        over, adding = asyncio.Event(), asyncio.create_task(keep_adding())
        try:
            yield
        finally:
            over.set()
            await adding


def frame_server(cluster, name):
    processes = map(psutil.Process, cluster.pids(name))
    return next((it for it in processes if "frame_process" in " ".join(it.cmdline())), None)


async def all_run(cluster):
    return (await members.describe(cluster.config)).count("; running") == len(cluster.members)
