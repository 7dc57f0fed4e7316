"""Why a session failed or parked."""

import msgspec

from stoker.host.core.state import SessionState
from stoker.protocol.outcomes import Failure

BRIEF_CHARS_MAX = 1000


def failure_of(session: SessionState) -> Failure | None:
    finished = session.history.finished
    if finished is None or finished.state != "failed":
        return session.parked
    try:
        return msgspec.json.decode(finished.value, type=Failure)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        return Failure("Unreadable", f"the session's failure cannot be decoded: {error}")


def brief_failure(session: SessionState) -> Failure | None:
    """As rows and listings have it. Every row is in memory, so it has no traceback."""
    if (failure := failure_of(session)) is None:
        return None
    message = failure.message[:BRIEF_CHARS_MAX] + "…" * (len(failure.message) > BRIEF_CHARS_MAX)
    return Failure(failure.kind[:BRIEF_CHARS_MAX], message)
