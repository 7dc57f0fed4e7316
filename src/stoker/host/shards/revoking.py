"""Taking sandboxes from sessions that cannot be read, and so cannot give them up."""

from collections.abc import Iterable
from itertools import chain

from stoker.host.storage.log import BackgroundWrite, ShardLog
from stoker.ledger.checksums import read_past_damage
from stoker.ledger.interface import Ledger, Put, Range, Write
from stoker.limits import LEASE_WAIT_S
from stoker.protocol import stored
from stoker.protocol.bindings import (
    REVOCATIONS,
    Binding,
    binding_key,
    decode_bindings,
    revocation_key,
)


async def bindings_under(ledger: Ledger, prefix: str) -> Iterable[Binding]:
    """Those of the sessions whose uids begin so, and all that are being revoked."""
    spans = [Range.prefix(binding_key(prefix)), Range.prefix(REVOCATIONS)]
    return dict.fromkeys(decode_bindings(chain(*await read_past_damage(ledger, spans))))


def revoking(binding: Binding) -> list[Write]:
    revocation = Put(revocation_key(binding), stored.encode(binding))
    return [Range.key(binding_key(binding.session)), revocation]


def kept_s(binding: Binding) -> float:
    """How long its revocation stays, which is far longer than any lease."""
    return 10 * LEASE_WAIT_S + 2 * binding.grace_s


def forget(log: ShardLog, binding: Binding) -> None:
    log.add_background_write(BackgroundWrite([Range.key(revocation_key(binding))], 0))
