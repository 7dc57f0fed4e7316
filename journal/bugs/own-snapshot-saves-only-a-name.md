# A class's own snapshot saved only the name of a global

**Who found it.** A tester of objects and values.

**How it showed.** `snapshot` returned an instance that a global also held. After one failed call, `restore` got the new process's empty instance.

**Cause.** The writer saved such instances by name. That is sound for a plain class, which cannot change a global, but nothing checks a class with `restore`.

**Fix.** What `snapshot` returns is saved by value, or refused. Only code and markers with no attributes go by name. In a session from before rules 5, a global that cannot be copied still goes by name, since its code expects no refusal.

**Cost.** A new session's `snapshot` may no longer return a global that cannot be copied. [Clients and workspaces are excepted](self-refuses-a-cause-or-a-client.md).

**Test.** `tests/workflow/test_exact_snapshots.py::test_a_classs_own_snapshot_is_saved_by_value`.
