"""Constructs, saves and restores the objects of one stateful class.

An object in a process of its own also owns the variables and settings there, so its snapshot has
those that it changed. Objects in a shared process own only themselves. See journal/one-graph.md.
"""

from __future__ import annotations

import inspect
import os
from collections.abc import Awaitable, Callable, Collection
from functools import cache, partial
from itertools import pairwise
from types import CoroutineType
from typing import Any

from stoker.errors import BadRequest
from stoker.limits import VALUE_BYTES_MAX
from stoker.workflow.encoding.values import check_size
from stoker.workflow.objects import insides
from stoker.workflow.objects.construction import Arguments, Constructor, Plan
from stoker.workflow.objects.format2 import reader as format2
from stoker.workflow.objects.format2 import settling
from stoker.workflow.objects.graph import layouts, sets, stored
from stoker.workflow.objects.graph.paths import Finder
from stoker.workflow.objects.graph.reader import Reader
from stoker.workflow.objects.graph.stored import OWN_BYTES, SELF, Construction, Graph, Snapshot
from stoker.workflow.objects.graph.writer import Unsavable, Writer
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.kinds import is_a_resource
from stoker.workflow.objects.outside import Outside
from stoker.workflow.objects.places import Class, Module
from stoker.workflow.objects.secrets import is_a_secret
from stoker.workflow.objects.sharing import Sharing
from stoker.workflow.objects.source import public_methods, source_of
from stoker.workflow.rules import current_rules

OffLoop = Callable[..., Awaitable[Any]]
"""Calls a plain function with the event loop stopped."""

_alone = False
_off_loop: OffLoop | None = None


def advice() -> list[str]:
    """What this process's calls could do faster, for the node to log once."""
    return []


def claim_process(programs: Callable[[], Collection[int]] | None = None) -> None:
    """This process will serve one object and nothing else. `programs` lists those it started."""
    global _alone
    _alone = True


def run_plain_code_with(off_loop: OffLoop) -> None:
    global _off_loop
    _off_loop = off_loop


