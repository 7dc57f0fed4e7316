"""What the decorators of an app return: calling one of these starts a step or an agent."""

from __future__ import annotations

import asyncio
import inspect
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import update_wrapper
from types import NoneType
from typing import Any, Generic, Literal, NamedTuple, NoReturn, TypeVar
from weakref import WeakValueDictionary

import msgspec

from stoker.errors import BadRequest, ConfigError, StokerError, TooLarge
from stoker.limits import AGENT_DEPTH_MAX
from stoker.protocol.outcomes import Entry, OutcomeStatus
from stoker.protocol.signals import Length
from stoker.workflow.calls import Call, CallKind, Parked, strayed
from stoker.workflow.checkpoints import Checkpoint, new_checkpoint
from stoker.workflow.encoding.codecs import codec_for
from stoker.workflow.encoding.holes import FutureJson, chats_among, fill
from stoker.workflow.encoding.purposes import PURPOSE, Purpose, encoding_for
from stoker.workflow.encoding.signatures import OWN_CODEC, Signature
from stoker.workflow.encoding.values import HOLE, Owned
from stoker.workflow.keeping import CHECKPOINT, LAST_SAVE, REWIND, SAVE, TAKE_UP
from stoker.workflow.replay.futures import Future, Work, fingerprint, is_done
from stoker.workflow.replay.receives import mark_read
from stoker.workflow.replay.run import WorkflowRun, current
from stoker.workflow.rules import EXACT_RULES

R = TypeVar("R")

_TIMEOUT_MAX_S = 1e9
"""Thirty years. A timer that is much longer would overflow."""
KEEP: Any = object()
"""As a default: leave this option as it is."""
Duration = Literal["short", "long"] | None
"""Whether a call takes at most 2 s. None: Stoker goes by the session's last calls of that name."""
_DURATIONS: tuple[Duration, ...] = None, "short", "long"
"""In the order of `Length`."""


class Limits(NamedTuple):
    retries: int = 0
    timeout_s: float | None = None
    length: Length = Length.UNKNOWN

    @classmethod
    def checked(cls, retries: int, timeout: float | None, duration: Duration = None) -> Limits:
        if duration not in _DURATIONS:
            raise ConfigError(f'duration must be "short", "long" or None, not {duration!r}')
        length = Length(_DURATIONS.index(duration))
        if not isinstance(retries, int) or not 0 <= retries < 1 << 31:
            raise ConfigError(f"retries must be a whole number, 0 or more, not {retries!r}")
        if timeout is None:
            return cls(int(retries), None, length)
        if not isinstance(timeout, int | float) or not 0 < timeout < math.inf:
            raise ConfigError(f"timeout must be seconds above 0, or None, not {timeout!r}")
        return cls(int(retries), float(min(timeout, _TIMEOUT_MAX_S)), length)

    def changed(self, retries: int, timeout: float | None, duration: Duration) -> Limits:
        if retries is KEEP and timeout is KEEP and duration is KEEP:
            return self
        return self.checked(
            self.retries if retries is KEEP else retries,
            self.timeout_s if timeout is KEEP else timeout,
            _DURATIONS[self.length] if duration is KEEP else duration,
        )


class _Invocation(Work):
    __slots__ = ("hole_count", "originals", "owes_a_save", "signature", "target")
    signature: Signature
    target: StatefulObject
    owes_a_save: bool
    originals: list[Any]
    """For a child that has been passed chats: as in `FutureJson`."""
    hole_count: int
    """How many of its futures are among its arguments."""

    def prepare(self, values: list[bytes]) -> None:
        call = self.call
        if values := values[: self.hole_count]:
            call.args = fill(call.args, values, what := f"the argument list of {call.name}")
            if call.kind is CallKind.AGENT:
                call.chats = chats_among(values, what)
                self.originals = [it for each in values for it in getattr(each, "originals", ())]
        seed = 0
        if call.object is not None:
            seed = call.object.number + 1
            call.lent = self.target._id if self.target._is_lent else None
            for given in self.target._unread:
                given._pass_to(self)
        call.fingerprint = fingerprint(call.kind, call.name, call.args, seed)

    def accept(self, entry: Entry) -> tuple[Any, bytes]:
        try:
            outcome = self.signature.result.accept(entry.value, self.signature.result_what)
        except StokerError as error:
            if self.call.lent:  # To fail it would say that the object is unchanged.
                reason = f"{error}, though its shared object has kept the call. Fix that type"
                self.target._run.abandon_step(Parked(f"{reason}, then resume the session"))
            raise
        if self.call.chats and type(outcome[1]) is FutureJson:
            outcome[1].originals = self.originals
        elif self.call.object is not None:
            self._take_state(entry)
        return outcome

    def _take_state(self, entry: Entry) -> None:
        run, target = self.target._run, self.target._state
        if run.decisions.current and run.decisions.current.undone:
            how = f"a call of {self.call.name} was undone, but the code now wants it"
            run.abandon_step(strayed(run.origin.name, how))
        target.state, target.state_version = entry.state, entry.state_version

    def abandon(self, entry: Entry | None) -> None:
        if entry is not None and entry.state_version:
            if entry.status is OutcomeStatus.FAILED and not is_done(self.future):
                self.owes_a_save = False  # Its failure has come with what it did.
                self._take_state(entry)
            else:
                self.target._run.decisions.consult().undone = True
        if self.owes_a_save:
            self.save()

    def save(self, _: object = None) -> None:
        """If it has run and not succeeded, its save goes before the calls that are queued. One of
        those might have to be undone, and would take this call's work with it."""
        target, run = self.target, self.target._run
        if not self.owes_a_save or self.settled or not 0 <= self.started < run.pending.fed:
            return
        self.owes_a_save = False
        outlives = target._is_lent or target._is_carried
        if (outlives or run.ending.status is None) and not run.pending.frozen:
            with suppress(TooLarge):  # Then the next call that succeeds saves it.
                target._start_save()
                target._call_queue.insert(1, target._call_queue.pop())

    def cancellable(self) -> bool:
        """An object that was lent outlives this agent, and so must what its calls have left."""
        name = self.call.name.rpartition(".")[2]
        return not (name == LAST_SAVE or (name == SAVE and self.target._is_lent))


