"""Watches an object's construction, and gives a restored one the attributes that a deploy adds.

No part of `__init__` runs again on the object. If the code that constructed it has changed, all of
it runs in a trial, and the new attributes are taken from there. See journal/one-graph.md.
"""

from __future__ import annotations

import asyncio
import inspect
import os
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from enum import Enum
from functools import partial
from types import CodeType, FrameType, FunctionType
from typing import Any, NamedTuple

from msgspec.structs import replace
from xxhash import xxh3_64

from stoker.errors import BadRequest
from stoker.workflow.objects.differences import INSIDE, changes_in
from stoker.workflow.objects.graph import layouts, paths
from stoker.workflow.objects.graph.layouts import ABSENT, SCALARS
from stoker.workflow.objects.graph.reader import Reader
from stoker.workflow.objects.graph.stored import SELF, Construction, Graph, Path, pairs
from stoker.workflow.objects.graph.writer import Unsavable, Writer
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.kinds import can_be_copied
from stoker.workflow.objects.places import Data, defaults
from stoker.workflow.objects.setups import all_names, codes
from stoker.workflow.objects.source import definitions, may_be_deleted, source_of
from stoker.workflow.objects.trial import Report, trial

Arguments = Callable[[], dict[str, Any]]
"""Decodes the constructor's arguments afresh."""


class Plan(NamedTuple):
    """What a restore gives an object beside its snapshot."""

    record: Construction
    environment: dict[bytes, bytes]
    constants: dict[str, Any]
    added: Graph | None = None


