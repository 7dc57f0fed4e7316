"""What a stateful class keeps besides its snapshot: files, and a warm process."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from msgspec import Struct

from stoker.errors import ConfigError, StokerError
from stoker.limits import DIRECTORY_BYTES_MAX

OnFailure = Literal["undo", "keep"]
KEEP_WARM_S = 1800.0
SAVE = "_save"
"""The method, which does nothing, that follows a failed call to commit what that has kept."""
LAST_SAVE = "_last_save"
"""The same, for an object that a name follows, as its agent ends."""
CHECKPOINT, REWIND, TAKE_UP = "_checkpoint", "_rewind", "_take_up"
"""The methods behind `checkpoint`, `rewind` and `kept`, which a class may have its own of."""

CURRENT: ContextVar[str] = ContextVar("stoker.directory", default="")
IS_OWN_PROGRAM: ContextVar[bool] = ContextVar("stoker.own_program", default=False)
"""Set while a worker starts a program of Stoker's own, which does nothing for a call unless it is
told to afterwards. So it need not be held back until it is under the lease."""


@dataclass(slots=True)
class IfFailed:
    """What to do if a call fails and its object lives on, besides killing the call's programs."""

    spared: set[int] = field(default_factory=set)
    """The processes that it has started for the object as a whole, such as a workspace's jail."""
    endings: list[Callable[[], None]] = field(default_factory=list)
    """Each kills programs that one of the object's processes has started for the call."""

    def end(self) -> None:
        while self.endings:
            self.endings.pop()()


IF_FAILED: ContextVar[IfFailed] = ContextVar("stoker.if_failed")


class Directory(Struct, frozen=True, kw_only=True):
    """The options of an object's durable directory.

    `exclude` has shell patterns for what is neither saved nor undone. One without a slash matches
    a name at any depth, and one with a slash matches a path from the top.
    A call that leaves more than `max_bytes` in the other files is refused.
    """

    exclude: Sequence[str] = ()
    max_bytes: int = 2 << 30

    def __post_init__(self) -> None:
        patterns = self.exclude
        if not isinstance(patterns, list | tuple) or not all(map(_is_a_pattern, patterns)):
            raise ConfigError(f'exclude must be a list of patterns like "*.pyc", not {patterns!r}')
        if type(self.max_bytes) is not int or not 0 < self.max_bytes <= DIRECTORY_BYTES_MAX:
            raise ConfigError(
                f"max_bytes must be a whole number from 1 to {DIRECTORY_BYTES_MAX:,} "
                f"(DIRECTORY_BYTES_MAX), not {self.max_bytes!r}"
            )


def _is_a_pattern(text: object) -> bool:
    is_plain = isinstance(text, str) and text.isprintable() and not text.startswith("!")
    return is_plain and {"", ".", ".."}.isdisjoint(str(text).strip("/").split("/"))


def directory() -> Path:
    """Inside an object's `__init__`, `restore` or method: its durable directory."""
    if not (path := CURRENT.get()):
        raise StokerError(
            "stoker.directory() works only inside a call of an object whose class has "
            "@app.stateful(directory=True). In a thread of your own, pass it the path"
        )
    return Path(path)


class Keeping(Struct, array_like=True, frozen=True):
    directory: Directory | None = None
    warm_s: float = 0.0
    failures: bool = False
    """A call that fails or is cancelled is not undone."""


def keeping_of(cls: type, shared: bool, **given: Any) -> Keeping | None:
    """Merge the decorator's options that are not None over the class's `stateful_options`. Returns
    None if nothing but an object's snapshot outlives a call."""
    name, has_process = cls.__name__, hasattr(cls, "restore")
    options = dict(getattr(cls, "stateful_options", {}))
    options |= {key: value for key, value in given.items() if value is not None}
    files, on_failure = options.pop("directory", False), options.pop("on_failure", "undo")
    can_be_warm = bool(files) or has_process
    warm_s = options.pop("keep_warm", KEEP_WARM_S * can_be_warm)
    if options:
        raise ConfigError(f"{name}.stateful_options may have only {', '.join(given)}")
    if not isinstance(files, bool | Directory):
        raise ConfigError(f"`directory` of {name} must be True or a stoker.Directory: {files!r}")
    if on_failure not in ("undo", "keep"):
        raise ConfigError(f'`on_failure` of {name} must be "undo" or "keep", not {on_failure!r}')
    if type(warm_s) not in (int, float) or not 0 <= warm_s < math.inf:
        raise ConfigError(f"`keep_warm` of {name} must be seconds, 0 or more, not {warm_s!r}")
    if shared and (files or on_failure == "keep"):
        raise ConfigError(f'{name} is `shared`, so it cannot have a directory or on_failure="keep"')
    if on_failure == "keep" and not has_process:
        raise ConfigError(f'{name} needs `snapshot` and `restore` for on_failure="keep"')
    if warm_s and not can_be_warm:
        raise ConfigError(f"{name} needs a directory, or `snapshot` and `restore`, for `keep_warm`")
    settings = files if isinstance(files, Directory) else Directory() if files else None
    return Keeping(settings, float(warm_s), on_failure == "keep") if can_be_warm else None