class _Construction(Work):
    """Waits for the futures among a constructor's arguments. Each method call depends on it."""

    __slots__ = ()
    local = True

    def prepare(self, values: list[bytes]) -> tuple[None, bytes]:
        target = self.call.object
        assert target is not None
        target.init_args = fill(self.call.args, values, f"the argument list of {self.call.name}")
        return None, b""


class _Loan(Work):
    """Names an object for a child agent or a restart, once the calls that were made on it before
    have settled. From then on the host orders its calls and keeps its state."""

    __slots__ = ("target",)
    local = True
    target: StatefulObject

    def prepare(self, values: list[bytes]) -> tuple[None, bytes]:
        self.target._is_lent = True
        for given in self.target._unread:
            mark_read(given)
        id, init_args = self.target._id, self.target._state.init_args
        data = FutureJson(msgspec.json.encode((id, init_args.decode())))
        data.object, data.mutable = id, False
        return None, data


class _Handle(Generic[R]):
    _kind: CallKind

    def __init__(
        self, function: Callable[..., Any], signature: Signature, limits: Limits | None = None
    ) -> None:
        self.function = function
        """The plain function, for tests and for use inside tools."""
        self.signature = signature
        self._limits = limits or Limits()
        update_wrapper(self, function, updated=())  # type: ignore[arg-type]

    def __repr__(self) -> str:
        return f"<{self._kind} {self.signature.name}>"

    def _start(
        self,
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        limits: Limits,
        target: StatefulObject | None = None,
    ) -> Future[R]:
        signature = self.signature
        run = asyncio._get_running_loop()
        if not isinstance(run, WorkflowRun):
            run = current(f"{signature.name}(...), unlike {signature.name}.function(...),")
        holes: list[Future[Any]] = []
        data = signature.encode(args, kwargs, holes)
        call = Call(-1, self._kind, signature.name, data, 0, 0.0, (), limits[0], limits[1])
        call.length = limits[2]
        work = _Invocation(call, holes, None)
        work.signature, work.hole_count, work.owes_a_save = signature, len(holes), False
        if target is not None:
            if target._run is not run:
                raise BadRequest(f"{signature.name} was called on another agent's object")
            call.kind, call.object, work.call_queue = (
                CallKind.METHOD,
                target._state,
                target._call_queue,
            )
            work.target = target
            if target._built is not None:
                holes.append(target._built)
            call.keeps = SAVE in target._methods
            if call.keeps and self not in (target._methods[SAVE], target._methods.get(LAST_SAVE)):
                work.owes_a_save = run.rules >= EXACT_RULES
                save = work.save if work.owes_a_save else target._save_if_failed
                (future := run.pending.submit(work)).add_done_callback(save)
                return future
        return run.pending.submit(work)


class Agent(_Handle[R]):
    """Calling it inside another agent starts it as a child."""

    _kind = CallKind.AGENT

    def __call__(self, /, *args: Any, **kwargs: Any) -> Future[R]:
        if current("calling an agent").origin.agent.count(".") + 1 >= AGENT_DEPTH_MAX:
            raise TooLarge(f"agents can nest {AGENT_DEPTH_MAX} deep (AGENT_DEPTH_MAX)")
        may_return = self.signature.result.may_hold_chats
        with encoding_for(Purpose.CHILD_THAT_MAY_RETURN_THEM if may_return else Purpose.CHILD):
            return self._start(args, kwargs, self._limits)


