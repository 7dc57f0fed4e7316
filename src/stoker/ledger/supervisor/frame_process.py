"""The supervisor's child that serves the member's frames.

Every commit waits for it, so it does not share an interpreter with the blob server.
"""

import asyncio
import gc
from pathlib import Path

from stoker.frames.needs import Needs, joined
from stoker.frames.segments import DiskSegments
from stoker.frames.server import FrameServer
from stoker.frames.wire import serve_connection
from stoker.ledger.channel import Channel
from stoker.ledger.checksums import unseal
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.frame_keys import FRAME_KEYS, forget_log, needs_in
from stoker.ledger.history import FOUNDING_KEY
from stoker.ledger.interface import Range
from stoker.ledger.member_frames import frame_servers
from stoker.ledger.supervisor.servers import ServerSpec, connections, main
from stoker.ledger.wire import etcd_pb2 as pb
from stoker.net.tls import server_context

_TIMEOUT_S = 10.0
_KEYS_A_TURN = 64
"""A full cell's keys take 30 ms to decode, and all members would stop appending together."""


class _OwnLedger:
    def __init__(self, spec: ServerSpec) -> None:
        (member,) = (each for each in spec.ledger.members if each.name == spec.member)
        self._own = Channel(member.client, spec.tls)
        self._ledger = EtcdLedger(spec.ledger, spec.tls, unchecked=True)

    async def needs(self) -> Needs:
        """One range is one snapshot, and a learner answers it too."""
        history = b"".join(each.value for each in (await self._read(Range.key(FOUNDING_KEY))).kvs)
        reply = await self._read(FRAME_KEYS)
        parts = [needs_in([], history, reply.header.revision)]
        for start in range(0, len(reply.kvs), _KEYS_A_TURN):
            await asyncio.sleep(0)
            some = reply.kvs[start : start + _KEYS_A_TURN]
            items = [(each.key, unseal(each.key, each.value)) for each in some]
            parts.append(needs_in(items, history, reply.header.revision))
        return joined(parts)

    async def _read(self, span: Range) -> pb.RangeResponse:
        request = pb.RangeRequest(key=span.start, range_end=span.end, serializable=True)
        return await self._own.call("KV/Range", request, pb.RangeResponse, _TIMEOUT_S)

    async def entries_behind(self) -> int:
        """Its own etcd is asked last, so a slow answer of another's does not pass for a lag."""
        others = [each for each in self._ledger.channels if each.address != self._own.address]
        said = await asyncio.gather(*(each.status() for each in others))
        newest = max((each.raft_applied_index for each in said if each), default=0)
        own = await self._own.status(_TIMEOUT_S)
        return max(0, int(newest - own.raft_applied_index)) if own else 0

    async def forget(self, log: str, seen: Needs) -> None:
        await forget_log(self._ledger, log, seen)


async def _serve(spec: ServerSpec) -> None:
    peers = [each for each in frame_servers(spec.ledger, spec.tls) if each.name != spec.member]
    server = FrameServer(DiskSegments(Path(spec.folder)), peers, _OwnLedger(spec))
    greeting = [member.peer for member in spec.ledger.members]
    tls = server_context(spec.tls) if spec.tls else None
    gc.freeze()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(server.run())
        async for accepted in connections():
            tasks.create_task(serve_connection(accepted, tls, greeting, server.handle))


if __name__ == "__main__":
    main(_serve)
