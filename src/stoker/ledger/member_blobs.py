"""The blob store of an etcd ledger: a server beside each member, on its supervisor's port."""

import random
from functools import partial

from stoker.blobs.quorum import QuorumBlobs, Settle
from stoker.blobs.wire import RemoteMember
from stoker.config import LedgerConfig, TlsConfig
from stoker.ledger.tls import member_context
from stoker.ledger.vetting import is_whole_ledger


def remote_members(config: LedgerConfig, tls: TlsConfig | None) -> list[RemoteMember]:
    """List the members in a random order, so that readers spread over them."""
    context = partial(member_context, tls) if tls else None
    belongs = partial(is_whole_ledger, ours=[member.peer for member in config.members])
    members = random.SystemRandom().sample(config.members, len(config.members))
    return [RemoteMember(each.name, each.supervisor, context, belongs) for each in members]


class MemberBlobs(QuorumBlobs):
    def __init__(self, config: LedgerConfig, tls: TlsConfig | None, settle: Settle) -> None:
        self._remotes = remote_members(config, tls)
        super().__init__(self._remotes, settle)

    async def close(self) -> None:
        await super().close()
        for remote in self._remotes:
            await remote.close()
