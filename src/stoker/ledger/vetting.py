"""Decides whether the etcd that answers at an address is a member of this cluster's ledger.

Each new connection is vetted before it carries a call. A connection ends with its etcd process,
and a ledger keeps its cluster for as long as it runs, so the calls themselves need no check.
"""

from collections.abc import Callable, Collection, Iterable

from stoker.config import LedgerConfig
from stoker.ledger.wire import etcd_pb2 as pb

IDENTITY_KEY = b"cluster/identity"
VACATED = "127.0.0.1:0"
"""The address of a seat that its member has given up. Nothing can listen there."""


def same_ledger(theirs: Collection[str], ours: Iterable[str]) -> bool:
    """Whether two lists of peer addresses describe one ledger. They differ by a member while one
    is being replaced, so it is enough that most of theirs are ours, or one of a rescued two."""
    shared = len(set(theirs).intersection(ours))
    return 2 * shared > len(theirs) or (shared, len(theirs)) == (1, 2)


class MemberVerifier:
    def __init__(self, config: LedgerConfig, counts_members: bool = True) -> None:
        """A supervisor has its own check of the number of members."""
        self._counts_members = counts_members
        self._peers = [member.peer for member in config.members]
        self._peer_by_client = {(each.name, each.client): each.peer for each in config.members}
        self._superseded: set[str] = set()
        self.identity: bytes | None = None
        """What a member must hold under `IDENTITY_KEY`. With None, any cluster's will do."""
        self.on_verdict: Callable[[str, str], None] = lambda address, objection: None

    @property
    def replaced(self) -> bool:
        """Whether most members now hold another cluster, as after a restore."""
        return 2 * len(self._superseded) > len(self._peers)

    def objection(self, address: str, members: Iterable[pb.Member], identity: bytes | None) -> str:
        """Why the member that says this of itself must not be used. Empty if it may be."""
        peers = sorted(self._peer_of(member) for member in members if not member.is_learner)
        objection, count = "", sum(peer != VACATED for peer in peers)
        self._superseded.discard(address)
        if not same_ledger(peers, self._peers):
            objection = f"it belongs to another cluster, whose members are at {', '.join(peers)}"
        elif self._counts_members and count > len(self._peers):
            objection = f"the ledger has {count} members, and this file has {len(self._peers)}"
        elif self.identity is not None and identity is None:
            objection = "it holds none of this cluster's data"
        elif self.identity not in (None, identity):
            objection = "it now belongs to another cluster, as after a restore"
            self._superseded.add(address)
        self.on_verdict(address, objection)
        return objection

    def _peer_of(self, member: pb.Member) -> str:
        """As our file has it, if it can be known. A disk that is forced to start alone on another
        machine keeps its old peer address, and only its client address is new."""
        client, peer = (
            "".join(urls[:1]).partition("://")[2] for urls in (member.client_urls, member.peer_urls)
        )
        return self._peer_by_client.get((member.name, client), peer)


def is_whole_ledger(theirs: list[str], ours: list[str]) -> bool:
    """A file that leaves members out would take too few copies for a majority."""
    return same_ledger(theirs, ours) and len(theirs) <= len(ours)
