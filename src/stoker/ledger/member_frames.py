"""The frames of an etcd ledger: a server beside each member, on its supervisor's port."""

from stoker.config import LedgerConfig, TlsConfig
from stoker.frames.client import Frames
from stoker.frames.wire import RemoteFrames
from stoker.ledger.member_ports import member_ports


def frame_servers(config: LedgerConfig, tls: TlsConfig | None) -> list[RemoteFrames]:
    return [*map(RemoteFrames, member_ports(config, tls))]


class MemberFrames(Frames):
    def __init__(self, config: LedgerConfig, tls: TlsConfig | None) -> None:
        self._remotes = frame_servers(config, tls)
        super().__init__(self._remotes)

    async def close(self) -> None:
        for remote in self._remotes:
            await remote.close()
