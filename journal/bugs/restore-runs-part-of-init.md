# A restore ran parts of `__init__`, and methods that nobody had called

**Found by** testers of objects and of the operator's tools.

**How it showed.** A deploy that only edited a method emptied an object's file, or closed it. One that added `if admin: self._promote()` made every guest an admin. A spare copy's `__del__` deleted the live folder, and a spare `__init__` handed a job out twice. An upgrade from 0.3.0 did the same with the app unchanged.

**Cause.** Any name in `__init__`'s bytecode was taken for a call on `self`, so `file.close()` brought in the class's own `close`. Statements were then picked from the source by name and run, or else all of `__init__` was run in the live process.

**Fix.** Construction is watched, and the snapshot records which functions ran and which attributes they made. If those functions are unchanged, a restore runs nothing. Otherwise all of `__init__` runs in a fork, which an audit hook stops before any effect and whose descriptors are spoilt. If it is stopped, a new attribute must be a constant or an argument, or the call fails and names it. An old snapshot has no record, so only names that real calls on `self` can store count as new. See [one-graph.md](../one-graph.md).

The audit hook alone would not have been enough: writing to a file that the import opened raises no event. Hence the descriptors.

**Cost.** A deploy that adds a computed attribute to an `__init__` with effects is now refused. `self.n = len(self.lines)` gets a new object's value, and not the live one's. A restore after such a deploy takes a fork.

**Tests:** `tests/workflow/test_deploying_objects.py`.
