"""Imports as much of the app as can be shared before workers are forked.

That is all of it, unless its import leaves a hazard, such as a thread or a connection. Then the
forker starts again, and this time forks in the middle: at the last import statement after which it
found none. Each worker goes on from there, and so makes its own threads and connections.
"""

import builtins
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NoReturn, Protocol

from stoker.errors import ConfigError
from stoker.net.pipe import decoder_of
from stoker.sandbox.pipe import ToWorker
from stoker.sandbox.worker import files
from stoker.sandbox.worker.hazards import Hazards
from stoker.workflow.app import App
from stoker.workflow.objects.settings import count_seeds

START, END = "start", "end"
"""Places to fork. Any other names an import statement."""
_LOOK_GAP_S = 0.02


class AppForker(Protocol):
    def watch_import(self) -> Hazards: ...
    def fork(self) -> None:
        """It returns only in a new worker."""

    def start_again(self, place: str, hazard: str) -> NoReturn: ...


class Preloader:
    def __init__(self, place: str, forker: AppForker) -> None:
        self._place, self._forker = place, forker
        self._forked = False
        self._last_safe = START
        self._look_at = 0.0

    def load(self, load_app: Callable[[], App]) -> App | ConfigError:
        """Returns in each worker."""
        files.share_rotating_logs()
        app = self._load_and_fork(load_app)
        if self._place != END:
            files.find_files()
        return app

    def _fork(self) -> None:
        files.find_files()
        files.flush_files()
        files.flush_streams()
        self._forker.fork()

    def _load_and_fork(self, load_app: Callable[[], App]) -> App | ConfigError:
        if self._place == START:
            self._fork()
            return _load(load_app)
        self._hazards = self._forker.watch_import()
        self._look_at = time.monotonic() + _LOOK_GAP_S
        with _after_each_import(self._imported):
            app = _load(load_app)
        if not self._forked:
            if isinstance(app, App):
                _warm_up(app)
                self._insist_on_safety()
            self._fork()
        return app

    def _imported(self, statement: str) -> None:
        if self._forked:
            return
        count_seeds(())  # Before the importer can take a library's `seed` by its name.
        if statement == self._place:
            self._insist_on_safety()
            self._forked = True
            self._fork()
        elif self._place == END and time.monotonic() >= self._look_at:
            if self._hazards.find() is None:
                self._last_safe = statement
            self._look_at = time.monotonic() + _LOOK_GAP_S

    def _insist_on_safety(self) -> None:
        if self._hazards.find() and (hazard := self._hazards.find_after_collecting()):
            self._forker.start_again(self._last_safe, hazard)


def _warm_up(app: App) -> None:
    """Read the annotations once, where each worker would copy about 1 MB of pages to do so.
    The digest of the code would be over a third of a worker's start."""
    decoder_of(ToWorker)
    _ = app.code
    for code in app.versions().values():
        for routine in code.routines.values():
            with suppress(Exception):  # The call that needs it will say what is wrong.
                routine.prepare()


def _load(load_app: Callable[[], App]) -> App | ConfigError:
    try:
        return load_app()
    except ConfigError as error:
        return error


@contextmanager
def _after_each_import(then: Callable[[str], None]) -> Iterator[None]:
    """`then` is told which module has imported what. A library may keep the hook for good."""
    plain, watching = builtins.__import__, threading.current_thread()

    def hooked(name: str, *args: Any, **options: Any) -> Any:
        try:
            module = plain(name, *args, **options)
        except ImportError as error:
            # Without this frame, the error's last line is the app's own.
            error.__traceback__ = error.__traceback__ and error.__traceback__.tb_next
            raise
        if threading.current_thread() is watching:
            importer = sys._getframe().f_back
            then(f"{importer and importer.f_globals.get('__name__')} imports {name}")
        return module

    builtins.__import__ = hooked
    try:
        yield
    finally:
        watching = None  # type: ignore[assignment]
        if builtins.__import__ is hooked:
            builtins.__import__ = plain
