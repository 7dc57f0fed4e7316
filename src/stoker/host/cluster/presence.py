"""Which of the enrolled nodes still run, and so which version of the app a new session gets."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from math import inf

from stoker.context import NodeContext
from stoker.host.cluster.adoption import RETURNING_S
from stoker.host.cluster.heartbeat import HeartbeatMonitor
from stoker.host.execution.outline import Outline
from stoker.ledger.interface import LedgerUnavailable
from stoker.limits import SILENCE_S
from stoker.membership import EnrolledNode, Membership
from stoker.system.stopping import STOP_S

RETIRE_AFTER_S, RETIRE_CHECK_S = 600.0, 5.0
"""A node that is silent for this long leaves the membership, if it is drained or has joined."""
LEFT_AFTER_S = STOP_S + RETIRE_CHECK_S
"""The same, for one that has joined and has said that it is stopping."""


class Presence:
    def __init__(self, ctx: NodeContext, membership: Membership, program: Outline) -> None:
        self._ctx = ctx
        self._membership = membership
        self._program = program
        self._now = asyncio.get_running_loop().time
        self._informed_s = inf
        """By when it will have heard every node that runs."""
        self._heard_s: dict[str, float] = {}
        """When each member's incarnation was last known to be alive."""

    def on_listening(self) -> None:
        self._informed_s = self._now() + SILENCE_S

    def on_heard(self, incarnations: Iterable[str], now: float) -> None:
        for incarnation in incarnations:
            self._heard_s[incarnation] = now

    def on_membership(self) -> None:
        incarnations = {member.incarnation for member in self._membership.members.values()}
        self._heard_s = {name: s for name, s in self._heard_s.items() if name in incarnations}

    async def retire_silent(self, monitor: HeartbeatMonitor) -> None:
        """Those that are drained or have joined. Time in which this host was paused or cut off
        does not count, and a change to a node's entry starts its count again."""
        membership, silent_s = self._membership, dict[EnrolledNode, float]()
        while True:
            since_s = self._now()
            await asyncio.sleep(RETIRE_CHECK_S)
            passed_s = monitor.confirmed * RETIRE_CHECK_S
            silent_s = {
                member: silent_s.get(member, 0) + passed_s
                for member in membership.members.values()
                if (member.joined or member.name in membership.draining)
                and self._heard_s.get(member.incarnation, -inf) < since_s
            }
            with suppress(LedgerUnavailable):
                for member in membership.superseded:
                    if member.joined and member in membership.superseded:
                        await membership.dismiss(member.name)
                        await membership.refresh()
                for member in silent_s:
                    if await self._retire(member, silent_s[member]):
                        silent_s[member] = 0
                        await membership.refresh()

    async def _retire(self, member: EnrolledNode, silent_s: float) -> bool:
        """Returns whether it tried to change the member's entry."""
        membership, has_left = self._membership, member.joined and member.stopping
        if silent_s < (LEFT_AFTER_S if has_left else RETIRE_AFTER_S):
            return False
        if membership.members.get(member.name) != member or not self._is_needless(member):
            return False
        if has_left:
            await membership.dismiss(member.name)
        elif member.joined:
            # Other hosts may hear it, and would start its calls again if its entry went.
            await membership.presume_stopping(member)
        else:
            await membership.retire(member.name)
        return True

    def _is_needless(self, gone: EnrolledNode) -> bool:
        """Calls wait for a pool that has an entry, and fail without one. A standby global
        controller is silent while it runs."""
        others = (member for member in self._membership.members.values() if member != gone)
        pools = {instance.pool for member in others for instance in member.instances}
        return gone.role != "global" and all(each.pool in pools for each in gone.instances)

    def newest_common_program(self) -> Outline:
        """During a rolling deploy, new sessions wait for the last node to have the code. A node
        that has only just gone silent may come back as it was, so it still counts. One that this
        host has never heard does not: its entry may be that of a process that is long gone."""
        since_s = self._now() - RETURNING_S
        heard = self._heard_s | {self._ctx.incarnation: self._now()}
        members = [member for member in self._membership.members.values() if member.versions]
        live = [m for m in members if heard.get(m.incarnation, since_s) > since_s]
        programs = self._program.versions()
        newest = {self._program.version, *(member.versions[0] for member in live)}
        # A version that is only ever in `previous` is retired, wherever that list has it.
        for version in sorted(programs, key=lambda version: version not in newest):
            if all(version in member.versions for member in live):
                return programs[version]
        return self._program

    def is_informed(self) -> bool:
        """Whether it knows which of the nodes that enrolled without its version still run."""
        newest, own = self._program.version, self._ctx.node.name
        return self._now() > self._informed_s or all(
            member.incarnation in self._heard_s
            for member in self._membership.members.values()
            if member.versions and newest not in member.versions and member.name != own
        )
