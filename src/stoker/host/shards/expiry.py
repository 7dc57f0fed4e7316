"""Which sessions have been left long enough to be closed or deleted.

Ages are in the shard's uptime, which no date enters. A row is dated when it is made, after all
that its session has done, so an age is never too high.
"""

from math import inf

from stoker.config import ClusterConfig
from stoker.host.core.state import SessionState
from stoker.host.storage.records import ENDINGS, Row


def due_s(row: Row, config: ClusterConfig) -> float:
    """The uptime after which it is deleted, or closed if it has no timer, unread message or
    open question, and does not wait for its code to be fixed."""
    if row.keep:
        return inf
    if row.state in ENDINGS:
        return row.since_s + config.retention_s
    has_unread = row.loose_ends is not None and row.loose_ends.unread > 0
    idle = row.state == "waiting" and row.wake_at is None and not (has_unread or row.questions)
    return row.since_s + config.idle_expiry_s if idle else inf


def has_expired(row: Row, uptime_s: float, config: ClusterConfig) -> bool:
    return row.state in ENDINGS and uptime_s > due_s(row, config)


def seems_idle(row: Row, uptime_s: float, config: ClusterConfig) -> bool:
    return row.state not in ENDINGS and uptime_s > due_s(row, config)


def is_idle(session: SessionState, row: Row) -> bool:
    """Whether a session that seemed idle by its row is so, now that it is in memory."""
    untouched = session.row is row and not session.uncompacted and session.tree is None
    return untouched and session.state == "waiting" and not session.history.inbox
