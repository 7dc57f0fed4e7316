"""Structured logs on stderr: one JSON object a line, or plain text on a terminal."""

import json
import logging
import os
import re
import sys
from datetime import UTC, datetime

from stoker.errors import ConfigError

_STANDARD = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}
# With no space after it, a URL still ends where another URL or another quoted string follows.
_IN_URL = r"""(?!://|"[,:)\]}][^\s"@]{0,64}"|'[,:)\]}][^\s'@]{0,64}')"""
_USER = rf"(?![\[@])(?:{_IN_URL}[^\s/?:]){{0,512}}"
_PORT = r"\d{1,5}(?!\w)"
# Only on the web is a path with an @ common, and no web client takes a password that holds a /.
_WEB = r"(?:(?<=http://)|(?<=https://)|(?<=ws://)|(?<=wss://))"
_NO_LOGIN = rf"{_WEB}{_USER}:\d{{1,5}}/|{_USER}:\d{{1,5}}(?:/[^\s@?]{{0,512}})?\?\w+="
# Up to its first @, a password may hold anything, unless it could be the port that ends a URL.
_TO_FIRST_AT = rf"(?:(?={_PORT})(?:{_IN_URL}[^\s@]){{0,2048}}+|(?!{_PORT})[^\s@]{{0,2048}}+)"
# It may hold more of them, but an @ in the query of a URL that has had one is not its end.
_PASSWORD = rf"{_TO_FIRST_AT}(?:{_IN_URL}(?!\?\w+=)\S){{0,512}}"
# Libraries quote the header or URL that they could not use, credentials and all.
_CREDENTIAL = re.compile(
    rf"(?i)(?<=bearer )[\w.~+/=-]{{8,}}|(?<=://)(?!{_NO_LOGIN}){_USER}(?::{_PASSWORD})?(?=@)"
)
# Either a login, as in `http://me:1234/abcd@proxy`, or a server and a path that has an @.
_LOGIN_OR_PATH = re.compile(rf"(?<=://){_USER}:\d{{1,5}}/(?:{_IN_URL}[^\s@]){{0,512}}+(?=@)")
_SERVER = re.compile(rf"@(?:[\w.-]{{1,255}}:{_PORT}|(?:\d{{1,3}}\.){{3}}\d|\[[\da-fA-F]*:)")


def redact(text: str) -> str:
    """Blank bearer tokens, and the user and password of URLs."""
    return _CREDENTIAL.sub("[redacted]", _LOGIN_OR_PATH.sub(_blank_if_a_login, text))


def _blank_if_a_login(found: re.Match[str]) -> str:
    """It is one if what follows can only be a server, or if the environment has that URL."""
    starts = f"http://{found[0]}@", f"https://{found[0]}@"
    is_set = any(value.startswith(starts) for value in os.environ.values())
    return "[redacted]" if is_set or _SERVER.match(found.string, found.end()) else found[0]


class _Formatter(logging.Formatter):
    def __init__(self, node_name: str, as_json: bool) -> None:
        super().__init__()
        self._node_name = node_name
        self._as_json = as_json

    def format(self, record: logging.LogRecord) -> str:
        at = datetime.fromtimestamp(record.created, UTC)
        level = record.levelname.lower()
        fields = {key: value for key, value in vars(record).items() if key not in _STANDARD}
        trace = self.formatException(record.exc_info) if record.exc_info else ""
        if not self._as_json:
            words = [f"{at.astimezone():%H:%M:%S} {level:7} {self._node_name}:"]
            words += [record.getMessage(), *(f"{key}={value}" for key, value in fields.items())]
            return redact(f"{' '.join(words)}\n{trace}".rstrip())
        line = {
            "at": at.isoformat(timespec="milliseconds"),
            "level": level,
            "node": self._node_name,
        }
        line |= {"logger": record.name, "message": record.getMessage(), **fields}
        if trace:
            line["traceback"] = trace
        return redact(json.dumps(line, default=str, skipkeys=True))


def configure(node_name: str) -> None:
    """Set up this process's logs. What is passed as `extra=` becomes fields of the line.

    `STOKER_LOG_LEVEL` sets Stoker's level (`info`), and `STOKER_LOG_FORMAT` is `json` or `text`.
    """
    level = os.environ.get("STOKER_LOG_LEVEL", "info").upper()
    if level not in logging.getLevelNamesMapping():
        raise ConfigError(f"STOKER_LOG_LEVEL is {level!r}: use debug, info, warning or error")
    form = os.environ.get("STOKER_LOG_FORMAT", "text" if sys.stderr.isatty() else "json")
    if form not in ("json", "text"):
        raise ConfigError(f"STOKER_LOG_FORMAT is {form!r}: use json or text")
    handler = logging.StreamHandler()
    handler.setFormatter(_Formatter(node_name, form == "json"))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("stoker").setLevel(level)
    logging.captureWarnings(True)
