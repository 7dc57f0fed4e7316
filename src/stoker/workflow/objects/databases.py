"""What a connection to SQLite keeps in its process. No walk can see that, but SQLite can tell."""

from __future__ import annotations

import os
import stat
import sys
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

from stoker.errors import BadRequest
from stoker.workflow.objects.graph.layouts import ABSENT
from stoker.workflow.objects.places import Place, plain_name

CONTENTS = "<sqlite> tables"
"""The variable that holds a database which has no file. Settings are saved too."""
HEADER = b"SQLite format 3\0"
_TRANSACTION, _OTHERS = "<sqlite> transaction", "<sqlite> temporary tables"
_HEADER_BYTES = 100
_UNSEEN = "<sqlite> rows"
_PRAGMAS = (
    "foreign_keys", "recursive_triggers", "query_only", "ignore_check_constraints",
    "legacy_alter_table", "reverse_unordered_selects", "trusted_schema",
)  # fmt: skip
"""Those that belong to a connection, and that change what a statement does."""
_SETTINGS = {name: f"pragma {name}" for name in _PRAGMAS}
_SETTINGS["case_sensitive_like"] = "select 'a' not like 'A'"
_ATTRIBUTES = ("row_factory", "text_factory", "isolation_level", "autocommit")
_ATTACHED = "<sqlite> attached files"
WHY = {
    _UNSEEN: "its authorizer or progress handler keeps Stoker from telling whether they are in a "
    "file. Let that allow `PRAGMA`, or set it only while a statement runs",
    CONTENTS: "a new process would make it afresh. Open an in-memory database when the app is "
    "imported, and it is saved",
    _TRANSACTION: "it is still open. Commit it before the method returns",
    _OTHERS: "they are not in the main database. Drop them before the method returns",
}


def is_a_connection(cls: type) -> bool:
    return "sqlite3" in sys.modules and issubclass(cls, sys.modules["sqlite3"].Connection)


def is_a_cursor(cls: type) -> bool:
    return "sqlite3" in sys.modules and issubclass(cls, sys.modules["sqlite3"].Cursor)


def tables_in(contents: bytes) -> set[str]:
    with _opened(contents) as copy:
        return {name for (name,) in copy.execute("select tbl_name from sqlite_master")}


def _opened(contents: bytes) -> closing[Any]:
    connection = sys.modules["sqlite3"].connect(":memory:")
    if contents:
        connection.deserialize(contents)
    return closing(connection)


