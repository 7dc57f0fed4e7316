import asyncio
import itertools
import os
import re
import shutil
from functools import partial

import psutil
import pytest

from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.machine.processes import ChildProcess
from stoker.cluster.members import find_member
from stoker.config import ClusterConfig
from stoker.ledger.binary import etcd_version, find_etcd
from stoker.ledger.checksums import unseal
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Put, Range
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.member import etcd_command, etcd_environment
from stoker.ledger.wire import etcd_pb2 as pb


class Members(LocalCluster):
    """A cluster of which only the ledger runs, with a client that remembers what was confirmed."""

    def __init__(self, config):
        super().__init__(config)
        self.client = EtcdLedger(config.ledgers[0], config.tls)
        self.confirmed = {}
        self._keys = itertools.count()

    async def bring_up(self, *names):
        self.start(*names or self.members)
        await self.wait_ready()

    def start_bare(self, *names):
        """Start etcd with no supervisor."""
        for name in names:
            version, data = etcd_version(find_etcd()), self.data / name / "etcd"
            command = etcd_command(version, *find_member(self.config, name), data, None, 64)
            self.children[name] = ChildProcess(command, self.data / "bare.log", etcd_environment())

    async def write(self, count, size=10):
        for _ in range(count):
            put = Put(b"data/%06d" % next(self._keys), b"v" * size)
            await with_retries(partial(self.client.txn, [], [put]), 60)
            self.confirmed[put.key] = put.value

    async def put_bare(self, key, value):
        """As an earlier release did."""
        request = pb.TxnRequest(success=[pb.RequestOp(put=pb.PutRequest(key=key, value=value))])
        await with_retries(partial(self.client.channel.call, "KV/Txn", request, pb.TxnResponse, 10))

    async def read(self):
        """Through a new client, since one that has seen more would refuse an older ledger."""
        reader = EtcdLedger(self.config.ledgers[0], self.config.tls)
        try:
            return dict((await with_retries(partial(reader.read, [Range.prefix(b"data/")]), 60))[0])
        finally:
            await reader.close()

    async def renew_client(self):
        """For one that knows the present addresses, and has seen nothing."""
        await self.client.close()
        self.client = EtcdLedger(self.config.ledgers[0], self.config.tls)

    def crash(self, *names):
        """Kill them, and wait until nothing in their process groups can still touch a disk."""
        groups = {self.children[name].pid for name in names if name in self.children}
        for name in names:
            self.kill(name)
        while any(_is_alive_in(groups, pid) for pid in psutil.pids()):
            pass

    def save_disk(self, name):
        """Of a stopped member."""
        shutil.copytree(self.data / name, self.data / f"{name}.saved")

    def roll_back(self, name):
        self.wipe(name)
        (self.data / f"{name}.saved").rename(self.data / name)

    def swap_disk(self, name):
        """Put the saved disk back in a folder that stays, whether or not its supervisor runs."""
        (self.data / name / "etcd").rename(self.data / f"{name}.swapped")
        (self.data / f"{name}.saved/etcd").rename(self.data / name / "etcd")

    def flip(self, name, text, at=0):
        """One bit, in each copy of the text that a stopped member's data file holds."""
        with (self.data / name / "etcd/member/snap/db").open("r+b") as file:
            places = [found.start() + at for found in re.finditer(re.escape(text), file.read())]
            for place in places:
                os.pwrite(file.fileno(), bytes([text[at] ^ 8]), place)
        return places

    async def copy_of(self, name):
        """What this member alone answers, once clients may use it."""
        channel = self.client.channels[self.members.index(name)]
        await with_retries(channel.commit_nothing, 60)
        data = Range.prefix(b"data/")
        request = pb.RangeRequest(key=data.start, range_end=data.end, serializable=True)
        reply = await channel.call("KV/Range", request, pb.RangeResponse, 60)
        return {kv.key: unseal(kv.key, kv.value) for kv in reply.kvs}

    async def seats(self):
        async def listing():
            await self.client.txn([], [])
            channel = self.client.channel
            return await channel.call("Cluster/MemberList", pb.Empty(), pb.MemberListResponse, 5)

        return (await with_retries(listing, 60)).members

    def wipe(self, name):
        if (self.data / name).exists():
            shutil.rmtree(self.data / name)

    async def reports(self):
        return await reports.gather(self.config.ledgers[0], self.config.tls)

    async def waits(self, name, reason):
        report = (await self.reports())[name]
        return report and reason in report.waiting

    async def stays_out(self, name, until):
        """Until its supervisor next complains, which takes many rounds of deciding."""
        log = self.data / "logs" / f"{name}.log"
        before = log.read_text().count("not starting yet")
        await until(lambda: log.read_text().count("not starting yet") > before)
        return await self.waits(name, "may hold the newest writes")

    async def stamped(self):
        """Whether every member's disk says which ledger it belongs to, and which etcd wrote it."""
        said = (await self.reports()).values()
        return all(each and each.log and each.log.founding for each in said)

    async def member_id(self, name):
        channel = self.client.channels[self.members.index(name)]
        while not (status := await channel.status()):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        return status.header.member_id


def _is_alive_in(groups, pid):
    try:
        if os.getpgid(pid) not in groups:
            return False
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except (ProcessLookupError, psutil.NoSuchProcess):
        return False


@pytest.fixture
async def make_members(etcd, tmp_path):
    made = []

    def make(count=3, change=lambda config: None, quota_bytes=1 << 30):
        base = ClusterConfig(app="unused", data=str(tmp_path / str(len(made))))
        config = plan(base, members=count)
        config.ledgers[0].quota_bytes = quota_bytes
        change(config)
        made.append(Members(config))
        return made[-1]

    yield make
    for members in made:
        await members.client.close()
        members.crash(*members.children)
        for log in sorted(members.data.glob("logs/*.log")):  # Shown if the test failed.
            print(log.name, *(line[:300] for line in log.read_text().splitlines()[-25:]), sep="\n")
        shutil.rmtree(members.data, ignore_errors=True)


@pytest.fixture
async def trio(make_members):
    members = make_members()
    await members.bring_up()
    return members
