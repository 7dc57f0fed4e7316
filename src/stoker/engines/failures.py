"""What each way that an engine can fail means for the step."""

import json
import re
from typing import Any

from stoker.protocol.outcomes import Retry
from stoker.protocol.replies import fix_surrogates

MESSAGE_CHARS_MAX = 1_000

UNAUTHORIZED, BAD_REQUEST, BAD_REPLY = "Unauthorized", "BadRequest", "BadReply"
BROKEN_STREAM, ENGINE_DOWN, ENGINE_ERROR = "BrokenStream", "EngineDown", "EngineError"
EMPTY_REPLY, OVERLOADED, QUOTA_SPENT = "EmptyReply", "Overloaded", "QuotaSpent"
NO_PRIVATE_CACHE, UNKNOWN_ENGINE = "NoPrivateCache", "UnknownEngine"

NOT_FOUND, SERVER_ERROR = 404, 500
BAD_GATEWAY = 502
"""What a proxy says when the server behind it has gone."""
UNAVAILABLE, GATEWAY_TIMEOUT = 503, 504
_BUSY = frozenset({429, BAD_GATEWAY, UNAVAILABLE, 529})
"""Not 504: a proxy that gave up on a long reply will give up on it again."""
_TOO_LONG = re.compile(
    r"\b(max_|maximum_|exceed_)?context[ _]?(length|size|window|limit)"
    r"|max(imum)?[ _](model[ _]len|allowed length|(prompt|input|sequence) length)"
    r"|(prompt|input|request|messages?|conversation)( (length|size|text|tokens|history))?"
    r"( \(.{0,40}\))?( (is|are|was))? too long|prompt_too_long"
    r"|(input|prompt) (tokens?|length|size)\b.{0,60} (exceed|more than)"  # Gemini, Copilot
    r"|prompt exceeds|model token limit|token limit exceeded"  # Z.ai, Kimi
    r"|too many (input )?tokens|tokens (in request more than|exceeds? (the )?max)"  # Cohere
    r"|reduce the length of the (messages|prompt|input)"  # Groq, Cerebras
    r"|range of input length"  # Alibaba
    r"|`inputs`( tokens \+ `max_new_tokens` must be <=| must have less than)",  # TGI, Together
    re.IGNORECASE,
)
_NO_SALT = re.compile(
    r"cache_salt.{0,60}(not (supported|permitted|allowed)|unsupported|unexpected)"
    r"|(unsupported|unknown|unrecognized|unexpected|extra).{0,40}cache_salt",
    re.IGNORECASE,
)
"""The name alone is not enough, since a refusal may quote the whole request."""
_SHARED_OVERFLOW = "Context size has been exceeded"
"""llama.cpp's 500 to all the requests that share a context, when their sum is too long."""
_DEAD = (
    "EngineCore encountered an issue",
    "Engine loop is not running",
    "Background loop has errored",
    "Background loop is stopped",
    "Background loop is not running",
)
"""vLLM's HTTP server outlives its engine, and fails each request so, with 500 or with 400."""
_NEVER_FITS = "Request too large"
"""OpenAI's 429 for a request that is over a whole minute's allowance of tokens."""
_SPENT = re.compile(
    r"insufficient[ _](quota|credits?|balance|funds)|exceeded_current_quota|billing_\w+|arrearage"
    r"|credit balance|(no|out of|all available) credits?|credits? (are|is) (depleted|exhausted)"
    r"|(spend|spending|billing hard) limit|budget[ _](has been )?exceeded|api usage limits",
    re.IGNORECASE,
)
_SPENT_OPENINGS = ("Your credit balance", "You have reached your specified", "Budget has been")
_MAY_BE_SPENT = re.compile(r"exceeded your (current|monthly)|monthly (\w+ )?(quota|limit)", re.I)
"""Gemini says this of a minute's allowance too, but then adds how long to wait."""
_NAMED_STATUSES = {
    429: re.compile(r"rate_?limit|too_?many_?requests|resource_exhausted|throttl", re.IGNORECASE),
    503: re.compile(r"overloaded|unavailable", re.IGNORECASE),
}
"""The names that errors inside a stream have, as their code or type, in place of a status."""
_STATUS = re.compile(r"[45][0-9][0-9]")
_RETRY_DELAY = re.compile(r"retryDelay\W+(\d+(?:\.\d+)?)s")