class Tool(_Handle[R]):
    """Calling it inside an agent runs it on a sandbox."""

    _kind = CallKind.TOOL

    def __call__(self, /, *args: Any, **kwargs: Any) -> Future[R]:
        return self._start(args, kwargs, self._limits)

    def options(
        self, *, retries: int = KEEP, timeout: float | None = KEEP, duration: Duration = KEEP
    ) -> BoundTool[R]:
        """The same tool with other limits: `docs.options(timeout=2)("query")`."""
        return BoundTool(self, self._limits.changed(retries, timeout, duration), None)

    def schema(self) -> dict[str, Any]:
        """How a model is told of this tool: its name, docstring and parameters."""
        function = {
            "name": self.signature.name,
            "description": inspect.getdoc(self.function) or "",
            "parameters": self.signature.schema(),
        }
        return {"type": "function", "function": function}


class BoundTool(Generic[R]):
    """A tool with its own limits, or a method of one stateful object."""

    __slots__ = ("_limits", "_target", "_tool")

    def __init__(self, tool: Tool[R], limits: Limits, target: StatefulObject | None) -> None:
        self._tool, self._limits, self._target = tool, limits, target

    def __call__(self, /, *args: Any, **kwargs: Any) -> Future[R]:
        return self._tool._start(args, kwargs, self._limits, self._target)

    def options(
        self, *, retries: int = KEEP, timeout: float | None = KEEP, duration: Duration = KEEP
    ) -> BoundTool[R]:
        return BoundTool(self._tool, self._limits.changed(retries, timeout, duration), self._target)

    def schema(self) -> dict[str, Any]:
        """A method is offered to a model under its own name, without its class's."""
        schema = self._tool.schema()
        schema["function"]["name"] = self._tool.signature.name.rpartition(".")[2]
        return schema


class StatefulObject(Owned):
    """What an agent holds in place of an object that lives on a sandbox."""

    __slots__ = (
        "__weakref__",
        "_built",
        "_call_queue",
        "_id",
        "_is_carried",
        "_is_lent",
        "_methods",
        "_name",
        "_run",
        "_state",
        "_unread",
    )  # fmt: skip

    def __init__(
        self,
        run: WorkflowRun,
        name: str,
        methods: dict[str, Tool[Any]],
        args: bytes,
        holes: list[Any],
    ) -> None:
        self._run, self._name, self._methods = run, name, methods
        self._state = run.add_object(bytes(args))
        self._state.method = f"{name}.{next(iter(methods), '')}"
        self._id, self._is_lent = (run.origin.agent, self._state.number), False
        """As in `Call.lent`."""
        self._is_carried = False
        """A restart has been given it, so it outlives this run."""
        self._call_queue: list[Work] = []
        self._built: Future[Any] | None = None
        self._unread = [each for each in holes if each._holds_unread()]
        """The receives among its constructor's arguments, which only a method's call reads."""
        if holes:
            call = Call(-1, CallKind.METHOD, name, args, 0, 0.0, object=self._state)
            self._built = run.pending.submit(_Construction(call, holes, None))

    def __getattr__(self, name: str) -> Callable[..., Future[Any]]:
        if name not in self._methods:
            if name in ("checkpoint", "rewind") and REWIND in self._methods:
                return self._start_checkpoint if name == "checkpoint" else self._start_rewind
            public = ", ".join(each for each in self._methods if each[0] != "_")
            raise AttributeError(
                f"an agent can only call the public methods of {self._name} "
                f"({public}), and {name!r} is not one. A property, or a static "
                "or cached method, is for the object's own use: call it from a plain method"
            )
        method = self._methods[name]
        return BoundTool(method, method._limits, self)

    def _save_if_failed(self, call: Future[Any]) -> None:
        """Only a call that succeeds commits anything, so one that does nothing follows."""
        if (call.cancelled() or call._exception) and (
            self._is_lent or self._run.ending.status is None
        ):
            self._start_save()

    def _start_save(self, method: str = SAVE) -> None:
        saved = self._methods[method]._start((), {}, Limits(), self)
        saved.add_done_callback(lambda done: done.cancelled() or done.exception())

    def _save_at_the_end(self, restarts: bool) -> bool:
        """A name may follow it, and must get what its programs or a stopped call have written."""
        if ends := not (restarts and self._is_carried):
            with suppress(TooLarge):
                self._start_save(LAST_SAVE)
        return ends

    def _start_checkpoint(self, name: str | None = None) -> Future[Checkpoint]:
        return self._methods[CHECKPOINT]._start((new_checkpoint(name),), {}, Limits(), self)

    def _start_rewind(self, checkpoint: Checkpoint | Future[Checkpoint]) -> Future[None]:
        return self._methods[REWIND]._start((checkpoint,), {}, Limits(), self)

    def _as_argument(self) -> NoReturn:
        raise TypeError(
            f"a {self._name} is stateful and belongs to the agent that made it, so it cannot be "
            f"returned, or passed to anything but an agent's parameter annotated `{self._name}`"
        )


