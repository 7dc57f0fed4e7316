"""Tells a controller when it may give its engine a step that could end this host's machine."""

from stoker.host.core.effects import Outbox, SendToNode
from stoker.host.core.state import HostState, StepState
from stoker.protocol.outcomes import Suspicion
from stoker.protocol.steps import Noted, Trial


def answer_trial(state: HostState, outbox: Outbox, trial: Trial) -> None:
    """The controller asks again until it hears, so nothing is kept for it here."""
    step, server = state.steps.get(trial.key), state.fleet.servers.get(trial.waits_on)
    if server and (step is None or not step.future.replayed or _is_stored(step, trial.if_lost)):
        outbox.append(SendToNode(server.node.member.address, Noted(trial.waits_on, trial.key)))


def _is_stored(step: StepState, if_lost: Suspicion) -> bool:
    if (record := step.earlier_attempts()) is None:
        return False
    stored = record.suspicion
    return (stored.crashes, stored.strikes) == (if_lost.crashes, if_lost.strikes)
