"""The global controller: summaries and loads in, a directive out. No step waits for it."""

import asyncio
import logging
from collections.abc import Collection, Iterable

from stoker.context import NodeContext
from stoker.control.election import HEARTBEAT_S, TERM_KEY, Candidate, Term, supersedes
from stoker.ledger.interface import Guard, LedgerUnavailable, Put, Range
from stoker.limits import SILENCE_S
from stoker.membership import EnrolledNode, Membership
from stoker.policy.failsafe import FailsafePlanner
from stoker.policy.interface import Planner
from stoker.protocol import stored
from stoker.protocol.messages import Message
from stoker.protocol.signals import Instance, Summary
from stoker.protocol.steps import Publish, Report, Summarise

log = logging.getLogger(__name__)


class LatestSignals:
    """The newest word from each host and node. Standbys keep it too, to act at once."""

    def __init__(self) -> None:
        self.published: Publish | None = None
        self._summaries: dict[str, tuple[Summary, float]] = {}
        self._reports: dict[str, tuple[Report, float]] = {}
        self._instances: dict[str, Instance] = {}

    def on_message(self, message: Message, now: float) -> None:
        if isinstance(message, Report):
            self._reports[message.node] = (message, now)
        elif isinstance(message, Summarise):
            self._summaries[message.summary.host] = (message.summary, now)
        elif isinstance(message, Publish) and supersedes(message, self.published):
            self.published = message

    def on_membership(self, members: Iterable[EnrolledNode], draining: Collection[str]) -> None:
        self._instances = {
            instance.name: instance
            for member in members
            for instance in member.instances
            if member.name not in draining and instance.name not in draining
        }

    def summaries(self, now: float) -> list[Summary]:
        return [summary for summary, at_s in self._summaries.values() if now - at_s <= SILENCE_S]

    def plan(self, planner: Planner, election: int, now: float) -> Publish:
        instances = [
            (instance, load)
            for report, at_s in self._reports.values()
            if now - at_s <= SILENCE_S
            for load in report.loads
            if (instance := self._instances.get(load.instance)) is not None
        ]
        last = self.published
        standing = last.directive if last else None
        directive = planner.plan(self.summaries(now), instances, standing, now)
        self.published = Publish(election, last.counter + 1 if last else 1, directive)
        return self.published


class GlobalNode:
    """Acts while it holds the term, and otherwise stands by."""

    def __init__(self, ctx: NodeContext) -> None:
        self._ctx = ctx
        self._overview = LatestSignals()
        self._candidate = Candidate(ctx.node.name, ctx.incarnation)
        self._membership = Membership(ctx.ledger, ctx.incarnation, self._on_membership)

    @property
    def acting(self) -> bool:
        return self._candidate.acting

    async def run(self) -> None:
        """Serve until cancelled."""
        ctx = self._ctx
        self._now = asyncio.get_running_loop().time
        await ctx.endpoint.listen(
            lambda _, message: self._overview.on_message(message, self._now())
        )
        member = EnrolledNode(ctx.node.name, "global", ctx.endpoint.address, ctx.incarnation)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._membership.keep(lambda: member))
            tasks.create_task(self._stand())
            while True:
                await asyncio.sleep(ctx.tick_s)
                if self.acting:
                    await self._act()

    def _on_membership(self) -> None:
        self._ctx.tenants.follow(self._membership.settings)
        membership = self._membership
        self._overview.on_membership(membership.members.values(), membership.leaving)

    async def _act(self) -> None:
        """Publish for one term, with a planner that starts from the last directive."""
        ctx, overview, term = self._ctx, self._overview, self._candidate.term
        assert term is not None
        ctx.counters["elections"] += 1
        log.info("acting as the global controller", extra={"election": term.election})
        planner = FailsafePlanner(ctx.policy, ctx.setting, ctx.errors)
        while self.acting and (current := self._candidate.term) is not None:
            deposed = overview.published and overview.published.election > current.election
            if not deposed and overview.summaries(self._now()):
                publish = overview.plan(planner, current.election, self._now())
                for member in self._membership.members.values():
                    if member.name != ctx.node.name:
                        ctx.endpoint.send(member.address, publish)
            await asyncio.sleep(ctx.tick_s)

    async def _stand(self) -> None:
        while True:
            try:
                await self._vote()
            except LedgerUnavailable:
                self._candidate.lose_sight()
            await asyncio.sleep(HEARTBEAT_S)

    async def _vote(self) -> None:
        ledger, candidate, span = self._ctx.ledger, self._candidate, Range.key(TERM_KEY)
        proposal = candidate.proposal(bool(self._overview.summaries(self._now())), self._now())
        if proposal is None:
            (items,) = await ledger.read([span])
        else:
            guard = Guard(TERM_KEY, stored.encode(candidate.term) if candidate.term else None)
            committed = await ledger.txn([guard], [Put(TERM_KEY, stored.encode(proposal))], [span])
            (items,) = committed.reads
        candidate.observe(stored.decode(items[0][1], Term) if items else None, self._now())
