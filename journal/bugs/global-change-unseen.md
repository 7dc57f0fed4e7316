# A change to a global was neither saved nor refused

**Found by** a tester of objects.

**How it showed.** Fifteen ways: a counter behind a Pydantic `default_factory` or `singledispatch` began again, `1` became `True` unseen, a queue of the same size had turned, a singleton's list was dropped. A deploy that edited a method swapped two closures' totals, and renaming a module for `previous` emptied its globals.

**Cause.** Only variables that the class's bytecode seemed to name were watched. They were compared with `==` through `__getstate__`, and keyed by the order in which the search had met them.

**Fix.** Every variable of the app is watched, by identity, under its path of names from a module. A container is saved whole if something at a position in it changes. A renamed module is found by the way that the class's module reached it. See [one-graph.md](../one-graph.md).

**Cost.** Each new process walks all of the app's globals, and each call compares them: about 25 ms and 4 ms for 1,000 records. A table of over 200,000 rows is compared by digest, so a second name for one of its rows still parts from it at a restore.

**Tests:** `tests/workflow/test_whole_objects.py`, `tests/workflow/test_deploying_objects.py`.