class Lifecycle:
    """Made before any of the class's code runs in this process, to see how things stood then."""

    def __init__(self, cls: type, alone: bool) -> None:
        self._cls, self._alone = cls, alone
        self._what = f"the snapshot of {cls.__name__}"
        self._saves_itself = hasattr(cls, "restore")
        self._image = image = Image(cls, everywhere=alone and not self._saves_itself)
        self._outside = Outside(image) if image.everywhere else None
        self._sharing = None if alone else Sharing(image, on_a_worker=_off_loop is not None)
        prepare = self._sharing.give_copies if self._sharing else lambda _: None
        self._records: dict[int, Construction] = {}
        """By each object's id, which later objects use again. Most have equal ones."""
        self._caches = [] if self._saves_itself else _caches_of(cls)
        kinds = set(map(inspect.iscoroutinefunction, public_methods(cls).values()))
        self._has_plain_methods, self._has_async_methods = False in kinds, True in kinds
        # Before rules 3 the loop ran meanwhile, and a live object's `restore` may count on it.
        self._off_loop = _off_loop if alone and current_rules() >= 3 else None
        self._made_on_a_loop = self._has_async_methods or not self._off_loop
        self._constructor = Constructor(image, prepare, self._made_on_a_loop)

    async def open(self, state: bytes | None, arguments: Arguments) -> Any:
        """The object as of `state`, or a new one for None."""
        # Code that is written for async methods may need the loop in its `__init__`.
        plain = partial(self._plain, not self._has_async_methods)
        if state is None:
            return await self.run(plain(self._construct), arguments)
        if snapshot := stored.decode(state):
            return await self.run(self._restoring, self._restore, snapshot, arguments)
        old = format2.parse(state)
        if old and (not self._saves_itself or self._is_ours(old, state, arguments)):
            return await self.run(self._restoring, self._restore_old, old, arguments)
        if not self._saves_itself:
            raise BadRequest(
                f"{self._what} was made by its own `snapshot`, so it still needs `restore`"
            )
        instance = await self.run(plain(self._construct), arguments)
        await self.run(self._hook(instance.restore), state.removeprefix(OWN_BYTES))
        return instance

    async def snapshot(self, instance: Any) -> bytes:
        state = await self._snapshot(instance)
        if self._sharing:
            await self._sharing.settle()
        return state

    async def _snapshot(self, instance: Any) -> bytes:
        if not self._saves_itself:
            try:
                return self._save(instance)
            except Unsavable as error:
                raise self._refusal(error) from None
        if not isinstance(state := await self.run(self._hook(instance.snapshot)), bytes):
            raise BadRequest(f"{self._what} must be bytes, not {type(state).__name__}")
        return OWN_BYTES + check_size(state, self._what)

    def _plain(self, wanted: bool, function: Callable[..., Any]) -> Callable[..., Any]:
        return partial(self._off_loop, function) if wanted and self._off_loop else function

    def _hook(self, method: Callable[..., Any]) -> Callable[..., Any]:
        is_plain = not inspect.iscoroutinefunction(method)
        return self._plain(is_plain and self._has_plain_methods, method)

    async def run(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """Run some of the class's code, plain or async."""
        outside, sharing = self._outside, self._sharing
        if outside:
            outside.begin_call(kwargs, [each for each in args if type(each) is self._cls])
        try:
            call = self._call(function, args, kwargs)
            return await (sharing.watch(call) if sharing else call)
        except Exception:
            if sharing:  # A neighbour's change may be the cause.
                await sharing.settle()
            raise
        finally:
            if outside:
                outside.end_call()
            for member in self._caches:
                member.cache_clear()  # Its answers cannot be saved, so none outlives its call.

    async def _call(self, function: Any, args: Any, kwargs: Any) -> Any:
        value = function(*args, **kwargs)
        kind = type(value)
        if kind is CoroutineType or (kind is not self._cls and inspect.isawaitable(value)):
            return await value
        return value

    def _construct(self, arguments: Arguments) -> Any:
        if self._saves_itself:
            return self._constructor.make(arguments)
        if (outside := self._outside) is None:
            instance, record = self._constructor.construct(arguments)
            return self._note(instance, record)
        outside.secrets.arguments.append(given := arguments())
        outside.settings.constructing = True
        instance, record = self._constructor.construct(lambda: given)
        outside.settings.stop_constructing()
        outside.constructed()
        record.runs_again = current_rules() == 2 and outside.settings.needed_init_in_format_2()
        if outside.settings.loaded_by_init and not record.runs_again:
            self._check_loading(outside, arguments)
        return self._note(instance, record)

    def _check_loading(self, outside: Outside, arguments: Arguments) -> None:
        """A restore gets what `__init__` put in the environment from a trial. Find out now whether
        it can, and not after a fault."""
        names = list(outside.settings.loaded_by_init)
        report = self._constructor.try_loading(arguments, without=names)
        for name in names:
            if os.fsencode(name) not in report.environment:
                is_new = not outside.settings.is_the_nodes(name)
                if is_new and is_a_secret(name, os.environ[name]) and current_rules() >= 3:
                    raise BadRequest(
                        f"{name} in the environment cannot be saved: it looks like a secret, and "
                        "`__init__` cannot run again to load it. Load it when the app is imported"
                    )
                outside.settings.keep(name)

    def _note(self, instance: Any, record: Construction) -> Any:
        same = (each for each in self._records.values() if each == record)
        self._records[id(instance)] = next(same, record)
        return instance

    # Saving

    def _save(self, instance: Any) -> bytes:
        if type(instance) is not self._cls:
            raise BadRequest(f"a {self._cls.__name__} cannot be saved: it has changed its class")
        writer, graph = self._write(instance)
        if current_rules() < 3 and any(map(settling.may_settle, writer.met)):
            self._settle(instance, writer)
            writer, graph = self._write(instance)
        if writer.unordered:
            holders = filter(None, map(sets.holder_for, writer.met))
            sets.keep_order(writer.unordered, [*holders, *self._changeable()])
            writer, graph = self._write(instance)
        insides.check_cached(writer)
        snapshot = Snapshot(graph, self._records.get(id(instance)) or Construction())
        if self._outside:
            self._outside.complete(snapshot)
        if len(data := stored.encode(snapshot)) > VALUE_BYTES_MAX:
            check_size(data, f"{self._what}, whose largest part is {_largest(writer, graph)},")
        return data

    def _settle(self, instance: Any, writer: Writer) -> None:
        for name, value in settling.settled(self._cls, layouts.attributes(instance)).items():
            layouts.set_attribute(instance, name, value)
        for place in (each for each in self._changeable() if type(each) in (Module, Class)):
            saved = {name: value for name, value in place.read().items() if writer.holds(value)}
            for name, value in settling.settled(place.value, saved).items():
                if value is not saved[name] and name in place.changed:
                    place.write(name, value)

    def _changeable(self) -> list[Any]:
        return [place for place in self._image.watched if self._outside and not place.library]

    def _write(self, instance: Any) -> tuple[Writer, Graph]:
        held, outside = layouts.attributes(instance), self._outside
        if outside is None:
            assert self._sharing
            self._sharing.write(writer := Writer(self._image), instance, held)
            if (image := self._sharing.image_for(writer.ids)) is not self._image:
                self._sharing.write(writer := Writer(image), instance, held)
            return writer, writer.finish()
        return outside.save(lambda writer: writer.add_object(instance, held), held)

    def _refusal(self, error: Unsavable) -> BadRequest:
        advice = ""
        if error.value is not None:
            advice = (
                ". Get it from a module's function that has `functools.cache`, which each process "
                "fills for itself, or give the class `snapshot` and `restore` methods"
            )
            if is_a_resource(error.value, self._image.package):
                advice = (
                    ", which belongs to its process. Keep that apart from data, in a "
                    "`functools.cached_property` or a module's function that has `functools.cache`"
                )
        return BadRequest(f"{error.title} cannot be saved: {error.why}{advice}")

    # Restoring

    def _is_ours(self, old: format2.Old, state: bytes, arguments: Arguments) -> bool:
        """A class's own bytes had no mark before format 3, and neither had most of format 1,
        which only sessions of rules 1 can have."""
        if old.is_marked:
            return True
        if current_rules() > 1 or set(old.attributes).isdisjoint(source_of(self._cls).named):
            return False
        # A class that only stores its bytes gives back any, which shows nothing.
        gives_back = partial(self._constructor.gives_back, arguments=arguments)
        return not gives_back(state) or gives_back(b"\0" + state)

    def _restoring(self, restore: Any, saved: Any, arguments: Arguments) -> Any:
        """A class may have been given `snapshot` and `restore` since."""
        outside = self._outside
        if self._alone and outside is None:
            self._image = Image(self._cls, everywhere=True)
            self._constructor = Constructor(self._image, lambda _: None, self._made_on_a_loop)
            (outside := Outside(self._image)).begin_call({})
        try:
            instance, plan = restore(saved, arguments, outside)
        finally:
            if outside and outside is not self._outside:
                outside.end_call()
        self._constructor.apply(plan, instance)
        return self._note(instance, plan.record)

    def _restore(
        self, snapshot: Snapshot, arguments: Arguments, outside: Outside | None
    ) -> tuple[Any, Plan]:
        graph = snapshot.state
        if self._sharing:
            self._sharing.admit(snapshot)
        held = {name for name in graph.nodes[0].attributes[::2] if type(name) is str}
        deployed = Finder(self._image, graph).deployed
        plan = self._constructor.plan(snapshot.construction, held, deployed, arguments)
        self._run_again(plan, arguments, outside)
        if outside:
            outside.settings.load(plan.environment)
            return outside.restore(snapshot)[SELF], plan
        assert self._sharing
        reader = Reader(self._sharing.image_to_read(graph), graph, _from_the_environment)
        instance = reader.read()[SELF]
        self._sharing.adopt(instance, reader.unplaced)
        return instance, plan

    def _run_again(self, plan: Plan, arguments: Arguments, outside: Outside | None) -> Any:
        """Run `__init__` on a spare object where format 2 did. Returns that object."""
        if not (outside and plan.record.runs_again):
            return None
        with outside.constructing_again():
            return self._constructor.make_spare(arguments)

    def _restore_old(
        self, old: format2.Old, arguments: Arguments, outside: Outside | None
    ) -> tuple[Any, Plan]:
        plan = self._constructor.plan_unrecorded(old.attributes, old.unset, arguments)
        plan.record.runs_again = old.needs_init
        spare = self._run_again(plan, arguments, outside)
        attributes = format2.restore(old, self._cls, outside)
        instance = layouts.allocate(self._cls)
        if outside and spare is not None:
            outside.move_handlers(spare, instance)
        for name, value in attributes.items():
            layouts.set_attribute(instance, name, value)
        if self._sharing:
            self._sharing.give_copies(instance)
        return instance, plan


def _from_the_environment(pieces: list[Any]) -> Any:
    raise BadRequest(f"the object holds the secret {pieces[1]}, so it cannot have `shared=True`")


def _caches_of(cls: type) -> list[Any]:
    members = [member for base in cls.__mro__ for member in vars(base).values()]
    members += [member.fget for member in members if isinstance(member, property)]
    return [member for member in members if hasattr(type(member), "cache_clear")]


def _largest(writer: Writer, graph: Graph) -> str:
    def size(values: list[Any]) -> int:
        return sum(len(value) if type(value) in (str, bytes) else 8 for value in values)

    sizes = {
        title: own + sum(size(node.items + node.attributes) for node in graph.nodes[start:end])
        for (_, start, _), (title, end, own) in pairwise([("", 1, 0), *writer.ends])
    }
    return max(sizes, key=sizes.__getitem__)


@cache
def lifecycle_of(cls: type) -> Lifecycle:
    return Lifecycle(cls, _alone)
