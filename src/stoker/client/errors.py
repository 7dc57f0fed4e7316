"""The errors that arise in a client, and never cross the wire."""

from stoker.api.bodies import Status
from stoker.errors import StokerError, Unavailable
from stoker.observe.wording import state_of


class Unreachable(Unavailable):
    """The host itself gave no answer."""


class InDoubt(Unavailable):
    """One try was refused, which is the `__cause__`. Another got no answer, and may yet land."""


class TokenInDoubt(InDoubt):
    """The new `token` may have replaced the old one, or may yet. Keep both, and try each."""

    token = ""


class PartialListing(Unavailable):
    """The ledger's data of `shards` is damaged. `sessions` is the listing of all the others."""

    def __init__(self, sessions: list[Status], shards: list[int]) -> None:
        super().__init__(
            f"the sessions of shard {' and '.join(map(str, shards))} are missing from this "
            "listing, since the ledger's data cannot be read. Restore a backup to repair that"
        )
        self.sessions = sessions
        self.shards = shards


class ClientClosed(StokerError, RuntimeError):
    """The client was closed before or during the call."""

    code = "client_closed"

    def __init__(self, message: str = "the client is closed; a request under way may land") -> None:
        super().__init__(message)


class SessionEnded(StokerError):
    """The session has stopped, so no further event can come. `status` says how."""

    code = "session_ended"

    def __init__(self, status: Status) -> None:
        cause = ""
        if error := status.error:
            cause = (
                f": {error.kind}: {error.message}"
                if status.state == "failed"
                else f": {error.message}"
            )
        super().__init__(f"{state_of(status.id, status.state)}{cause}")
        self.status = status


class SessionFailed(SessionEnded):
    """The session failed, was cancelled or closed, or is parked, so it has no result."""


def why_stopped(status: Status) -> SessionEnded:
    return SessionEnded(status) if status.state == "done" else SessionFailed(status)
