"""One controller's side of moves: its peers, its open offers, and the offers that it has seen."""

from collections.abc import Mapping

from msgspec.structs import replace

from stoker.control.held import OFFERED, HeldJob
from stoker.control.owners import Owners
from stoker.protocol.moves import COPY_ATTEMPT, Offer, OfferAnswer
from stoker.protocol.signals import Load
from stoker.protocol.steps import ChatDelta

ANSWER_WAIT_S = 0.5
SHUN_S = 5.0
"""How long a peer that did not answer gets no offers, though its loads may still arrive."""


class Mover:
    """Its state grows with the peers and the open offers, never with past moves."""

    def __init__(self, name: str, incarnation: str) -> None:
        self._name = name
        self._incarnation = incarnation
        self._clock = 0
        self._shunned_until_s: dict[str, float] = {}
        self._last_seen: dict[str, tuple[str, int]] = {}
        self.addresses: Mapping[str, str] = {}
        self.loads: dict[str, Load] = {}
        """The loads of the peers that may be offered a step."""
        self.open: dict[int, tuple[HeldJob, str]] = {}
        """By move, oldest first: the step and the peer."""

    def set_peers(self, addresses: Mapping[str, str]) -> None:
        self.addresses = addresses
        for table in (self.loads, self._shunned_until_s, self._last_seen):
            for name in [name for name in table if name not in addresses]:
                del table[name]

    def on_load(self, load: Load, now: float) -> None:
        if load.refusing:
            self.loads.pop(load.instance, None)
        elif now >= self._shunned_until_s.get(load.instance, now):
            self.loads[load.instance] = load

    def offer(self, step: HeldJob, peer: str, owners: Owners, now: float) -> Offer:
        offer = self._write(step, peer, owners, now - step.arrived_s)
        step.phase, step.move, step.since_s = OFFERED, offer.move, now
        self.open[step.move] = (step, peer)
        return offer

    def copy(self, step: HeldJob, peer: str, owners: Owners) -> Offer:
        offer = self._write(step, peer, owners, 0.0)
        assert isinstance(offer.run.work, ChatDelta)
        offer.run.attempt, offer.run.work.stream = COPY_ATTEMPT, False
        offer.run.work.begun = None
        return offer

    def _write(self, step: HeldJob, peer: str, owners: Owners, queued_s: float) -> Offer:
        self._clock += 1
        run, work = step.run, step.run.work
        if isinstance(work, ChatDelta):
            assert step.transcript is not None
            seed, messages = step.transcript.digests[0], step.transcript.messages[:]
            work = replace(work, base_count=0, base_digest=seed, messages=messages)
        epoch, owner = owners.epochs[run.shard], owners.addresses[run.shard]
        run = replace(run, instance=peer, epoch=epoch, attempt=step.attempt, work=work)
        moves = step.moves + 1
        return Offer(self._name, self._incarnation, self._clock, owner, run, queued_s, moves)

    def is_new(self, offer: Offer) -> bool:
        """Each offer is answered at most once, or a copy of a declined one might be accepted.

        One number a peer is enough: an offer that was overtaken passes for a copy, gets no answer,
        and goes back to the host.
        """
        incarnation, move = self._last_seen.get(offer.source, ("", 0))
        if incarnation == offer.incarnation and offer.move <= move:
            return False
        self._last_seen[offer.source] = (offer.incarnation, offer.move)
        self._clock = max(self._clock, offer.move)
        return True

    def close(self, answer: OfferAnswer) -> tuple[HeldJob, str] | None:
        """The offer that this answers, if it is still open."""
        return self.open.pop(answer.move, None) if answer.incarnation == self._incarnation else None

    def expire(self, now: float) -> list[HeldJob]:
        """Give up on offers with no answer."""
        if not self.open:
            return []
        late = [pair for pair in self.open.values() if now - pair[0].since_s >= ANSWER_WAIT_S]
        for _, peer in late:
            self.loads.pop(peer, None)
            self._shunned_until_s[peer] = now + SHUN_S
        return [step for step, _ in late]
