"""What a node needs of a network."""

from collections.abc import Callable
from typing import Protocol

from stoker.protocol.messages import Message

Receiver = Callable[[str, Message], None]
"""Takes the sender's address and one message."""


class Endpoint(Protocol):
    """One node's address. Sending never blocks or fails: what cannot be delivered is lost."""

    address: str

    async def listen(self, receiver: Receiver) -> None: ...

    def send(self, address: str, message: Message) -> None:
        """Queue a message for this loop turn's write. The caller must not change it afterwards."""

    def flush(self) -> None:
        """Write what is queued now. On a busy node, the next turn is milliseconds away."""

    def in_transit(self) -> list[tuple[str, Message]]:
        """The large messages that are still on their way, and where to. Others overtake them."""

    def refused(self, address: str) -> bool:
        """Whether the last try to connect there found a machine with no such process."""

    async def close(self) -> None: ...
