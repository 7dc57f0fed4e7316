"""Who is in the cluster. Nodes enrol here; whether they are alive is learnt from their traffic."""

from msgspec import Struct

from stoker.config import Role
from stoker.ledger.interface import Ledger, Put, Range
from stoker.protocol import stored
from stoker.protocol.signals import Instance

_VERSION = b"directory/version"
_MEMBERS = b"directory/member/"
_DRAINING = b"directory/draining/"


class Member(Struct, frozen=True):
    name: str
    role: Role
    address: str
    incarnation: str
    instances: tuple[Instance, ...] = ()
    versions: tuple[str, ...] = ()
    """The versions of the app that it can run, newest first. Empty if it runs no user code."""


class Directory:
    """A node's copy of the membership. Polling it costs one small read while nothing changes."""

    def __init__(self, ledger: Ledger, incarnation: str) -> None:
        self._ledger = ledger
        self._incarnation = incarnation
        self._changes = 0
        self._version: object = None
        self.members: dict[str, Member] = {}
        self.draining: frozenset[str] = frozenset()
        """Names of nodes and of instances."""

    async def enrol(self, member: Member) -> None:
        await self._change(Put(_MEMBERS + member.name.encode(), stored.encode(member)))

    async def set_draining(self, name: str, draining: bool) -> None:
        key = _DRAINING + name.encode()
        await self._change(Put(key, stored.encode(name)) if draining else Range.key(key))

    async def _change(self, write: Put | Range) -> None:
        self._changes += 1
        version = stored.encode((self._incarnation, self._changes))
        await self._ledger.txn([], [write, Put(_VERSION, version)])

    async def refresh(self) -> bool:
        """Catch up, and say whether anything changed. Raises `LedgerUnavailable`."""
        (version,) = await self._ledger.read([Range.key(_VERSION)])
        if version == self._version:
            return False
        members, drains = await self._ledger.read([Range.prefix(_MEMBERS), Range.prefix(_DRAINING)])
        decoded = (stored.decode(value, Member) for _, value in members)
        self.members = {member.name: member for member in decoded}
        self.draining = frozenset(stored.decode(value, str) for _, value in drains)
        self._version = version
        return True
