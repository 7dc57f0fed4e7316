"""A node's side of `protocol.grace`: whose promises its lease needs. No I/O, no clock."""

from dataclasses import dataclass
from math import inf

from stoker.protocol.grace import CLOCK_MARGIN, COUNTED_S, Contact, Moment

NEVER = Moment(-inf, -inf)


@dataclass(slots=True)
class _Host:
    heard_s: float
    promise: Moment = NEVER


class Grace:
    def __init__(self, length_s: float) -> None:
        self._length_s = length_s
        self._hosts: dict[str, _Host] = {}
        self._read = NEVER

    @property
    def counted(self) -> dict[str, float]:
        return {name: host.heard_s for name, host in self._hosts.items()}

    def inherit(self, counted: dict[str, float]) -> None:
        """These hosts were told that they are counted, by the node's last process."""
        self._hosts = {name: _Host(heard_s) for name, heard_s in counted.items()} | self._hosts

    def on_read(self, sent: Moment) -> None:
        """The ledger has answered a read of the revocations."""
        self._read, since_s = sent, sent.loop_s - CLOCK_MARGIN * COUNTED_S
        self._hosts = {name: host for name, host in self._hosts.items() if host.heard_s > since_s}

    def on_contact(self, contact: Contact, now: float) -> Moment:
        """Returns the moment from which all the hosts have promised a lease."""
        host = self._hosts.setdefault(contact.host, _Host(now))
        host.heard_s = now
        if contact.promise and self._since_read_s(contact.promise) <= self._length_s:
            host.promise = max(host.promise, contact.promise)
        return min(host.promise for host in self._hosts.values())

    def _since_read_s(self, moment: Moment) -> float:
        """A node that was paused between reading its two clocks has them far apart."""
        return max(moment.loop_s - self._read.loop_s, moment.watchdog_s - self._read.watchdog_s)
