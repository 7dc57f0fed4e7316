"""The ways to the servers that run beside an etcd ledger's members."""

import random
from functools import partial

from stoker.config import LedgerConfig, TlsConfig
from stoker.ledger.tls import member_context
from stoker.ledger.vetting import is_whole_ledger
from stoker.net.member_port import MemberPort


def member_ports(config: LedgerConfig, tls: TlsConfig | None) -> list[MemberPort]:
    """List them in a random order, so that readers spread over them."""
    context = partial(member_context, tls) if tls else None
    belongs = partial(is_whole_ledger, ours=[member.peer for member in config.members])
    members = random.SystemRandom().sample(config.members, len(config.members))
    return [MemberPort(each.name, each.supervisor, context, belongs) for each in members]