class EngineError(Exception):
    """Becomes a failed `Result`; it never leaves the adapter."""

    def __init__(
        self, kind: str, message: str, retry: Retry, status: int = 0, wait_s: float | None = None
    ) -> None:
        super().__init__(message)
        self.kind = kind
        self.retry = retry
        self.status = status
        """0: the server did not call it an error."""
        self.wait_s = wait_s
        """How long the server asked to be left alone."""


class IrregularStream(EngineError):
    """The stream's pieces do not prove what the reply was, so it must be asked for unstreamed."""

    def __init__(self, why: str) -> None:
        super().__init__(BAD_REPLY, f"the stream is irregular: {why}", Retry.COUNTED)


class UnvouchedStream(IrregularStream):
    """It may be an older vLLM's, which only a whole reply can tell. The server is not at fault."""


def refuses_salt(error: EngineError) -> bool:
    return error.kind == BAD_REQUEST and bool(_NO_SALT.search(str(error)))


def from_status(status: int | None, body: bytes, wait_s: float | None = None) -> EngineError:
    text = body.decode(errors="replace")
    try:
        return from_error(status, json.loads(text), wait_s)
    except (ValueError, RecursionError):
        return from_error(status, text, wait_s)


def from_error(status: int | None, error: Any, wait_s: float | None = None) -> EngineError:
    """Reads nested errors (vLLM, llama.cpp), flat ones (SGLang) and lists of one (Gemini). One that
    comes inside a 200 has no `status` but its own `code`."""
    if isinstance(error, list) and len(error) == 1:
        error = error[0]
    if isinstance(error, dict):
        error = error.get("error") or error
    labels = ""
    if isinstance(error, dict):
        labels = " ".join(str(error.get(name)) for name in ("code", "type", "status"))
        status = status or _own_status(labels)
        if wait_s is None and (delay := _RETRY_DELAY.search(str(error.get("details")))):
            wait_s = float(delay[1])
        error = _words(error)
    words = fix_surrogates(str(error)[: 4 * MESSAGE_CHARS_MAX])
    kind, retry = _classify(status, words, labels, wait_s is not None)
    opening = f"HTTP {status}" if status else "an error in the reply"
    return EngineError(kind, f"{opening}: {words}", retry, status or SERVER_ERROR, wait_s)


def _own_status(labels: str) -> int | None:
    numbers = map(int, filter(_STATUS.fullmatch, labels.split()))
    names = (status for status, named in _NAMED_STATUSES.items() if named.search(labels))
    return next(numbers, None) or next(names, None)


def _words(error: dict[str, Any]) -> object:
    """OpenRouter has the provider's own words in `metadata`."""
    message, metadata = error.get("message") or error, error.get("metadata")
    raw = metadata.get("raw") if isinstance(metadata, dict) else None
    return f"{message}: {raw}" if raw else message


def _is_spent(status: int | None, words: str, labels: str, timed: bool) -> bool:
    """A 400 can quote a user's text, so there only its opening words are believed."""
    if status in (403, 429):
        return bool(
            _SPENT.search(f"{words} {labels}") or (_MAY_BE_SPENT.search(words) and not timed)
        )
    return status == 402 or words.startswith(_SPENT_OPENINGS) or bool(_SPENT.search(labels))


def _classify(status: int | None, words: str, labels: str, timed: bool) -> tuple[str, Retry]:
    if words.startswith(_DEAD):
        return ENGINE_DOWN, Retry.FREE
    if status == 429 and words.startswith(_NEVER_FITS):
        return "ContextTooLong", Retry.NEVER
    if _is_spent(status, words, labels, timed):
        return QUOTA_SPENT, Retry.COUNTED
    if status in _BUSY:
        return OVERLOADED, Retry.FREE
    if status in (401, 403):
        return UNAUTHORIZED, Retry.COUNTED
    too_long = _TOO_LONG.search(f"{words} {labels}") and _SHARED_OVERFLOW not in words
    if status == 413 or (too_long and status in (400, 422, None)):
        return "ContextTooLong", Retry.NEVER
    if too_long and status == SERVER_ERROR:  # Believed only if it repeats.
        return "ContextTooLong", Retry.COUNTED
    if status in (400, 422):
        return BAD_REQUEST, Retry.NEVER
    return ENGINE_ERROR, Retry.COUNTED
