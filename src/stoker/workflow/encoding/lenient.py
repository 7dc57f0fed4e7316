"""Rebuilds a value that was accepted once, although its validators would now refuse it.

They still run, since they may convert the value, but one that raises is passed over. It may have
left its work half done, so verdicts.py uses such a value only if it equals the accepted one.
"""

from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from functools import partial
from traceback import walk_tb
from typing import Any, TypeVar

import msgspec

from stoker.errors import StokerError

T = TypeVar("T")

LENIENT = ContextVar("stoker.lenient", default=False)
_RAISED: ContextVar[bool] = ContextVar("stoker.raised", default=False)
_SKIPS = ContextVar("stoker.skips", default=False)
_PASSED_OVER = ("function-before", "function-after", "function-wrap")


def leniently(read: Callable[[], T]) -> T:
    lenient, raised = LENIENT.set(True), _RAISED.set(False)
    try:
        return read()
    finally:
        LENIENT.reset(lenient)
        _RAISED.reset(raised)


def without_validators(read: Callable[[], T]) -> T:
    """Read a value that the app's validators have made, so that they do not convert it twice."""
    token = _SKIPS.set(True)
    try:
        return leniently(read)
    finally:
        _SKIPS.reset(token)


def is_refused_by_own_code(read: Callable[[], object]) -> bool:
    """For a read that has failed: whether a validator of the app's raises in it."""

    def raises() -> bool:
        with suppress(StokerError):
            read()
        return may_be_half_made()

    return leniently(raises)


def skips_validators() -> bool:
    return _SKIPS.get()


def may_be_half_made() -> bool:
    """Whether the read in progress has passed over a validator that raised."""
    return _RAISED.get()


def relaxed(schema: dict[str, Any]) -> dict[str, Any]:
    """One level of Pydantic's core schema, with no rule that could have changed its mind."""
    kind = schema.get("type")
    if kind in ("date", "datetime"):
        return {key: each for key, each in schema.items() if key != "now_op"}
    if kind in _PASSED_OVER:
        own = schema["function"]
        validator = partial(_validate, own["function"], kind == "function-wrap")
        return schema | {"function": own | {"function": validator}}
    if kind in ("model", "dataclass") and (hook := schema.get("post_init")):
        inner = {key: each for key, each in schema.items() if key not in ("post_init", "ref")}
        finish = partial(_finish, "__post_init__" if hook is True else hook)
        after = {"type": "function-after", "function": {"type": "no-info", "function": finish}}
        return after | {"schema": inner} | ({"ref": schema["ref"]} if "ref" in schema else {})
    return schema


def _validate(validator: Any, wraps: bool, value: Any, *more: Any) -> Any:
    if not _SKIPS.get() or _is_pydantics_own(validator):
        try:
            return validator(value, *more)
        except Exception:
            _RAISED.set(True)
    return more[0](value) if wraps else value


def _is_pydantics_own(validator: Any) -> bool:
    """Those make types such as `Path` and `SecretStr` from their JSON."""
    module = getattr(getattr(validator, "func", validator), "__module__", "")
    return str(module).startswith("pydantic")


def _finish(hook: str, record: Any) -> Any:
    """The hook runs even if validators are skipped, since it may make private attributes."""
    kept = dict(getattr(record, "__dict__", {})) if _SKIPS.get() else {}
    try:
        getattr(record, hook)(*[None] * (hook == "model_post_init"))
    except Exception:
        _RAISED.set(True)
    if kept:
        vars(record).update(kept)
    return record


def constructed(cls: type, make: Callable[[], Any]) -> Any:
    """A record has its fields before its own checks run, so it is found in the one that raised."""
    try:
        return make()
    except Exception as error:
        own = error.__cause__ if isinstance(error, msgspec.ValidationError) else None
        for frame, _ in walk_tb((own or error).__traceback__) if LENIENT.get() else ():
            if frame.f_code.co_name in ("__init__", "__post_init__"):
                record = frame.f_locals.get(frame.f_code.co_varnames[0])
                if type(record) is cls:
                    _RAISED.set(True)
                    return record
        raise
