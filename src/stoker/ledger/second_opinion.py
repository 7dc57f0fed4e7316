"""Tells one damaged member from a whole ledger that has gone back in time."""

import asyncio
from functools import partial

from stoker.config import LedgerConfig, LedgerMember, TlsConfig
from stoker.ledger.channel import Channel, EtcdError
from stoker.ledger.history import RollbackDetector
from stoker.ledger.supervisor import reports
from stoker.ledger.vetting import MemberVerifier
from stoker.ledger.wire import etcd_pb2 as pb

_TIMEOUT_S = 1.0
_ATTEMPTS = 4
_GAP_S = 0.3


async def is_alone_behind(
    suspect: LedgerMember,
    config: LedgerConfig,
    tls: TlsConfig | None,
    history: RollbackDetector,
    cluster_id: int,
    floor: int,
) -> bool:
    """Whether another member has all that a client has seen, and is ahead of the suspect."""

    async def revision_of(member: LedgerMember) -> int | None:
        """After a commit. It is 0 for another history, and None if the member cannot say."""
        channel = Channel(member.client, tls, MemberVerifier(config))
        read = partial(channel.call, "KV/Range", reply=pb.RangeResponse, timeout_s=_TIMEOUT_S)
        try:
            header = await channel.commit_nothing(_TIMEOUT_S)
            if member is suspect:
                return header.revision
            if not await reports.is_checked(member, tls, _TIMEOUT_S):
                return None
            same = header.cluster_id == cluster_id and not await history.is_contradicted(read)
            return header.revision if same else 0
        except EtcdError:
            return None
        finally:
            await channel.close()

    others = [member for member in config.members if member is not suspect]
    for _ in range(_ATTEMPTS if others else 0):
        answers = await asyncio.gather(*map(revision_of, others))
        if said := [each for each in answers if each is not None]:
            return max(said) >= floor and (await revision_of(suspect) or 0) < max(said)
        await asyncio.sleep(_GAP_S)
    return False
