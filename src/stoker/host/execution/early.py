"""When a replay that began before a takeover may stand for the one that follows it.

An early run replays a copy of a journal that its owner is still adding to. It is taken only if each
of its steps had the inputs that the real replay would give it. See journal/replaying-early.md.
"""

from operator import attrgetter

from stoker.host.execution.interface import AgentTask, StartAgent
from stoker.protocol.outcomes import Entry
from stoker.workflow.calls import RunStart
from stoker.workflow.rules import EXACT_RULES

_NO_END = 1 << 62
_MARKS = attrgetter("index", "fingerprint", "status", "at")


def before_its_end(start: RunStart) -> RunStart:
    """The start of an early run. It is not judged, since its journal's end is not known."""
    return start._replace(trial=start.trial and start.trial._replace(entries=_NO_END))


def is_a_beginning_of(order: StartAgent, task: AgentTask, journal: list[Entry]) -> bool:
    """Whether a run of this task and journal, which has made no decision of its own, has done what
    the ordered one would. The copy was read with no lock, so it may even have a gap."""
    steps, real = len(journal), order.task.start
    return (
        order.replaying
        and real.loop_rules >= EXACT_RULES
        and order.task.version == task.version
        and _inputs(real, steps) == _inputs(task.start, steps)
        and [*map(_MARKS, order.journal[:steps])] == [*map(_MARKS, journal)]
    )


def _inputs(start: RunStart, last_step: int) -> object:
    """The rest of a trial is read only at the journal's end, or by a step that makes a decision. An
    empty decision only marks how far the run has come."""
    trial = start.trial and (start.trial.is_new_code, start.trial.at_rest)
    decided = {step: data for step, data in start.decided if data and step <= last_step}
    return start._replace(trial=None, decided=()), trial, decided
