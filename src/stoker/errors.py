"""Every error that Stoker raises at a user. Each has a stable code that crosses the wire."""


class StokerError(Exception):
    """The base of Stoker's errors."""

    code = "internal"
    http_status = 500

    def __reduce__(self) -> tuple[object, ...]:
        """Unpickling must not call `__init__`, whose parameters need not be the `args`."""
        return _rebuild, (type(self), self.args), vars(self)


def _rebuild(kind: type[StokerError], args: tuple[object, ...]) -> StokerError:
    error = kind.__new__(kind)
    error.args = args
    return error


class BadRequest(StokerError):
    """The request is malformed, or a value does not fit its annotated type."""

    code, http_status = "bad_request", 400


class Unauthorized(StokerError):
    """The bearer token is missing or unknown."""

    code, http_status = "unauthorized", 401


class OverBudget(StokerError):
    """The tenant has used up a budget of tokens, so it can start nothing new."""

    code, http_status = "over_budget", 402


class Forbidden(StokerError):
    """The caller may not do this."""

    code, http_status = "forbidden", 403


class NotFound(StokerError):
    """There is no such session, agent or node."""

    code, http_status = "not_found", 404


class Conflict(StokerError):
    """The request contradicts what is already stored, or the session has ended."""

    code, http_status = "conflict", 409


class Stale(StokerError):
    """The id has another generation than the request names. Nothing was done: ask for it again."""

    code, http_status = "stale", 412


class GenerationRequired(StokerError):
    """The id has had an earlier session, so the request must say which one it is for."""

    code, http_status = "generation_required", 428


class Gone(StokerError):
    """The generation that the request names may have been opened and deleted already."""

    code, http_status = "gone", 410


class TooLarge(StokerError):
    """A stated limit was passed. The message names it."""

    code, http_status = "too_large", 413


class Refused(StokerError):
    """New sessions are not being admitted. Try again after `retry_after_s`, with `ticket`."""

    code, http_status = "refused", 429

    def __init__(self, message: str, retry_after_s: float = 1.0, ticket: str = "") -> None:
        super().__init__(message)
        self.retry_after_s = retry_after_s
        self.ticket = ticket


class Unavailable(StokerError):
    """No majority of the ledger was reached. The request may have landed; repeating it is safe."""

    code, http_status = "unavailable", 503


class ConfigError(StokerError):
    """A configuration, a scenario or an app cannot be used. The message names the cause."""

    code, http_status = "config", 400


def error_for(code: str, message: str) -> StokerError:
    """Rebuild an error from its code."""
    kinds = {kind.code: kind for kind in StokerError.__subclasses__()}
    return kinds.get(code, StokerError)(message)