_BORROWED: WeakValueDictionary[tuple[int, str, int], StatefulObject] = WeakValueDictionary()
"""The handles of lent objects, by the `id` of the borrower's run and the object's own id."""


class _ObjectParameter(NamedTuple):
    """The codec of an agent's parameter that is annotated with a stateful class."""

    name: str
    methods: dict[str, Tool[Any]]
    is_optional: bool = False

    def encode_for_agent(self, value: Any, what: str, holes: list[Any]) -> bytes:
        if value is None and self.is_optional:
            return b"null"
        if not isinstance(value, StatefulObject) or value._methods is not self.methods:
            raise BadRequest(f"{what} must be a {self.name}, and not of a subclass")
        if value._run is not current(what):
            raise BadRequest(f"{what} is another agent's object")
        built = [] if value._built is None else [value._built]
        loan = _Loan(Call(-1, CallKind.METHOD, self.name, b"", 0, 0.0), built, value._call_queue)
        loan.target = value
        value._is_carried |= PURPOSE.get() is Purpose.RESTART
        holes.append(value._run.pending.submit(loan))
        return HOLE

    def read_argument(self, data: msgspec.Raw, what: str, checked: bool) -> StatefulObject | None:
        if self.is_optional and not bytes(data).startswith(b"["):
            with suppress(BadRequest):
                codec_for(NoneType).read_argument(data, what, checked=False)
                return None
        is_on_approval = getattr(asyncio._get_running_loop(), "is_on_approval", False)
        if not (checked or is_on_approval):
            raise BadRequest(f"{what} is a stateful object, which only another agent can give")
        lent, init_args = msgspec.json.decode(data, type=tuple[tuple[str, int], str])
        held = StatefulObject(current(what), self.name, self.methods, init_args.encode(), [])
        held._id, held._is_lent, held._state.lent = lent, True, lent
        if held._run.rules >= EXACT_RULES and not is_on_approval:
            # An object that is given twice still has one queue.
            if (first := _BORROWED.setdefault((id(held._run), *lent), held)) is not held:
                return first
            if lent[0] == held._run.origin.agent and LAST_SAVE in self.methods:  # It was carried.
                held._run.ending.last_saves.append(held._save_at_the_end)
        return held


def _fork(cls: Any, checkpoint: Checkpoint, /, *args: Any, **kwargs: Any) -> Awaitable[Any]:
    current(f"{cls.__name__}.fork()")
    return _begun_with(cls(*args, **kwargs), REWIND, checkpoint)


def _kept(
    cls: Any, name: str, /, *args: Any, first: Checkpoint | None = None, **kwargs: Any
) -> Awaitable[Any]:
    current(f"{cls.__name__}.kept()")
    named = new_checkpoint(name or "")
    ready = _begun_with(made := cls(*args, **kwargs), TAKE_UP, named, first)
    made._run.ending.last_saves.append(made._save_at_the_end)
    return ready


def _begun_with(made: StatefulObject, method: str, *args: Any) -> Awaitable[Any]:
    """A new object whose first call is a rewind. That starts at once, so no later drop is first."""
    if method not in made._methods:
        raise ConfigError(f"{made._name} has no directory, so it cannot take a checkpoint's files")
    rewound = made._methods[method]._start(args, {}, Limits(), made)

    async def ready() -> StatefulObject:
        await rewound
        return made

    return ready()


def make_stateful(cls: Any, constructor: Signature, methods: dict[str, Tool[Any]]) -> None:
    """Inside an agent, `cls(...)` now gives a `StatefulObject`. Elsewhere it is as it was."""
    own = cls.__new__

    def new(kind: type, /, *args: Any, **kwargs: Any) -> Any:
        run = asyncio._get_running_loop()
        if not isinstance(run, WorkflowRun):
            return own(kind) if own is object.__new__ else own(kind, *args, **kwargs)
        if kind is not cls:
            raise ConfigError(f"{kind.__name__} needs its own @app.stateful")
        holes: list[Future[Any]] = []
        data = constructor.encode(args, kwargs, holes)
        return StatefulObject(run, cls.__name__, methods, data, holes)

    cls.__new__ = staticmethod(new)
    for name, function in (("fork", _fork), ("kept", _kept)) if REWIND in methods else ():
        if not hasattr(cls, name):
            setattr(cls, name, classmethod(function))
    setattr(cls, OWN_CODEC, _ObjectParameter(cls.__name__, methods))
