"""What a sandbox worker needs to run an app's tools and the methods of its stateful objects.

    routine = find_routine(app, invoke.name, invoke.version)
    with running(Step(...)):
        held = await routine.open(target.init_args, state)     # methods only
        value = await routine.call(invoke.args, held)
        state = await routine.snapshot(held)                   # methods only

Any of these may raise; `result_of` turns the exception into the attempt's result. Synchronous
code is called directly, so only async routines may be `shared`.
"""

from __future__ import annotations

import inspect
from collections.abc import Callable, Coroutine, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial
from types import CoroutineType
from typing import Any, Protocol

from msgspec import Struct, json

from stoker.errors import BadRequest, NotFound, StokerError, TooLarge
from stoker.protocol.outcomes import OutcomeStatus, Result, Retry, Timing
from stoker.workflow.calls import Parked
from stoker.workflow.encoding.signatures import Signature
from stoker.workflow.encoding.writing import SIMPLE
from stoker.workflow.failures import describe
from stoker.workflow.keeping import Keeping
from stoker.workflow.objects.generators import Reader, numpys_own
from stoker.workflow.objects.lifecycle import Adopt, Lifecycle, LiveObject, lifecycle_of

RESTORE_LEAST_S, RESTORE_UNTIMED_S = 120.0, 600.0


class Step(Struct, frozen=True, gc=False):
    """The attempt that a tool or method is running as."""

    key: str
    """The idempotency key: unique in the cluster, and the same on every attempt."""
    instance: str
    session: str
    """The session's id, then `~` and a token, since an expired id can be used again."""
    attempt: int
    """Counts from 1. The count starts again if the session moves to another host."""
    object: str | None = None
    """For a method: the stateful object's id, unique in the cluster."""
    fence: int = 0
    """For a method: rises each time that the session moves to another sandbox."""


_STEP: ContextVar[Step] = ContextVar("stoker.step")
run_as = _STEP.set
"""Like `running`, for the rest of the current task."""


CLOSE = "__stoker_close__"
"""An async method that ends an object's programs in good order, before they are killed. It is for
Stoker's own classes, and is not called if the sandbox is lost."""


async def close_object(held: LiveObject | None) -> None:
    if held is not None and (close := getattr(type(held.instance), CLOSE, None)):
        await close(held.instance)


def step() -> Step:
    """Inside a tool or a method: the attempt that is running."""
    try:
        return _STEP.get()
    except LookupError:
        raise StokerError("stoker.step() works only inside a running tool or method") from None


@contextmanager
def running(attempt: Step) -> Iterator[None]:
    token = _STEP.set(attempt)
    try:
        yield
    finally:
        _STEP.reset(token)


@dataclass(frozen=True, slots=True)
class Routine:
    """A tool, or one method of a stateful class."""

    function: Callable[..., Any]
    signature: Signature
    isolated: bool
    """It is stopped by killing its worker at once, and is not cancelled first."""
    shared: bool
    """It runs in one worker with other sessions' calls. All of a class's methods agree on both."""
    across_tenants: bool = False
    """It is `shared`, and those calls may be other tenants'."""
    cls: type | None = None
    constructor: Signature | None = None
    restore_timeout_s: float | None = None
    adopt: Adopt | None = None
    keeping: Keeping | None = None
    seeded: list[Reader] = field(default_factory=numpys_own, compare=False)
    """As of its declaration, for a rehearsal, in which a later seed may be a test's or a tool's."""

    def lifecycle(self) -> Lifecycle:
        assert self.cls is not None
        return lifecycle_of(self.cls, self.adopt)

    def prepare(self) -> None:
        """Do now what the first call would work out from the code alone."""
        self.signature.prepare()
        if self.cls is not None and self.constructor is not None:
            self.constructor.prepare()
            self.lifecycle().prepare()

    async def call(
        self, args: bytes, held: Any = None, returned: Callable[[], None] | None = None
    ) -> bytes:
        """Decode the arguments, run the body, and encode its result. `returned` is called after
        the body, if there is a result to check or an object to save."""
        given = self.signature.decode(args)
        if self.cls is not None:
            value = await self.lifecycle().call(held, self.function, given)
        else:
            value = self.function(**given)
            if type(value) is CoroutineType or inspect.isawaitable(value):
                value = await value
        result, what = self.signature.result, self.signature.result_what
        if returned and (self.cls is not None or type(value) not in SIMPLE):
            returned()
        return result.encode(value, what)

    async def open(
        self, init_args: bytes, state: bytes | None, has_files: bool = False
    ) -> LiveObject:
        """The object as of `state`, or a new one for None."""
        assert self.cls is not None and self.constructor is not None
        arguments = partial(self.constructor.decode, init_args)
        return await self.lifecycle().open(state, arguments, has_files)

    def snapshot(self, held: LiveObject) -> Coroutine[Any, Any, bytes]:
        return self.lifecycle().snapshot(held)

    def why_parked(self, state: bytes) -> str:
        """Empty if this code opens the snapshot, and otherwise the cause and the fix. Call it under
        the rules of the snapshot's session. It runs no constructor, method or `adopt`."""
        return self.lifecycle().why_parked(state)


def restore_limit_s(restore_timeout_s: float | None, call_timeout_s: float | None) -> float:
    """How long constructing or restoring an object for a call may take."""
    if restore_timeout_s is not None:
        return restore_timeout_s
    return RESTORE_UNTIMED_S if call_timeout_s is None else max(call_timeout_s, RESTORE_LEAST_S)


class _Code(Protocol):
    """What this module needs of an `App`."""

    name: str
    version: str
    routines: dict[str, Routine]

    def versions(self) -> Mapping[str, _Code]: ...


def find_routine(app: _Code, name: str, version: str) -> Routine:
    """Raises `NotFound`, as it may during a deploy: another sandbox could have that version."""
    code = app if version == app.version else app.versions().get(version)
    if code is None:
        raise NotFound(f"this sandbox does not have version {version!r} of {app.name}")
    if name not in code.routines:
        raise NotFound(f"version {version!r} of {app.name} has no tool or method {name!r}")
    return code.routines[name]


def result_of(error: BaseException) -> Result:
    """A value that does not fit, or is too large, would fail again, so it is not retried."""
    retry = Retry.NEVER if isinstance(error, BadRequest | TooLarge | NotFound) else Retry.COUNTED
    if isinstance(error, Parked):
        retry = Retry.PARK
    return Result(OutcomeStatus.FAILED, json.encode(describe(error)), Timing(), retry)
