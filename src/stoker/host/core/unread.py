"""Counts a session's unread messages when its first agent stops before it can report them.

An agent reports its count after each whole step. A step that parks, or that a close forestalls,
has no effect, so it has read nothing. Only the first agent receives, one message at a time.
"""

from itertools import takewhile

from stoker.host.core.state import AgentTree, SessionState
from stoker.host.storage.records import (
    NO_LOOSE_ENDS,
    ROOT,
    Delivered,
    EventEmitted,
    LooseEnds,
    Record,
    Rested,
)
from stoker.protocol.outcomes import CANCEL_INDEX
from stoker.workflow.calls import handed_on


def is_all_read(session: SessionState, tree: AgentTree) -> bool:
    """Events note this, for a later host whose replay stops early in the middle of a turn."""
    root = tree.live[ROOT]
    is_behind = root.replayed_spans is not None or root.mid_step or root.ending
    has_unread = session.holding.get(ROOT, NO_LOOSE_ENDS).unread
    return not (is_behind or has_unread or tree.last_receive in root.futures)


def recall_rest(session: SessionState) -> None:
    """A `Rested` that is still in the log is newer than the session's row."""
    rests = [record for record in session.uncompacted if type(record) is Rested]
    if rests and not (session.finishing or session.history.halted_with):
        session.holding = {ROOT: rests[-1].held} if rests[-1].held != NO_LOOSE_ENDS else {}


def count_at_stop(session: SessionState, tree: AgentTree) -> None:
    root = tree.live[ROOT]
    if root.replayed_spans is not None:
        steps = len(session.history.journals.get(ROOT, ())) + 1
        if tree.known.unhandled and not (held := session.held()).unhandled:
            session.holding[ROOT] = LooseEnds(held.unread, tree.known.unhandled)
        count_without_replay(session, steps - root.unfed if root.launched else 0, tree.known.unread)
    elif root.ending and root.ended is not None:  # Its restart is on the way to the ledger.
        _set(session, len(handed_on(root.start.args if root.ended.upgrades else root.ended.value)))
    elif tree.last_receive in root.futures:
        _set(session, session.held().unread + 1)


def count_without_replay(session: SessionState, steps: int, known: int) -> None:
    """Only the run's first `steps` have been seen, and `known` is the count from before them.

    A message in a later step that came since the last rest may have been read or not. Unless
    an event says that it was, it is counted, since an unread one must never go unreported."""
    latest = [*takewhile(lambda each: type(each) is not Rested, reversed(session.uncompacted))]
    if _was_all_read(latest):
        if unhandled := session.holding.pop(ROOT, NO_LOOSE_ENDS).unhandled:
            session.holding[ROOT] = LooseEnds(0, unhandled)
        return
    history = session.history
    journal = history.journals.get(ROOT, [])
    unseen = {entry.index for entry in journal[max(steps - 1, 0) :]}
    doubtful = any(type(each) is Delivered and each.index in unseen for each in latest)
    never_ran = not steps and unseen <= {CANCEL_INDEX}
    if never_ran and ROOT in history.restarts:
        known = len(handed_on(history.restart_args(ROOT)))
    _set(session, max(known, session.held().unread, int(doubtful)))


def _was_all_read(newest_first: list[Record]) -> bool:
    for record in newest_first:
        if isinstance(record, Delivered):
            return False
        if isinstance(record, EventEmitted) and record.all_read:
            return True
    return False


def _set(session: SessionState, unread: int) -> None:
    if unread:
        unhandled = session.holding.get(ROOT, NO_LOOSE_ENDS).unhandled
        session.holding[ROOT] = LooseEnds(unread, unhandled)
