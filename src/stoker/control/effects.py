"""What a local controller asks its shell to do."""

from collections import deque

from msgspec import Struct

from stoker.policy.interface import Evict, Rank, Warm
from stoker.protocol.messages import Message
from stoker.protocol.steps import ChatDelta, Run, Tokens


class SendMessage(Struct, gc=False):
    address: str
    message: Message


class SendText(Struct, gc=False):
    address: str
    tokens: Tokens


class StartJob(Struct, gc=False):
    run: Run
    messages: list[bytes]
    """A model step's whole prompt. It changes once the step has finished or is aborted."""
    priority: int
    interruptible: bool = False


class InterruptJob(Struct, gc=False):
    """If its reply can go on elsewhere, end the request and call `on_interrupted`."""

    run: Run


class AbortJob(Struct, gc=False):
    run: Run


class Retain(Struct, gc=False):
    instance: str
    orders: list[Rank | Evict]


class StartWarm(Struct, gc=False):
    instance: str
    order: Warm
    prompt: ChatDelta | None
    """None: report a failure without asking the engine."""


class SetAlarm(Struct, gc=False):
    """Replaces this instance's last alarm."""

    instance: str
    at_s: float


Effect = SendMessage | SendText | StartJob | InterruptJob | AbortJob | Retain | StartWarm | SetAlarm
Outbox = deque[Effect]