class Constructor:
    def __init__(self, image: Image, prepare: Callable[[Any], None], on_a_loop: bool) -> None:
        """`prepare` is given each new object before its `__init__` runs."""
        self._on_a_loop = on_a_loop
        self._image, self._cls, self._prepare = image, image.cls, prepare
        self._digests: dict[tuple[str, ...], int] = {}

    def make(self, arguments: Arguments) -> Any:
        cls: Any = self._cls
        given = arguments()
        instance = cls.__new__(cls, **given)
        self._prepare(instance)
        instance.__init__(**given)
        return instance

    def construct(self, arguments: Arguments) -> tuple[Any, Construction]:
        with self._watching() as ran:
            instance = self.make(arguments)
        return instance, self._record(map(str, layouts.attributes(instance)), ran)

    @contextmanager
    def _watching(self) -> Iterator[set[str]]:
        """It gives way to a profiler, and the source then has to do."""
        ran: set[str] = set()

        def note(frame: FrameType, event: str, _: Any) -> None:
            if event == "call" and self._image.is_the_apps(name := frame.f_globals.get("__name__")):
                ran.add(f"{paths.module_key(self._image, str(name))}:{frame.f_code.co_qualname}")

        if (other := sys.getprofile()) is None:
            sys.setprofile(note)
        try:
            yield ran
        finally:
            if other is None:
                sys.setprofile(None)

    def _record(self, made: Iterable[str], ran: Iterable[str]) -> Construction:
        source, made = source_of(self._cls), dict.fromkeys(made)
        functions = {":__init__", ":__new__", ":__post_init__", *ran}
        for each in source.functions:
            functions.add(f"{paths.module_key(self._image, each.__module__)}:{each.__qualname__}")
        names = sorted(name for name in functions if not name.endswith(("comp>", "<genexpr>")))
        named = [name for name in source.named if name not in made]
        return Construction(list(made), named, names, self._digest(names))

    # Whether the code is the same

    def _digest(self, names: list[str]) -> int:
        if (known := self._digests.get(key := tuple(names))) is None:
            found = [list(map(self._describe, self._functions(name))) for name in names]
            known = self._digests[key] = xxh3_64(ascii(found).encode()).intdigest()
        return known

    def _functions(self, name: str) -> list[FunctionType]:
        """Also those of the class with that name, since a deploy may override one."""
        module, _, qualified_name = name.partition(":")
        found = paths.look_up(sys.modules.get(module or self._image.home), qualified_name)
        found = getattr(found, "__func__", found)
        own = [inspect.unwrap(found)] if inspect.isfunction(found) else []
        own += (
            each
            for each in self._image.functions
            if each.__code__.co_qualname == qualified_name and each not in own
        )
        every = [*own, *definitions(self._cls, qualified_name.rpartition(".")[2])]
        return [f for f in every if inspect.isfunction(f) and str(f.__module__)[:7] != "stoker."]

    def _describe(self, function: FunctionType) -> list[Any]:
        """Its code, and the constants that it names."""
        found: list[Any] = []
        for code in codes(function.__code__):
            constants = [c for c in code.co_consts if type(c) is not CodeType]
            constants = [c for c in constants if c is None or c != function.__doc__]
            found += code.co_code, code.co_names, self._first(constants)
        found += map(self._first, defaults(function).values())
        holders = sys.modules.get(function.__module__), *self._cls.__mro__[:-1]
        for holder in filter(None, holders):
            place = self._image.places.get(id(holder))
            space = place.variables if place else vars(holder)
            found += (self._first(space[n]) for n in all_names(function.__code__) if n in space)
        return found

    def _first(self, value: Any) -> int:
        if type(place := self._image.places.get(id(value))) is Data:
            return paths.first_digest(self._image, place)[0]
        is_plain = type(value) in SCALARS or type(value) in (list, tuple, dict, set, frozenset)
        return paths.digest([value], paths.present_parts, paths.PARTS_MAX)[0] if is_plain else 0

    # Restoring

    def plan(
        self, record: Construction, held: Collection[str], deployed: bool, arguments: Arguments
    ) -> Plan:
        """`held` are the attributes of the snapshot. Call it before anything is restored."""
        if deployed and self._digest(record.functions) != record.digest:
            return self._plan(record, held, arguments, lambda name: True)
        return Plan(record, self._environment(record, arguments), {})

    def plan_unrecorded(
        self, held: Collection[str], unset: list[str] | None, arguments: Arguments
    ) -> Plan:
        """For a snapshot of format 1 or 2. Only an attribute that the source names can be new."""
        source = source_of(self._cls)
        missing = {name for name in source.named if name not in held} - set(unset or ())
        if unset is None:
            missing = {name for name in missing if not may_be_deleted(self._cls, name)}
        record = self._record([*held, *(name for name in source.named if name not in missing)], ())
        if not missing:
            return Plan(record, {}, {})
        # Format 1 does not say that an attribute was never set, so a condition may have been false.
        record.named = [name for name in missing if name not in source.certain and unset is None]
        return self._plan(record, held, arguments, missing.__contains__)

    def _plan(
        self,
        record: Construction,
        held: Collection[str],
        arguments: Arguments,
        may_be_new: Callable[[str], bool],
    ) -> Plan:
        def is_new(name: str) -> bool:
            return name not in held and name not in record.made and may_be_new(name)

        report = trial(partial(self._try, arguments, held, is_new), self._on_a_loop)
        if report.refusal:
            raise BadRequest(report.refusal)
        environment = {} if record.runs_again else self._loaded(record.environment, report)
        constants = self._constants(record, is_new, arguments, report) if report.stopped else {}
        made = [*record.made, *report.made, *constants]
        newer = self._record(made, report.functions or record.functions)
        newer = replace(newer, environment=record.environment, runs_again=record.runs_again)
        return Plan(newer, environment, constants, report.added)

    def _try(self, arguments: Arguments, held: Collection[str], is_new: Any) -> Report:
        image = self._image  # The process that asked has the same places, in the same order.
        known = {place: at for at, place in enumerate(image.watched) if image.everywhere}
        instance, record = self.construct(arguments)
        _KEPT.append(instance)
        attributes = layouts.attributes(instance)
        anchors = _anchors({k: v for k, v in attributes.items() if k in held})
        writer = Writer(self._image, None, {**anchors, id(instance): [SELF]})
        try:
            for name in filter(is_new, attributes):
                writer.add(name, attributes[name], name)
        except Unsavable as error:
            return Report(f"gives `{error.title}` a value that cannot be saved: {error.why}")
        entries: list[Any] = []
        old = {id(instance), *anchors}
        for change in changes_in(self._image):
            place, others = change.place, [change.value]
            if place in known and change.key is INSIDE and type(place.value) is dict:
                first = dict(pairs(place.items))
                others = [rest := dict(place.value)]
                for key, value in place.value.items():
                    is_added = type(key) in (str, int) and key not in first
                    if is_added and self._is_a_new_part(value, writer) and id(value) not in old:
                        entries.append([known[place], key, rest.pop(key)])
            parts = () if place.library else _parts(others, old)
            if any(self._is_a_new_part(part, writer) for part in parts):
                return Report(refusal=self._tied_to(change.title))
        writer.add(_ENTRIES, entries, "a global")
        return Report(made=record.made, functions=record.functions, added=writer.finish())

    def _is_a_new_part(self, value: Any, writer: Writer) -> bool:
        """Whether it can change, and is in a new attribute. Two copies of it would drift apart."""
        cls, layout = type(value), layouts.layout_of(type(value))
        if not writer.holds(value) or id(value) in self._image.places or issubclass(cls, Enum):
            return False
        return bool(layout and layout.fill) and can_be_copied(cls, self._image.package)

    def _tied_to(self, title: str) -> str:
        return (
            f"a live {self._cls.__name__} cannot be given its new attributes: `__init__` also "
            f"keeps a part of one in {title}. Give the class a default, and set it in a method"
        )

    def _constants(
        self, record: Construction, is_new: Any, arguments: Arguments, report: Report
    ) -> dict[str, Any]:
        source, found = source_of(self._cls), {}
        for name in filter(is_new, source.named):
            if name in record.named and name not in source.certain:
                continue
            found[name] = source.constant(name, arguments())
            if found[name] is ABSENT:
                raise BadRequest(
                    f"{self._cls.__name__}.{name} is new, and a live object cannot be given it: "
                    f"`__init__` {report.stopped}, so it is not run again. Assign a constant "
                    "there, in one statement, or give the class a default and set it in a method"
                )
        return found

    def _environment(self, record: Construction, arguments: Arguments) -> dict[bytes, bytes]:
        if record.runs_again or not record.environment:
            return {}
        return self._loaded(record.environment, self.try_loading(arguments))

    def try_loading(self, arguments: Arguments, without: Collection[str] = ()) -> Report:
        def work() -> Report:
            _KEPT.append(self.make(arguments))
            return Report()

        return trial(work, self._on_a_loop, without)

    def gives_back(self, state: bytes, arguments: Arguments) -> bool:
        """Whether the class's `snapshot` gives these very bytes once `restore` has had them."""

        def settled(value: Any) -> Any:
            if inspect.iscoroutine(value):
                asyncio._set_running_loop(None)
                return asyncio.run(value)
            return value

        def work() -> Report:
            _KEPT.append(instance := self.make(arguments))
            settled(instance.restore(state))
            return Report("" if settled(instance.snapshot()) == state else "gives other bytes")

        return not trial(work, self._on_a_loop, copies=True).stopped

    def make_spare(self, arguments: Arguments) -> Any:
        _KEPT.append(spare := self.make(arguments))
        return spare

    def _loaded(self, names: Collection[str], report: Report) -> dict[bytes, bytes]:
        found = {key: v for key, v in report.environment.items() if os.fsdecode(key) in names}
        lacking = [n for n in names if os.fsencode(n) not in found and n not in os.environ]
        if lacking and report.stopped:
            raise BadRequest(
                f"the object needs {lacking[0]} in its environment, and `__init__` "
                f"{report.stopped} before it loads that. Load it when the app is imported"
            )
        return found

    def apply(self, plan: Plan, instance: Any) -> None:
        added = Reader(self._image, plan.added, str, instance).read() if plan.added else {}
        for at, key, value in added.pop(_ENTRIES, ()):
            if (place := self._image.watched[at]).value.setdefault(key, value) is not value:
                raise BadRequest(self._tied_to(place.title((key,))))
        for name, value in (plan.constants | added).items():
            layouts.set_attribute(instance, name, value)


_ENTRIES = "<entries>"
"""Beside the new attributes: where `__init__` has put parts of them in the app's dicts."""
_KEPT: list[Any] = []
"""Spare objects and those of trials, whose finalizers must not run."""


def _parts(waiting: list[Any], without: set[int]) -> Iterator[Any]:
    met = set(without)
    for item in waiting:
        if type(item) not in SCALARS and id(item) not in met:
            met.add(id(item))
            yield item
            waiting += paths.present_parts(item)


def _anchors(attributes: dict[str, Any]) -> dict[int, Path]:
    """For what a new attribute may share with the old ones."""
    found: dict[int, Path] = {}
    waiting: list[tuple[Path, Any]] = [([SELF, name], part) for name, part in attributes.items()]
    for path, value in waiting:
        layout = layouts.layout_of(type(value))
        if layout and layout.fill and id(value) not in found and len(path) < 8:
            found[id(value)] = path
            waiting += (([*path, str(k)], part) for k, part in layouts.attributes(value).items())
            entries = dict.items(value) if isinstance(value, dict) else ()
            waiting += (([*path, [k]], part) for k, part in entries if type(k) in (str, int))
    return found
