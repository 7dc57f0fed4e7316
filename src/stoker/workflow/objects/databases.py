"""What a connection to SQLite keeps in its process. No walk can see that, but SQLite can tell."""

from __future__ import annotations

import sys
from contextlib import closing, suppress
from typing import Any

from stoker.workflow.objects.places import Place

CONTENTS = "<sqlite> tables"
"""The variable that holds a database which has no file. The others cannot be saved."""
HEADER = b"SQLite format 3\0"
_TRANSACTION, _OTHERS = "<sqlite> transaction", "<sqlite> temporary tables"
WHY = {
    CONTENTS: "a new process would make it afresh. Open an in-memory database when the app is "
    "imported, and it is saved",
    _TRANSACTION: "it is still open. Commit it before the method returns",
    _OTHERS: "they are not in the main database. Drop them before the method returns",
}


def is_a_connection(cls: type) -> bool:
    return "sqlite3" in sys.modules and issubclass(cls, sys.modules["sqlite3"].Connection)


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
                key: next((each[key] for each in known if each.get(key) == value), value)
                for key, value in self._ask().items()
            }
        return dict(self._last)

    def _ask(self) -> dict[str, Any]:
        connection, sqlite3 = self.value, sys.modules["sqlite3"]

        def rows(query: str) -> Any:
            return sqlite3.Cursor(connection).execute(query).fetchall()  # It has no row factory.

        found: dict[str, Any] = {}
        # With `autocommit=False` one is always open, whether or not it has changed anything.
        if connection.in_transaction and getattr(connection, "autocommit", None) is not False:
            found[_TRANSACTION] = connection.total_changes
        for number, name, file in rows("pragma database_list"):
            name = name.decode() if type(name) is bytes else name
            schema = '"' + name.replace('"', '""') + '"'
            if not file and number == 0:
                is_empty = not rows("pragma page_count")[0][0]
                found[CONTENTS] = b"" if is_empty else connection.serialize()
            elif not file and rows(f"select 1 from {schema}.sqlite_master limit 1"):
                found[_OTHERS] = found.get(_OTHERS, b"") + connection.serialize(name=name)
        return found

    def write(self, key: Any, value: Any) -> None:
        """The connection keeps its functions and settings. A deploy may have given it a file,
        which is not to be overwritten."""
        if CONTENTS in self.variables and type(value) is bytes:
            with closing(sys.modules["sqlite3"].connect(":memory:")) as source:
                if value:
                    source.deserialize(value)
                self.value.commit()
                source.backup(self.value)
