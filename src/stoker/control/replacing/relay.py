"""Connects a node to the process that it replaces, and to the one that replaces it.

A process can have both at once, if it is replaced before its own predecessor's calls have ended.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol, cast

from stoker.control.effects import SendMessage
from stoker.control.executors import NodeSandboxes
from stoker.control.replacing.line import Line
from stoker.control.replacing.predecessor import Predecessor, add_to_holding
from stoker.control.replacing.successor import Successor
from stoker.control.switchboard import Switchboard
from stoker.errors import ConfigError
from stoker.limits import LEASE_WAIT_S
from stoker.protocol.messages import Message
from stoker.protocol.steps import Holding, Run
from stoker.protocol.succession import (
    Dismissed,
    Handover,
    Inbound,
    Leave,
    Outbound,
    Progress,
    Ready,
    Refusal,
    Succession,
    Unbegun,
    Yielded,
)

PROGRESS_S = 0.02
LOOK_S, SILENT_LOOKS = 0.25, 10
"""A silent predecessor is killed before hosts, whose questions wait for it, give the node up. Looks
are counted, so that a pause of the whole machine uses up only one."""
LINGER_S = 2.0
"""The old process stays this long after its last step, since messages may still be on their way."""

log = logging.getLogger(__name__)


class Node(Protocol):
    """As in `InstanceNode`."""

    board: Switchboard
    send: Callable[[str, Message], None]

    def serve(self, sender: str, message: Message) -> None: ...
    def flush(self) -> None: ...


class Relay:
    def __init__(self, node: Node, sandboxes: NodeSandboxes | None) -> None:
        self._node, self._sandboxes = node, sandboxes
        self.predecessor: Predecessor | None = None
        self.successor: Successor | None = None
        self._silent_looks = 0

    def _now(self) -> float:
        return asyncio.get_running_loop().time()

    def route(self, sender: str, message: Message) -> None:
        """Handle another node's message, here or in the predecessor."""
        (self.predecessor.route if self.predecessor else self._serve)(sender, message)

    def _serve(self, sender: str, message: Message) -> None:
        if type(message) is not Run or not self.successor or self.successor.keeps(sender, message):
            self._node.serve(sender, message)

    # In the new process

    async def take_over(self, line: Line) -> None:
        """Once it returns, the node's address is free, and `follow` must be run."""
        line.send(Ready())
        if type(answer := await line.next()) is not Handover:
            why = answer.reason if type(answer) is Refusal else "it has ended"
            raise ConfigError(f"the node's running process could not be replaced: {why}")
        if self._sandboxes:
            self._sandboxes.inherit(answer.estate)
        self.predecessor = Predecessor(
            answer, self._node.board, line.send, self._serve, self._now()
        )

    async def follow(self, line: Line) -> None:
        """Serve as the predecessor's link to the other nodes, until it has ended."""
        predecessor = self.predecessor
        assert predecessor is not None
        line.listen(lambda message: self._from_predecessor(predecessor, message))
        try:
            while not line.lost.is_set():
                with suppress(TimeoutError):
                    await asyncio.wait_for(line.lost.wait(), LOOK_S)
                self._silent_looks += 1
                if self._silent_looks > SILENT_LOOKS:
                    line.kill_peer()
        finally:
            line.close()
        if predecessor.steps or predecessor.objects:
            log.warning("the node's last process has ended early, so its calls start again")
        self.predecessor = None
        predecessor.on_ended(self._now())
        self._node.flush()
        if predecessor.objects:
            await asyncio.sleep(LEASE_WAIT_S)  # Only then are their processes sure to be dead.
            self._take([Yielded(name) for name in predecessor.objects])

    def _from_predecessor(self, predecessor: Predecessor, message: Succession) -> None:
        node, self._silent_looks = self._node, 0
        if type(message) is Outbound:
            if type(message.message) is not Holding:
                return node.send(message.address, message.message)
            node.board.on_message(*predecessor.take_sync(), self._now())
            add_to_holding(cast(SendMessage, node.board.outbox[-1]), message.message)
        elif type(message) is Inbound:
            self._on_arrival(message.sender, message.message)
        elif type(message) is Unbegun:
            self._serve(message.sender, message.run)
        elif type(message) is Progress:
            predecessor.on_progress(message, self._now())
            self._take(message.yielded)
        node.flush()

    def _on_arrival(self, sender: str, message: Message) -> None:
        """It came on a connection of this process or an earlier one. The newest routes it."""
        if self.successor:
            self.successor.tell(Inbound(sender, message))
        else:
            self.route(sender, message)

    def _take(self, yielded: list[Yielded]) -> None:
        for each in yielded if self._sandboxes else ():
            cast(NodeSandboxes, self._sandboxes).take(each)

    def leave(self) -> None:
        if self.predecessor:
            self.predecessor.tell(Leave())

    # In the old process

    def hand_over(self, line: Line) -> Callable[[str, Message], None]:
        """Returns the receiver of what still comes on this process's connections."""
        node = self._node
        self.successor = Successor(
            node.board, self._sandboxes, line.send, lambda: self.predecessor, self._now()
        )
        node.send = self.successor.send
        line.listen(self._from_successor)
        return self._on_arrival

    async def finish(self, line: Line) -> None:
        """Returns once it has nothing left, or the successor has gone."""
        successor, until_s = self.successor, self._now() + LINGER_S
        assert successor is not None
        while self._now() < until_s:
            await asyncio.sleep(PROGRESS_S)
            if line.lost.is_set():
                return log.warning("the node's new process has ended, so this one does too")
            if self.predecessor or not successor.is_owed_nothing:
                until_s = self._now() + LINGER_S
            successor.tell_progress()
        line.flush()

    def _from_successor(self, message: Succession) -> None:
        if type(message) is Inbound:
            self.route(message.sender, message.message)
        elif type(message) is Dismissed:
            if self.predecessor:
                self.predecessor.tell(message)
            self._node.board.drop_all(message.instance, self._now())
        elif type(message) is Leave and self._sandboxes:
            self.leave()
            self._sandboxes.leave()
        self._node.flush()
