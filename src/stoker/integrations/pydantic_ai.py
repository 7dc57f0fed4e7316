"""Runs Pydantic AI's agents durably. See docs/pydantic-ai.md."""

from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import Executor
from contextlib import contextmanager, suppress
from copy import deepcopy
from functools import partial, wraps
from typing import Any
from weakref import WeakKeyDictionary

import anyio
import pydantic_ai
from opentelemetry.trace import NonRecordingSpan, SpanContext, use_span
from pydantic_ai.conversation_store import InMemoryConversationStore
from pydantic_ai.exceptions import ModelAPIError, ModelRetry, ToolFailed
from pydantic_ai.models.fallback import FallbackModel
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.openai import OpenAIProvider
from pydantic_core import SchemaValidator, core_schema

from stoker.errors import BadRequest, ConfigError
from stoker.integrations.guard import keep_private
from stoker.integrations.openai_client import ChatClient
from stoker.integrations.scope import F, make_durable
from stoker.integrations.tools import (
    Offerable,
    completed,
    defaults_of,
    describe,
    names_class,
    stop_if_refused,
)
from stoker.workflow.calls import HAS_FALLBACK, OUTAGES
from stoker.workflow.chats import Model
from stoker.workflow.encoding.signatures import _own_copy
from stoker.workflow.encoding.state_digest import state_digest
from stoker.workflow.encoding.validated import MARK, Fixture, Validated, fixtures_of, is_data
from stoker.workflow.encoding.writing import is_plain
from stoker.workflow.failures import CallFailed, also
from stoker.workflow.objects.graph.layouts import space_of
from stoker.workflow.objects.imported import are_same, parts_of
from stoker.workflow.replay.run import WorkflowRun, current
from stoker.workflow.rules import CARRYING_RULES, EXACT_RULES, current_rules, is_upgraded

__all__ = ["dump_messages", "durable", "model", "tool"]

FALLBACK_AFTER_S = 600.0
"""For a queue or a hung server, with no `timeout` anywhere. OpenAI's own client waits as long."""

_FallsBack = Callable[[Exception], Awaitable[bool]]
_STAMPS = "conversation_id", "duration", "request_timestamp", "run_id", "timestamp"
_FOR_THE_MODEL = {"ModelRetry": ModelRetry, "ToolFailed": ToolFailed}
_UNSAMPLED = NonRecordingSpan(SpanContext(trace_id=1, span_id=1, is_remote=False))

anyio.get_available_backends()  # It imports them now, so that each worker need not.
keep_private(pydantic_ai.ConcurrencyLimiter, "acquire")
keep_private(
    InMemoryConversationStore,
    "delete_record", "read_entry", "read_record", "read_records", "write_details", "write_record",
)  # fmt: skip


@contextmanager
def _settings() -> Iterator[None]:
    """With any executor, plain functions go to the agent's loop and not to anyio's threads."""
    pydantic_ai.BANNER_ENABLED = False  # Showing it also looks for updates online.
    with pydantic_ai.Agent.using_thread_executor(Executor()), use_span(_UNSAMPLED):
        yield


def durable(function: F) -> F:
    """Lets an agent use Pydantic AI. Its spans are not sampled, since a replay makes them again."""
    return make_durable(function, _settings)


class _Client(ChatClient):
    _keeps_reasoning = True

    def __init__(self, pool: Model, limit_s: float | None, falls_back: _FallsBack | None) -> None:
        super().__init__(pool, limit_s)
        self._falls_back = falls_back

    async def _complete(self, **fields: Any) -> Any:
        if self._falls_back and is_upgraded():
            try:
                return await self._complete_or_fail(**fields, **{HAS_FALLBACK: True})
            except CallFailed as failure:
                if failure.kind not in OUTAGES or await self._falls_back(failure):
                    raise
        return await self._complete_or_fail(**fields)

    async def _complete_or_fail(self, **fields: Any) -> Any:
        try:
            return await super()._complete(**fields)
        except CallFailed as error:
            failure = also((ModelAPIError,), error)  # `FallbackModel` looks for that.
            vars(failure).update(vars(ModelAPIError(self._pool.pool, error.message)))
            raise failure from None


