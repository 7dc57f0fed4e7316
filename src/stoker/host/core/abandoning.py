"""Gives up the turn of a parked session whose journal no code fits.

The first agent begins again as its last restart began it. What the turn has committed stays: its
events, and what it did to the objects that the restart carried.
"""

import msgspec

from stoker.host.core.state import SessionState
from stoker.host.storage import carried
from stoker.host.storage.history import History
from stoker.host.storage.records import ROOT, Restarted
from stoker.protocol.outcomes import CANCEL_INDEX, OK, OutcomeStatus
from stoker.workflow.calls import UNREAD, ChatState, PassedChat, RunEnded, RunStart, handed_on
from stoker.workflow.replay.receives import receive_call

NUMBERS_SKIPPED = 1 << 20
"""The run's open calls, chats and objects are in no journal, and their names must not recur."""


def _messages_given(history: History) -> list[bytes]:
    mark = receive_call().fingerprint
    handed = handed_on(history.restart_args(ROOT)) if ROOT in history.restarts else []
    received = (each for each in history.journals.get(ROOT, ()) if each.fingerprint == mark)
    return handed + [bytes(each.value) for each in received if each.status is OK]


def why_not(session: SessionState) -> str:
    """Empty if its turn may be abandoned."""
    history = session.history
    if not session.parked or session.finishing:
        return "it is not parked"
    if ROOT not in history.restarts and len(_messages_given(history)) > 1:
        return "its agent has never restarted, so its earlier turns and their objects would go too"
    return ""


def restart_of(session: SessionState, at: float) -> Restarted:
    history = session.history
    start = history.current_start(history.first_start(session.name))
    journal = history.journals.get(ROOT, [])
    first_index = max(start.first_index, *(each.index for each in journal), 0) + NUMBERS_SKIPPED
    given = _messages_given(history)
    unread = given[max(len(given) - session.held().unread, 1) :]  # The first began the turn.
    chats = (PassedChat(each.key, ChatState(0, each.transcript())) for each in start.chats)
    objects = [number for number in history.loans.get(ROOT, ()) if number < start.first_index]
    ended = RunEnded(OutcomeStatus.RESTARTED, _args(start, unread), first_index, chats=(*chats,))
    old = history.carried.get(ROOT, carried.NOTHING)
    homes = {label.key: label.home for label in old.chats if label.home}
    changes = carried.encode_changes(old, start.chats, ended, homes, dict.fromkeys(objects))
    spent = 0 if session.cancelled_at else sum(each.index == CANCEL_INDEX for each in journal)
    run = ROOT, changes, first_index, at, start.loop_rules, start.args_rules
    return Restarted(*run, cancels_spent=spent, carries=True, abandons=True)


def _args(start: RunStart, unread: list[bytes]) -> bytes:
    fields: dict[str, object] = {**msgspec.json.decode(start.args, type=dict[str, msgspec.Raw])}
    fields.pop(UNREAD, None)
    return msgspec.json.encode(fields | ({UNREAD: [*map(msgspec.Raw, unread)]} if unread else {}))
