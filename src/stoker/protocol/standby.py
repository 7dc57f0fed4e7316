"""The stream from a shard's owner to its standby. `host.standby.updates` has what it carries."""

from stoker.protocol.steps import Wire

FORGOTTEN = -1


class Copying(Wire):
    """Owner to standby: one update. It is sent again until it has been acknowledged."""

    incarnation: str
    stream: int
    """A higher one voids all that the owner's earlier streams have carried."""
    number: int
    update: bytes
    is_routine: bool = False
    """Nothing waits for it or for its answer, so they may leave with the links' next tick."""


class Copied(Wire):
    """The answer to `Copying`."""

    stream: int
    count: int
    """How many of its updates the standby has had, or `FORGOTTEN` if it has dropped its copies."""
    building: list[int]
    """The serial numbers of the copies that it has yet to replay."""
    has_room: bool
    is_routine: bool = False
