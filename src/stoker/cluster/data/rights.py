"""Keeps a restore from bringing back a token that has ended.

A restore disables every token. Each host keeps a note of the changes that it has seen, and makes
them again as it starts. Once all have done so, the remaining tokens are enabled.
"""

import hashlib
import logging
import secrets
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from stoker.cluster.data.notes import Note
from stoker.cluster.data.shape import until_answered
from stoker.config import ClusterConfig
from stoker.ledger.interface import Ledger, Put, read_key
from stoker.ledger.retry import with_retries
from stoker.ledger.tentative import ABSENT
from stoker.membership import SETTINGS, TICKET_KEY, Membership
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry
from stoker.settings import HOLD, RESTORE_TOKEN, WITNESS, RestoreToken, Tenants, TokenHold, Witness

log = logging.getLogger(__name__)

_HOSTS = "hosts"
"""The entry that lists the cluster's hosts. It is empty in a note that began during a hold, since
that lacks the very revocations which the hold is for."""
_JOINED = "(joined)"
"""In a list of hosts, it stands for those that no file lists. It never gives its word."""


class Rights(Note[str, TableEntry]):
    """The latest settings of tokens and promotions that the host has seen."""

    def __init__(self, path: Path, subject: str, hosts: list[str]) -> None:
        super().__init__(path, subject, dict[str, TableEntry])
        self._hosts = hosts

    @property
    def hosts_witnessed(self) -> list[str] | None:
        """Return the cluster's hosts as of the note, or None if the note proves nothing."""
        if (entry := self.entries.get(_HOSTS)) is None:  # A note of format 5 does not list them.
            return [] if self.was_kept else None
        return stored.decode(entry.value, list[str]) if entry.value else None

    def follow(self, tenants: Tenants) -> None:
        tenants.on_heard = partial(self.take_in, tenants)
        tenants.save_note = self.flush

    def take_in(self, tenants: Tenants) -> None:
        changes = tenants.rights_since(self.entries)
        if tenants.hold is None:
            hosts = self._hosts + [_JOINED] * tenants.has_had_joined_hosts
            changes[_HOSTS] = TableEntry(0, stored.encode(hosts))
        elif self.hosts_witnessed is None:
            changes[_HOSTS] = ABSENT
        self.update(changes)

    def on_unsaved(self) -> None:
        with suppress(OSError):  # A note that is out of date would pass for a proof.
            self._path.unlink()


async def recall_rights(config: ClusterConfig, host: str, ledger: Ledger) -> Rights:
    """End in the ledger each token and promotion that this host has seen end."""
    # The secret for tickets stays with the data through restores, as the cluster's id does not.
    secret = await until_answered(partial(read_key, ledger, TICKET_KEY))
    subject = hashlib.sha256(secret or b"").hexdigest()
    note = Rights(Path(config.data, host, "rights"), subject, _hosts_of(config))
    await until_answered((settings := Membership(ledger, secrets.token_hex(6)).settings).read)
    (tenants := Tenants(config.tenants)).follow(settings)
    if ended := tenants.ended_by(note.entries):
        await until_answered(partial(settings.merge, ended))
        log.warning("the ledger lacked later changes, now made again: %s", ", ".join(ended))
    if tenants.hold and (hosts := note.hosts_witnessed) is not None:
        witness = stored.encode(Witness(tenants.hold.id, hosts))
        await until_answered(partial(settings.change, WITNESS + host, witness))
    return note


async def holding_tokens(config: ClusterConfig, restored: Ledger, digest: str) -> list[Put]:
    """Return the writes that disable a restored ledger's tokens, and accept one with `digest`."""
    await with_retries((settings := Membership(restored, "").settings).read)
    (tenants := Tenants(config.tenants)).follow(settings)
    if not (holders := [name for name, it in tenants.items() if it.token_sha256]):
        return []
    owner = min(holders, key=lambda name: (not tenants[name].operator, name not in config.tenants))
    at = max(time.time(), *(it.token_made_at for it in tenants.values()))
    hosts = _hosts_of(config) + [_JOINED] * tenants.has_had_joined_hosts
    values = {
        HOLD: stored.encode(TokenHold(secrets.token_hex(8), hosts)),
        RESTORE_TOKEN: stored.encode(RestoreToken(owner, digest)) if digest else b"",
    }
    return [
        Put(SETTINGS + key.encode(), stored.encode(TableEntry(int(at * 1e6) + 1, value)))
        for key, value in values.items()
    ]


def _hosts_of(config: ClusterConfig) -> list[str]:
    return [node.name for node in config.nodes if node.role == "host"]
