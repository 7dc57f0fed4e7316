"""Messages between two processes of one instance node, while the new one replaces the old.

They go in order over a local socket, and none is lost. The new process is the **successor**, and
the old one its **predecessor**. See journal/replacing-a-node.md.
"""

from msgspec import Struct

from stoker.protocol.bindings import Binding
from stoker.protocol.messages import Message
from stoker.protocol.outcomes import Saved
from stoker.protocol.steps import Publish, Run, Wire

StepName = tuple[str, str]
"""An instance, and the key of a step there."""


class Welcome(Wire):
    """The predecessor's first message. The successor must agree with all but `serving`."""

    protocol: int
    incarnation: str
    address: str
    cluster: str
    grace_s: float
    serving: list[str]
    """Its instances that serve, which the successor must get ready before it takes them."""


class Refusal(Wire):
    """In place of a `Welcome` or a `Handover`."""

    reason: str


class Ready(Wire):
    """The successor asks for the address."""


class BoundSession(Struct, array_like=True):
    """What the sandboxes knew of a session at the handover."""

    id: str
    shard: int
    dead_to: int
    last: Binding | None
    saved: dict[str, Saved]
    objects: list[str]
    """Those of which the predecessor may still have something. Each will be `Yielded`."""


class Estate(Struct, array_like=True):
    """What a node's sandboxes pass on."""

    sessions: list[BoundSession] = []
    counted_hosts: dict[str, float] = {}
    """As in `protocol.grace`, with when each was last heard. Both processes have one clock."""


class Handover(Wire):
    """The predecessor has stopped listening, and from now on speaks only through the successor."""

    owners: dict[int, tuple[int, str]]
    """The epoch of each shard, and its owner's address."""
    synced_s: dict[str, float]
    steps: list[StepName]
    running: dict[str, int]
    estate: Estate
    knowledge: dict[str, bytes]
    """From each instance's scheduler."""
    published: Publish | None


class Yielded(Struct, array_like=True):
    """Nothing of this object runs in the predecessor, and nothing ever will."""

    object: str
    saved: Saved | None = None
    order: float = -1
    save_order: float = -1
    saved_last: bool = False


class Progress(Wire):
    """Predecessor to successor, many times a second."""

    ended: list[StepName]
    running: dict[str, int]
    """The slots that it still fills, for each instance of which it has a step."""
    yielded: list[Yielded]


class Inbound(Wire):
    """Another node's message. The predecessor passes on what still reaches it on its old
    connections, and the successor what concerns the predecessor's steps."""

    sender: str
    message: Message


class Outbound(Wire):
    """Predecessor to successor: send this."""

    address: str
    message: Message


class Unbegun(Wire):
    """Predecessor to successor: this step is yours."""

    sender: str
    run: Run


class Dismissed(Wire):
    """Successor to predecessor: the node no longer has this instance, so nobody wants its steps."""

    instance: str


class Leave(Wire):
    """Successor to predecessor: the node is stopping, so save and end every object now."""


Succession = (
    Welcome | Refusal | Ready | Handover | Progress | Inbound | Outbound | Unbegun | Dismissed
    | Leave
)  # fmt: skip
