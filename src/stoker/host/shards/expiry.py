"""Which sessions have been left long enough to be closed or deleted.

Ages are in the shard's uptime, which no date enters. A row is dated when it is made, after all
that its session has done, so an age is never too high.
"""

from stoker.config import ClusterConfig
from stoker.host.core.state import Session
from stoker.host.storage.records import ENDINGS, Row


def has_expired(row: Row, uptime_s: float, config: ClusterConfig) -> bool:
    return uptime_s - row.since_s > config.retention_s and row.state in ENDINGS


def seems_idle(row: Row, uptime_s: float, config: ClusterConfig) -> bool:
    """It has no timer or unread message, and does not wait for its code to be fixed."""
    old = uptime_s - row.since_s > config.idle_expiry_s
    has_unread = row.loose_ends is not None and row.loose_ends.unread > 0
    return old and row.state == "waiting" and row.wake_at is None and not has_unread


def is_idle(session: Session, row: Row) -> bool:
    """Whether a session that seemed idle by its row is so, now that it is in memory."""
    untouched = session.row is row and not session.uncompacted and session.tree is None
    return untouched and session.state == "waiting" and not session.history.inbox
