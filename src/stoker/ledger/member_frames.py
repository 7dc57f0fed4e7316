"""The frames of an etcd ledger: a server beside each member, on its supervisor's port."""

import random
from functools import partial

from stoker.config import LedgerConfig, TlsConfig
from stoker.frames.client import Frames
from stoker.frames.wire import RemoteFrames
from stoker.ledger.tls import member_context
from stoker.ledger.vetting import is_whole_ledger


def frame_servers(config: LedgerConfig, tls: TlsConfig | None) -> list[RemoteFrames]:
    """List them in a random order, so that readers spread over them."""
    context = partial(member_context, tls) if tls else None
    belongs = partial(is_whole_ledger, ours=[member.peer for member in config.members])
    members = random.SystemRandom().sample(config.members, len(config.members))
    return [RemoteFrames(each.name, each.supervisor, context, belongs) for each in members]


class MemberFrames(Frames):
    def __init__(self, config: LedgerConfig, tls: TlsConfig | None) -> None:
        self._remotes = frame_servers(config, tls)
        super().__init__(self._remotes)

    async def close(self) -> None:
        for remote in self._remotes:
            await remote.close()