class _Model(OpenAIChatModel):
    def __init__(
        self,
        pool: Model,
        options: dict[str, Any],
        limit_s: float | None = None,
        falls_back: _FallsBack | None = None,
    ) -> None:
        provider = OpenAIProvider(openai_client=_Client(pool, limit_s, falls_back))
        super().__init__(pool.pool, provider=provider, **options)
        self._made_from = pool, options

    def giving_up(self, falls_back: _FallsBack, always: bool) -> "_Model":
        """The same model, but it waits for a server only if its failure would end the run."""
        retries, timeout_s, _ = self._made_from[0]._limits
        limit_s = timeout_s * (retries + 1) if timeout_s else FALLBACK_AFTER_S
        return _Model(*self._made_from, limit_s if always else None, falls_back)


@wraps(_init_fallback := FallbackModel.__init__)
def _init_with_limits(self: FallbackModel, /, *args: Any, **kwargs: Any) -> None:
    _init_fallback(self, *args, **kwargs)
    on = kwargs.get("fallback_on", ModelAPIError)
    kinds = [it for it in (on if isinstance(on, Sequence) else [on]) if isinstance(it, type)]
    always = any(issubclass(failure, tuple(kinds)) for failure in (CallFailed, ModelAPIError))

    async def falls_back(failure: Exception) -> bool:
        return always or await self._predicates.matches(failure)

    self.models[:-1] = [
        it.giving_up(falls_back, always) if isinstance(it, _Model) else it
        for it in self.models[:-1]
    ]


FallbackModel.__init__ = _init_with_limits  # type: ignore[method-assign, assignment]


def model(pool: Model, **options: Any) -> OpenAIChatModel:
    """One of the app's models, for `Agent(...)`. `options` are those of `OpenAIChatModel`."""
    return _Model(pool, options)


class _Argument:
    """What the model wrote for a parameter, and the value that hooks are shown for it."""

    def __init__(self, name: str, written: Any, shown: Any) -> None:
        self.name, self.written, self._size = name, deepcopy(written), len(repr(written))
        self._shown, self._state = shown, state_digest(shown, self._size).whole
        self.fixtures: list[Fixture] = []
        if self._state is None:
            self._parts, self.fixtures = _parts_within(shown), fixtures_of(shown)
            self._copy = deepcopy(shown, {id(it): it for it in self._parts if _is_unique(it)})

    def gives(self, value: Any) -> bool:
        """Equality is not enough, since it ignores a time's zone and which fields are set."""
        if self._state is None:
            is_intact = value is self._shown and are_same(self._parts, _parts_within(value))
            return is_intact and bool(value == self._copy)
        return state_digest(value, self._size).whole == self._state


def _is_unique(part: Any) -> bool:
    """Whether no copy would equal it, as with a lock, a client or an object of a plain class."""
    cls: Any = type(part)
    return isinstance(part, type) or cls.__eq__ is object.__eq__


def _parts_within(value: Any) -> list[Any]:
    """The value and all that it leads to, except what is inside classes, locks and clients."""
    parts, seen = [value], set()
    for part in parts:
        if is_data(part) and id(part) not in seen:
            seen.add(id(part))
            space_of(part)  # Python makes it on first use, which would look like a change.
            parts += parts_of(part)
    return parts


