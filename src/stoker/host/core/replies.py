"""Frees a gateway session's oldest replies, so that finished calls never fill it."""

from stoker.host.core.state import SessionState
from stoker.host.storage.history import RECORD_BYTES
from stoker.limits import GATEWAY_REPLY_BYTES_MAX

CHECKS = 64
"""The events are weighed again once the session's size has changed by this part of their limit."""


def surplus_through(session: SessionState) -> int:
    """The number of the last event that the newer ones leave no room for. 0: there is none."""
    history = session.history
    has_changed = abs(history.size - session.weighed_bytes) > GATEWAY_REPLY_BYTES_MAX // CHECKS
    if history.size <= GATEWAY_REPLY_BYTES_MAX or not has_changed:
        return 0
    session.weighed_bytes, room = history.size, GATEWAY_REPLY_BYTES_MAX
    for back, (_, value) in enumerate(reversed(history.events)):
        if (room := room - RECORD_BYTES - len(value)) < 0:
            return history.event_count - back
    return 0
