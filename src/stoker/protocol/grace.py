"""How a sandbox's lease outlasts an outage of the ledger, so that its running calls survive.

A node cannot tell a ledger that is down from one that it is cut off from. But only a host can end
a binding, so the node may go on while every host promises not to. Why that is safe:

- A node counts each host that contacts it, until a read of the ledger that it sends over
  `COUNTED_S` later. So a host that it answered within that time before a revocation is counted
  until the node has seen that revocation.
- Without the ledger, only an unbroken lease is extended, and only from the oldest of the counted
  hosts' promises. Each such host waits out a lease from its own last promise too.
- No promise counts from later than the grace after the node's last read of the ledger. A host that
  may not be counted waits out the grace as well.
"""

from msgspec import Struct

from stoker.limits import LEASE_S, LEASE_WAIT_S
from stoker.protocol.steps import Wire

COUNTED_S = 60.0
CLOCK_MARGIN = LEASE_WAIT_S / LEASE_S
"""These waits allow for the same difference in clocks' rates as the lease's own."""


class Moment(Struct, array_like=True, frozen=True, order=True):
    """A time from which a lease may run, on its node's clocks."""

    loop_s: float
    watchdog_s: float


class Contact(Wire):
    """Host to a sandboxes' node that has a grace. `host` and `node` are incarnations."""

    host: str
    node: str
    sent_s: float
    promise: Moment | None = None
    """From a `Counted`. The host ends none of the node's bindings within a lease of this."""


class Counted(Wire):
    """Node to host: its lease now lasts only by the ledger's word or with this host's."""

    contact: Contact
    moment: Moment