class _Arguments:
    """Hooks and approvals see a tool's arguments completed. The tool is sent them as the model
    wrote them, since its sandbox completes them too, and a validator must apply only once."""

    def __init__(self, offered: Offerable) -> None:
        self._offered, self._defaults = offered, defaults_of(offered)
        self._unsent = WeakKeyDictionary[WorkflowRun, list[_Argument]]()
        """Those of denied calls stay here too."""

    def complete(self, written: dict[str, Any]) -> dict[str, Any]:
        try:
            given = completed(self._offered, written) if is_upgraded() else written
        except BadRequest as error:
            raise ModelRetry(str(error)) from error
        unsent = self._unsent.setdefault(current("a tool"), [])
        unsent += [_Argument(name, written[name], given[name]) for name in written]
        return given | _own_copy({name: given[name] for name in given if name not in written})

    def to_send(self, given: dict[str, Any]) -> dict[str, Any]:
        """A value that a hook has changed must arrive as it is."""
        unsent, sent = self._unsent.get(current("a tool"), []), {}
        changed = {}
        for name, value in given.items():
            same = (each for each in reversed(unsent) if each.name == name and each.gives(value))
            if (argument := next(same, None)) is not None:
                unsent.remove(argument)
                sent[name] = argument.written
            elif name not in self._defaults or not _is_same(value, self._defaults[name]):
                sent[name] = changed[name] = value
        if not is_upgraded():
            return given
        kept = {name: value for name, value in sent.items() if name not in changed}
        return self._with_changes(kept, changed) if changed else sent

    def _with_changes(self, kept: dict[str, Any], changed: dict[str, Any]) -> dict[str, Any]:
        """They go as any others do if they would arrive just as they are, and otherwise past their
        validators. Raises `ConfigError`, since no model can correct a hook."""
        with suppress(BadRequest):
            arriving = completed(self._offered, kept | changed)
            if all(_is_as_left(arriving[name], value) for name, value in changed.items()):
                return kept | changed
        sent = kept | {name + MARK: self._validated(name, it) for name, it in changed.items()}
        try:
            completed(self._offered, sent)
        except BadRequest as error:
            raise ConfigError(
                f"a hook changed `{'`, `'.join(changed)}`, and "
                f"{self._offered.schema()['function']['name']} cannot be given the new value: "
                f"{error}. Make the change in the tool's body"
            ) from None
        return sent

    def _validated(self, name: str, value: Any) -> Validated:
        """The value may still hold locks and lambdas from the argument that the hook was shown."""
        held, best = set(map(id, _parts_within(value))), Validated(value)
        if current_rules() >= CARRYING_RULES:
            for argument in reversed(self._unsent.get(current("a tool"), [])):
                fixtures = [
                    it for it in argument.fixtures if id(it.part) in held and it.is_as_made()
                ]
                if argument.name == name and len(fixtures) > len(best.fixtures):
                    best = Validated(value, fixtures, argument.written)
        return best


def _is_as_left(arriving: Any, value: Any) -> bool:
    if arriving is value:  # An MCP server reads its own arguments.
        return True
    if current_rules() < EXACT_RULES and is_plain(value) and not is_plain(arriving):
        return True  # Hooks that were written for 0.5.0 leave JSON, such as the text of a date.
    size = len(repr(value))
    state = state_digest(value, size).whole
    return state is not None and state == state_digest(arriving, size).whole


def _is_same(value: Any, default: Any) -> bool:
    if value is default:
        return True
    size = len(repr(default))
    is_equal = type(value) is type(default) and value == default
    return is_equal and state_digest(value, size).whole == state_digest(default, size).whole


def tool(offered: Offerable, **options: Any) -> pydantic_ai.Tool[Any]:
    """One of Stoker's tools, for `Agent(tools=...)`. `options` are those of `Tool.from_schema`.
    As with Pydantic AI's own tools, the model may fix its arguments, and a failure is raised."""
    arguments = _Arguments(offered)

    async def invoke(**given: Any) -> Any:
        try:
            return await offered(**arguments.to_send(given))
        except BadRequest as error:
            raise ModelRetry(str(error)) from error
        except CallFailed as error:
            stop_if_refused(error)
            if error.kind in _FOR_THE_MODEL:
                raise _FOR_THE_MODEL[error.kind](error.message) from error
            raise

    described = describe(offered, partial(names_class, pydantic_ai.RunContext))
    made = pydantic_ai.Tool[Any].from_schema(invoke, *described, **options)
    made.function_schema.validator = SchemaValidator(
        core_schema.no_info_after_validator_function(arguments.complete, core_schema.dict_schema())
    )
    return made


def dump_messages(messages: list[pydantic_ai.ModelMessage]) -> str:
    """A history as JSON, without the times and random ids that would differ on a replay.
    `ModelMessagesTypeAdapter.validate_json` reads it."""
    unstable: dict[str, Any] = dict.fromkeys(_STAMPS, True)
    of_message: dict[str, Any] = unstable | {"parts": {"__all__": unstable}}
    if current_rules() >= EXACT_RULES:
        of_message["failed_attempts"] = True  # Each has times, and cannot be read without them.
    exclude = {"__all__": of_message}
    return pydantic_ai.ModelMessagesTypeAdapter.dump_json(messages, exclude=exclude).decode()
