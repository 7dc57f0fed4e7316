"""The blob store of an etcd ledger: a server beside each member, on its supervisor's port."""

from stoker.blobs.quorum import QuorumBlobs, Settle
from stoker.blobs.wire import RemoteMember
from stoker.config import LedgerConfig, TlsConfig
from stoker.ledger.member_ports import member_ports


def remote_members(config: LedgerConfig, tls: TlsConfig | None) -> list[RemoteMember]:
    return [*map(RemoteMember, member_ports(config, tls))]


class MemberBlobs(QuorumBlobs):
    def __init__(self, config: LedgerConfig, tls: TlsConfig | None, settle: Settle) -> None:
        self._remotes = remote_members(config, tls)
        super().__init__(self._remotes, settle)

    async def close(self) -> None:
        await super().close()
        for remote in self._remotes:
            await remote.close()
