"""Whether this release may carry on a session that an earlier one began.

An older journal replays on today's loop, which parks the session if it makes a different call. But
the calls that were in flight are in no journal, so a replay can match and still differ in those.
Such a session goes on unasked only where that is ruled out. See journal/adopting-old-sessions.md.
"""

from collections.abc import Collection

from msgspec.structs import replace

from stoker.host.storage.history import History
from stoker.host.storage.records import (
    ROOT,
    Kept,
    Rebound,
    Record,
    ResumeAsked,
    Row,
    Traced,
    Upgraded,
)
from stoker.protocol.outcomes import Saved
from stoker.protocol.requests import GATEWAY_AGENT
from stoker.workflow.calls import KNOWN_LOOP_RULES, LOOP_RULES, Offer, RunStart, Trial
from stoker.workflow.replay.receives import receive_call
from stoker.workflow.rules import CONTRACT_RULES


def why_unknown(history: History, versions: Collection[str]) -> str:
    """Empty if there is code to replay it with."""
    version, rules = history.opened.version, history.loop_rules
    if rules not in KNOWN_LOOP_RULES:
        return f"the session follows loop rules {rules}, which need a newer release of Stoker"
    if version in versions:
        return ""
    return (
        f"the session began on version {version!r} of the app, which this host does not have. "
        "Deploy that version, or keep it in `App(previous=[...])`"
    )


def has_stood(history: History, was_at_rest: bool) -> bool:
    """Whether it is known to have no call in flight."""
    return was_at_rest or history.at_rest or bool(history.parked_at)


def as_upgraded(history: History, version: str, code: str) -> History:
    """A copy for the dry replay of a session at rest."""
    opened = replace(history.opened, code=code)
    copy = replace(
        history, opened=opened, restarts=dict(history.restarts), decided={}, at_rest=True
    )
    copy.apply(Upgraded(version, LOOP_RULES))
    return copy


def _parked_before_any_call(history: History) -> bool:
    """It has had only messages since its restart, which any version can be given again."""
    is_alone = history.restarts.keys() == history.journals.keys() == {ROOT}
    if not (history.parked_at and is_alone) or history.questions:
        return False
    mark = receive_call().fingerprint
    return all(entry.fingerprint == mark for entry in history.journals[ROOT])


def offer_for(history: History, newest: str) -> Offer | None:
    """None unless the session has done nothing since its first agent's restart."""
    opened = history.opened
    if not (history.is_at_its_restart or _parked_before_any_call(history)):
        return None
    if opened.agent == GATEWAY_AGENT or history.loop_rules not in KNOWN_LOOP_RULES:
        return None
    loans = history.loans.get(ROOT, {}).items()
    snapshots = {number: it.saved.state for number, it in loans if it.saved and it.saved.state}
    return Offer(newest, snapshots) if newest not in ("", opened.version) else None


def version_to_run(history: History, offer: Offer | None, versions: Collection[str]) -> str:
    """A session's own version judges an offer, unless that is gone."""
    own = history.opened.version
    return offer.version if offer and own not in versions else own


def trial_of(history: History, code: str, was_at_rest: bool) -> Trial | None:
    """Return what a replay on this code is held to. A working session on its own code is held to
    nothing, since its host may have ended just before it could store a sound failure."""
    at_rest = was_at_rest or history.at_rest
    is_new_code = history.opened.code != code
    is_ours = history.opened.agent == GATEWAY_AGENT
    trial = Trial(is_new_code, at_rest, has_moved=history.moved_at_rest)
    return trial if (is_new_code or at_rest or trial.has_moved) and not is_ours else None


def halt_has_lapsed(history: History, code: str, sandboxes: str = "") -> bool:
    """Whether the session was halted under other code, so that this code should try it. The code
    of the `sandboxes` counts too if it is known, and one of them refused a call."""
    hosts, _, refusers = history.halted_code.partition(" ")
    has_changed = hosts not in ("", code) or bool(sandboxes and refusers not in ("", sandboxes))
    return bool(history.halted) and has_changed


def needs_adoption(history: History) -> bool:
    """The gateway's agent is Stoker's own, and makes the same calls under every loop."""
    is_old = history.loop_rules < CONTRACT_RULES and history.opened.agent != GATEWAY_AGENT
    return is_old and history.adopted is None


def was_at_rest(row: Row | None, tail: list[Record]) -> bool:
    """Whether its row shows that its last owner had no call in flight. Before format 6 no `Rested`
    said so."""
    is_current = all(type(record) in (Rebound, Saved, Traced, ResumeAsked, Kept) for record in tail)
    return row is not None and row.state == "waiting" and is_current


def why_in_doubt(start: RunStart) -> str:
    """Say why a working session parks when its agent is not plain after its replay."""
    return (
        f"an earlier release was running the agent {start.name} when Stoker was upgraded. Its "
        "journal replays, but it was ending, held a failure, had an unfinished generator or had "
        "passed a message between tasks, so that release may have had other calls under way than "
        "this one will make. Nothing is lost: resume the session to carry on"
    )
