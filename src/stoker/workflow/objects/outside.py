"""What an object with a process of its own has changed there, outside itself."""

from __future__ import annotations

import logging
import signal
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from types import MethodType
from typing import Any

import msgspec

from stoker.errors import BadRequest
from stoker.workflow.objects import imports
from stoker.workflow.objects.changes import is_built_in
from stoker.workflow.objects.databases import CONTENTS, Database, tables_in
from stoker.workflow.objects.differences import INSIDE, Change, changes_in
from stoker.workflow.objects.graph.paths import Finder
from stoker.workflow.objects.graph.reader import Reader
from stoker.workflow.objects.graph.stored import Edit, Graph, Snapshot, pairs
from stoker.workflow.objects.graph.writer import Hide, Unsavable, Writer, can_be_saved
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.places import Place
from stoker.workflow.objects.resources import Resources
from stoker.workflow.objects.secrets import Secrets, is_a_secret
from stoker.workflow.objects.settings import ChangedSettings
from stoker.workflow.objects.source import definitions
from stoker.workflow.rules import current_rules

_HANDLERS, _SETTINGS = "signal handlers", "settings"

log = logging.getLogger(__name__)


class Outside:
    def __init__(self, image: Image) -> None:
        self._image = image
        self.secrets = Secrets(image)
        self._resources = Resources(image, self.secrets, lambda: not self.settings.constructing)
        self.settings = ChangedSettings(image.package, self.secrets)
        self.settings.watch_generators(image.functions)
        self._imports: dict[str, tuple[Graph | None, Graph | None]] = {}
        self._unplaced: list[Edit] = []
        self._kept: list[Any] = []
        """What was restored only for an import to see. Its finalizers must not run."""
        self._warned: set[str] = set()

    def begin_call(self, arguments: Any, instance: Any = None) -> None:
        imports.watch(self._importing)
        self.settings.listen()
        self.secrets.listen()
        self.secrets.arguments.append(arguments)
        self.secrets.in_use = instance
        self._resources.begin_call()

    def end_call(self) -> None:
        imports.watch(None)
        self.secrets.in_use = None
        self._resources.end_call()

    @contextmanager
    def _importing(self, module: str) -> Iterator[None]:
        """What an import does to the variables is not saved. A restore repeats the import, and
        shows it the settings and variables that it saw."""
        image = self._image
        own = image.is_the_apps(module)
        before = {change[:2] for change in changes_in(image)} if own else set()
        seen = self._as_it_stands() if own and module not in self._imports else (None, None)
        yield
        grown: dict[Place, None] = {}
        for change in changes_in(image) if own else ():
            if change[:2] not in before and not change.is_saved:
                change.accept()
                grown[change.place] = None
        if own:
            self._imports.setdefault(module, seen)
            image.take_in(module)
        known = len(image.functions)
        image.extend(grown)
        self._resources.look_again()
        self._resources.begin_call()
        self.settings.watch_generators(image.functions[known:])

    def _as_it_stands(self) -> tuple[Graph | None, Graph | None]:
        """In the middle of a call, so it holds only what can be saved, and decides nothing."""
        image, settings = self._image, None
        with suppress(Unsavable, BadRequest):
            settings = self._save_settings(for_an_import=True)
        marks = [(p, dict(p.changed), p.refill, p.rebuilt, p.touched) for p in image.watched]
        try:
            changes = self._resources.to_save(changes_in(image))
            for place, key, _ in changes:
                _mark(place, key)
            variables = self._written(self._add_variables)[1]
            return settings, variables if variables.nodes or variables.edits else None
        except Unsavable:
            return settings, None
        finally:
            for mark in marks:
                place = mark[0]
                place.changed, place.refill, place.rebuilt, place.touched = mark[1:]

    # Saving

    def _written(self, write: Callable[[Writer], None]) -> tuple[Writer, Graph]:
        """Text is searched for secrets only if the graph has one somewhere."""
        hide: Hide | None = None
        while True:
            write(writer := Writer(self._image, hide))
            graph = writer.finish()
            if hide or not self.secrets.are_in(graph):
                return writer, graph
            hide = self.secrets.hide

    def save(
        self, add_object: Callable[[Writer], None], attributes: Mapping[str, Any]
    ) -> tuple[Writer, Graph]:
        changes = changes_in(self._image)
        if changes:
            # How a value is written depends on what is saved, and that on what the object holds.
            add_object(writer := Writer(self._image))
            self._mark_data(changes, attributes, writer)
            if self._resources.has_tables:  # A global that is saved may hold a row of one too.
                self._add_variables(writer)
                self._mark_data(changes, attributes, writer)
        handlers = {n: f for n, f in self._own_handlers().items() if self._can_name(f)}

        def write(writer: Writer) -> None:
            add_object(writer)
            self._add_variables(writer)
            for edit in self._unplaced:
                writer.add_edit(edit)
            if handlers:
                writer.add(_HANDLERS, handlers, "a signal handler")

        writer, graph = self._written(write)
        self._resources.insides.check(writer.ids)
        return writer, graph

    def _mark_data(self, changes: list[Change], attributes: Mapping[str, Any], of: Writer) -> None:
        for change in self._resources.to_save(changes, attributes, of.ids):
            _mark(change.place, change.key)
            self._warn_of_a_secret(change.title, change.value)

    def _add_variables(self, writer: Writer) -> None:
        writer.add_changes(p for p in self._image.watched if p.changed or p.refill)

    def _own_handlers(self) -> dict[int, Any]:
        """A library's are its own business."""
        found = self.settings.handlers().items()
        return {n: f for n, f in found if self._image.is_the_apps(getattr(f, "__module__", None))}

    def _can_name(self, handler: Any) -> bool:
        return can_be_saved(self._image, getattr(handler, "__func__", handler))

    def constructed(self) -> None:
        """Refuse what later calls would count on, and only `__init__` could make again."""
        if current_rules() < 3:
            return
        if change := self._resources.opened_only_by(definitions(self._image.cls, "__init__")):
            raise BadRequest(
                f"{change.title} cannot be saved: it holds a resource that only `__init__` opens, "
                "and a restore does not run that. Get it from a module's function that has "
                "`functools.cache`"
            )
        for number, handler in self._own_handlers().items():
            if not self._can_name(handler):
                raise BadRequest(
                    f"the handler that `__init__` set for {signal.Signals(number).name} cannot be "
                    "saved. Use a method, or a function of a module"
                )

    def _warn_of_a_secret(self, title: str, value: Any) -> None:
        if type(value) is str and title not in self._warned and is_a_secret(title, value):
            self._warned.add(title)
            if not self.secrets.is_known(value):
                log.warning(
                    "%s is saved in the ledger, unencrypted. If it is a secret, get it from a "
                    "module's function that has `functools.cache`",
                    title,
                )

    def _save_settings(self, for_an_import: bool = False) -> Graph | None:
        if not (changes := self.settings.save(for_an_import)):
            return None
        return self._written(lambda w: w.add(_SETTINGS, changes, "the environment", True))[1]

    def complete(self, snapshot: Snapshot) -> None:
        snapshot.settings = self._save_settings()
        snapshot.imports = [(module, *seen) for module, seen in self._imports.items()]
        snapshot.tables = self._resources.tables
        snapshot.construction = msgspec.structs.replace(
            snapshot.construction, environment=list(self.settings.loaded_by_init)
        )
        self.secrets.arguments.clear()

    # Restoring

    def restore(self, snapshot: Snapshot) -> dict[str, Any]:
        """Returns the values of its state."""
        image, finder = self._image, Finder(self._image, snapshot.state)
        for module, settings, variables in snapshot.imports:
            self._imports[module] = settings, variables
            self._restore_settings(settings)
            if variables:
                self._read(variables)
            finder.module(module)
            if variables:
                self._forget()
        self._restore_settings(snapshot.settings)
        reader, values = self._read(snapshot.state)
        self._unplaced = reader.unplaced
        self._check_databases()
        for place in image.watched:
            for key in [*place.changed, *[INSIDE] * place.refill]:
                _mark(place, key)
        for number, handler in values.get(_HANDLERS, {}).items():
            signal.signal(number, handler)
        if not finder.deployed:
            self._resources.tables = snapshot.tables
        return values

    @contextmanager
    def constructing_again(self) -> Iterator[None]:
        """What a spare `__init__` does to plain data is undone. A method may have set that back
        to the import's value, which format 2 did not save."""
        self.settings.constructing = True
        yield
        self.settings.stop_constructing()
        self.settings.has_a_spare = True
        loaded = self._resources.names_in_blocks
        for change in changes_in(self._image):
            is_the_apps = not (change.place.library or type(change.place) is Database)
            if is_the_apps and change.name not in loaded and is_built_in([change.value]):
                change.undo()

    def move_handlers(self, spare: Any, instance: Any) -> None:
        for number, handler in self._own_handlers().items():
            if type(handler) is MethodType and handler.__self__ is spare:
                signal.signal(number, MethodType(handler.__func__, instance))

    def _check_databases(self) -> None:
        """Rows may go with their global, but a renamed database must not seem to have none."""
        fresh = [
            p for p in self._image.watched if CONTENTS in p.variables and CONTENTS not in p.changed
        ]
        for edit in self._unplaced if current_rules() >= 3 else ():
            rows = dict(pairs(edit.assigned)).get(CONTENTS, b"")
            for place in fresh if rows else ():
                if not (tables := tables_in(place.variables[CONTENTS])) or tables & tables_in(rows):
                    old = ".".join(map(str, edit.paths[0][1:]))
                    raise BadRequest(
                        f"the object has rows in the database {old}, which is gone, and "
                        f"{place.title()} may be its new name. Keep the old name too"
                    )

    def _forget(self) -> None:
        """Undo what was restored for an import to see. A method may have set it back since."""
        for change in changes_in(self._image):
            change.undo()
        for place in self._image.watched:
            place.changed, place.refill = {}, False

    def _read(self, graph: Graph) -> tuple[Reader, dict[str, Any]]:
        if self.secrets.are_in(graph):
            self.secrets.note_restored(graph)
        reader = Reader(self._image, graph, self.secrets.reveal)
        values = reader.read()
        if not values:
            self._kept.append(reader.made)
        return reader, values

    def _restore_settings(self, graph: Graph | None) -> None:
        self.settings.restore(self._read(graph)[1][_SETTINGS] if graph else {})


def _mark(place: Place, key: Any) -> None:
    """A position means nothing after a deploy, so a container is saved with what changed in it."""
    if key is INSIDE:
        place.refill = True
    else:
        place.changed[key] = None
    place.touched = True
    while parent := place.parent:
        if type(place.step) is int or place.rebuilt:
            if type(place.step) is str:
                if place.step in parent.variables:
                    parent.changed[place.step] = None
            elif parent.layout and parent.layout.fill:
                parent.refill = True
            else:
                parent.rebuilt = True
        parent.touched, place = True, parent
