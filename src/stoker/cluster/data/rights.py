"""A host's note of tenants' tokens, so that a restore does not bring back one that has ended."""

import hashlib
import logging
import secrets
from functools import partial
from pathlib import Path

from stoker.cluster.data.notes import Note
from stoker.cluster.data.shape import until_answered
from stoker.config import ClusterConfig
from stoker.ledger.interface import Ledger, read_key
from stoker.membership import TICKET_KEY, Membership
from stoker.protocol.cells import TableEntry
from stoker.settings import Tenants

log = logging.getLogger(__name__)


class Rights(Note[str, TableEntry]):
    """The latest settings of tokens and promotions that the host has seen."""

    def follow(self, tenants: Tenants) -> None:
        tenants.on_heard = lambda: self.update(tenants.rights_since(self.entries))


async def recall_rights(config: ClusterConfig, host: str, ledger: Ledger) -> Rights:
    """End in the ledger each token and promotion that this host has seen end."""
    # The secret for tickets stays with the data through restores, as the cluster's id does not.
    secret = await until_answered(partial(read_key, ledger, TICKET_KEY))
    subject = hashlib.sha256(secret or b"").hexdigest()
    note = Rights(Path(config.data, host, "rights"), subject, dict[str, TableEntry])
    await until_answered((settings := Membership(ledger, secrets.token_hex(6)).settings).read)
    (tenants := Tenants(config.tenants)).follow(settings)
    if ended := tenants.ended_by(note.entries):
        await until_answered(partial(settings.merge, ended))
        log.warning("the ledger lacked later changes, now made again: %s", ", ".join(ended))
    return note
