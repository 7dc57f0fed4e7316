"""A host's side of `protocol.grace`: its promises to sandboxes, and the waits that they cost."""

from collections import OrderedDict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from math import inf

from stoker.membership import EnrolledNode
from stoker.protocol.bindings import Binding
from stoker.protocol.grace import CLOCK_MARGIN, COUNTED_S, Contact, Counted, Moment

CONTACT_S, PROMISE_S = 5.0, 0.3
"""Between contacts: usually, and while the ledger is away."""
RETURN_S = 5.0
"""Promises go on for this long after the ledger is back, since a node may find it later."""


@dataclass(slots=True)
class _Node:
    contact: Contact
    """The last that was sent."""
    counted_s: float = -inf
    """When the last contact that it answered was sent."""
    moment: Moment | None = None
    """Of that answer, until it is used."""
    promised_s: float = -inf
    """A time after every moment that was promised. It is infinite until the tick after a promise,
    since the loop's clock stands still for a turn, even through a pause."""


class Promises:
    def __init__(self) -> None:
        self._nodes: dict[str, _Node] = {}
        """Each node's state, by its incarnation."""
        self._needed_s = -inf
        self._waits: OrderedDict[tuple[str, str, int], float] = OrderedDict()
        """When the wait ends for each revocation that this host has lately seen, oldest first."""

    def tick(
        self, host: str, members: Iterable[EnrolledNode], ledger_is_silent: bool, now: float
    ) -> Iterator[tuple[str, Contact]]:
        """What to send, and to which address."""
        for name, node in list(self._nodes.items()):
            node.promised_s = min(node.promised_s, now)
            if now > max(node.contact.sent_s, node.promised_s) + COUNTED_S:
                del self._nodes[name]
        self._needed_s = now if ledger_is_silent else self._needed_s
        needed = now < self._needed_s + RETURN_S
        for member in (member for member in members if member.grace_s):
            name = member.incarnation
            node = self._nodes.setdefault(name, _Node(Contact(host, name, -inf)))
            calm = node.counted_s == node.contact.sent_s and not needed
            if now >= node.contact.sent_s + (CONTACT_S if calm else PROMISE_S):
                node.contact = Contact(host, name, now)
                if needed and node.moment:
                    node.contact.promise, node.moment, node.promised_s = node.moment, None, inf
                yield member.address, node.contact

    def on_counted(self, counted: Counted) -> None:
        contact, node = counted.contact, self._nodes.get(counted.contact.node)
        if node and contact.host == node.contact.host and contact.sent_s > node.counted_s:
            node.counted_s, node.moment = contact.sent_s, counted.moment

    def promised_s(self, binding: Binding, now: float) -> float:
        """The last time from which this host has let the holder's lease run."""
        node = self._nodes.get(binding.incarnation)
        return min(node.promised_s, now) if node else -inf

    def grace_s(self, binding: Binding, now: float) -> float:
        """How long the holder of a binding that is revoked by now may last on others' promises."""
        node = self._nodes.get(binding.incarnation)
        return 0.0 if node and now < node.counted_s + COUNTED_S else CLOCK_MARGIN * binding.grace_s

    def wait_ends_s(self, binding: Binding, lease_wait_s: float, now: float) -> float:
        """For a binding whose revocation has committed. Each owner counts on its own clock, from
        when it first saw that, even if the shard has been away since."""
        waits = self._waits
        while waits and next(iter(waits.values())) + COUNTED_S < now:
            waits.popitem(last=False)
        key = binding.session, binding.incarnation, binding.fence
        return max(now, waits.setdefault(key, now + lease_wait_s + self.grace_s(binding, now)))