class Database(Place):
    __slots__ = ("_last",)

    def __init__(self, value: Any) -> None:
        super().__init__(value)
        self._last: dict[str, Any] = {}

    def read(self) -> dict[Any, Any]:
        """Variables are compared by identity, so one that is equal to the last stays that one."""
        with suppress(sys.modules["sqlite3"].Error):  # It is closed, or is another thread's.
            known = self.variables, self._last
            self._last = {
                key: next((each[key] for each in known if each.get(key, ABSENT) == value), value)
                for key, value in self._ask().items()
            }
        return dict(self._last)

    def differences(self) -> dict[Any, Any]:
        """A setting that could not be read at first is taken to have been as it is now."""
        found = super().differences()
        for key in found.keys() - self.variables.keys() - WHY.keys():
            self.variables[key] = found.pop(key)
        return found

    def _rows(self, query: str) -> Any:
        cursor = sys.modules["sqlite3"].Cursor(self.value)  # It has no row factory.
        return cursor.execute(query).fetchall()

    def _unless_denied(self, ask: Callable[..., Any], *args: Any) -> Any:
        """None if an authorizer or a progress handler stops it."""
        try:
            return ask(*args)
        except sys.modules["sqlite3"].DatabaseError as error:
            name = getattr(error, "sqlite_errorname", "")
            if type(error).__name__ == "ProgrammingError" or "BUSY" in name or "LOCKED" in name:
                raise
            return None

    def _ask(self) -> dict[str, Any]:
        connection = self.value
        changes = connection.total_changes
        found = self._unless_denied(self._ask_sqlite) or self._ask_past_an_authorizer(changes)
        if _UNSEEN in self.variables and CONTENTS in found:  # What it began with is not known.
            del found[CONTENTS]
            found[_UNSEEN] = self._outline(changes)
        # With `autocommit=False` one is always open, whether or not it has changed anything.
        if connection.in_transaction and getattr(connection, "autocommit", None) is not False:
            found[_TRANSACTION] = changes
        names = (name for name in _ATTRIBUTES if hasattr(connection, name))
        return found | {_key(name): getattr(connection, name) for name in names}

    def _ask_past_an_authorizer(self, changes: int) -> dict[str, Any]:
        """A backup needs no leave, but only an earlier reading can say that there is no file."""
        found = {key: value for key, value in self._last.items() if key != _TRANSACTION}
        if _ATTACHED not in found or _UNSEEN in found:
            found[_UNSEEN] = self._outline(changes)
        elif CONTENTS in found and not self.value.in_transaction:
            with _opened(b"") as copy:
                self.value.backup(copy)
                contents = copy.serialize()
            if contents[_HEADER_BYTES:] != found[CONTENTS][_HEADER_BYTES:]:
                found[CONTENTS] = contents
        return found

    def _outline(self, changes: int) -> tuple[int, Any]:
        """With the schema, since making or dropping a table is not counted as a change. But not if
        it may be in a file, which others can change."""
        schema = self._last.get(_UNSEEN, (0, None))[1]
        is_in_memory = schema is not None if _UNSEEN in self._last else not _has_a_file_open()
        if is_in_memory and not self.value.in_transaction:
            with _opened(b"") as copy:
                self.value.backup(copy)
                schema = copy.execute("select * from sqlite_master").fetchall()
        return changes, schema

    def _ask_sqlite(self) -> dict[str, Any]:
        connection, rows = self.value, self._rows
        if not (listed := rows("pragma database_list")):
            return {}
        found: dict[str, Any] = {}
        attached: list[str] = []
        for number, *texts in listed:
            name, file = map(os.fsdecode, texts)
            if not file and number == 0:
                is_empty = not rows("pragma page_count")[0][0]
                found[CONTENTS] = b"" if is_empty else connection.serialize()
            elif not file and rows(f"select 1 from {_quoted(name)}.sqlite_master limit 1"):
                found[_OTHERS] = found.get(_OTHERS, b"") + connection.serialize(name=name)
            elif file and number:
                attached += name, file
        found[_ATTACHED] = "\0".join(attached)
        for name, query in _SETTINGS.items():
            if answer := self._unless_denied(rows, query):
                found[_key(name)] = answer[0][0]
            elif _key(name) in self._last:
                found[_key(name)] = self._last[_key(name)]
        return found

    def write(self, key: Any, value: Any) -> None:
        """The connection keeps its functions. A deploy may have given it a file, which is not to
        be overwritten."""
        name = plain_name(key)
        if value is ABSENT or key in WHY:
            if key == CONTENTS and CONTENTS in self.variables and type(value) is bytes:
                with _opened(value) as source:
                    self.value.commit()
                    source.backup(self.value)
        elif name in _ATTRIBUTES:
            setattr(self.value, name, value)
        elif key == _ATTACHED:
            self._attach(_files(self.read()[key]), _files(value))
        else:
            self.value.commit()  # In a transaction, some do nothing.
            self._rows(f"pragma {name} = {int(value)}")
        self.read()  # An authorizer may prevent the next reading.

    def _attach(self, present: dict[str, str], wanted: dict[str, str]) -> None:
        self.value.commit()
        for name, _ in present.items() - wanted.items():
            self._rows(f"detach {_quoted(name)}")
        for name, file in wanted.items():
            if present.get(name) != file:
                if not os.path.exists(file):
                    raise BadRequest(f"the object's database {file} is not on this machine")
                self.value.execute(f"attach ? as {_quoted(name)}", [file])


def _has_a_file_open() -> bool:
    """Whether this process has one that is a database, or is still empty."""
    for descriptor in map(int, os.listdir("/dev/fd")):
        with suppress(OSError):
            status = os.fstat(descriptor)
            is_a_file = descriptor > 2 and stat.S_ISREG(status.st_mode) and status.st_nlink
            if is_a_file and os.pread(descriptor, len(HEADER), 0) in (HEADER, b""):
                return True
    return False


def _key(setting: str) -> str:
    return f"<sqlite> {setting}"


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def _files(attached: str) -> dict[str, str]:
    parts = attached.split("\0")
    return dict(zip(parts[::2], parts[1::2], strict=False))
