"""Stoker's own gRPC channel against two libraries, under benchmarks/ledger_commit.py.

pip install grpcio grpclib
PYTHONPATH=benchmarks python experiments/etcd-client/compare.py --rate 200
"""

import ledger_commit
import uvloop

from stoker.config import split_address
from stoker.ledger.channel import Channel
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.wire import etcd_pb2 as pb


class LibraryChannel(Channel):
    async def status(self, timeout_s=1.0):
        return await self.call("Maintenance/Status", pb.Empty(), pb.StatusResponse, timeout_s)


class GrpcioChannel(LibraryChannel):
    def __init__(self, address, tls):
        import grpc

        options = [("grpc.enable_retries", 0), ("grpc.enable_channelz", 0)]
        self._channel = grpc.aio.insecure_channel(address, options)
        self._stubs = {}

    async def call(self, method, request, reply, timeout_s):
        if method not in self._stubs:
            self._stubs[method] = self._channel.unary_unary(f"/etcdserverpb.{method}")
        return reply.FromString(await self._stubs[method](request.SerializeToString(), timeout=5))

    async def close(self):
        await self._channel.close()


class GrpclibChannel(LibraryChannel):
    def __init__(self, address, tls):
        from grpclib import client

        self._channel = client.Channel(*split_address(address))
        self._method = client.UnaryUnaryMethod

    async def call(self, method, request, reply, timeout_s):
        stub = self._method(self._channel, f"/etcdserverpb.{method}", type(request), reply)
        return await stub(request, timeout=5)

    async def close(self):
        self._channel.close()


def ledger_on(kind):
    def open_ledger(config):
        ledger = EtcdLedger(config)
        ledger.channels = [kind(member.client, None) for member in config.members]
        return ledger

    return open_ledger


if __name__ == "__main__":
    for kind in (Channel, GrpclibChannel, GrpcioChannel):
        print(f"{kind.__name__:15}", end="", flush=True)
        uvloop.run(ledger_commit.main(ledger_commit.arguments(), ledger_on(kind)))
