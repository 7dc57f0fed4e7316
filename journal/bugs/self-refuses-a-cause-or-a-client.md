# `self` refused values that 0.5.0 had saved

**Who found it.** A tester of the fixes to objects.

**How it showed.** A `ValueError` raised from a Pydantic error was refused on `self`, and so was a global HTTP client on a workspace. The message told a class that had `snapshot` to add it.

**Cause.** Two fixes refused whatever they could not copy: an exception's cause, and any global in a class's own snapshot.

**Fix.** A cause that is not data is left out, like a traceback. A library's global client goes by name. So does any global on a workspace that cannot be copied, since its author wrote no `snapshot`. Naming all such globals was rejected: a `snapshot` that returns a queue, a database or the app's own index asks for its contents.

**Cost.** An app's own wrapper around a client is still refused in a `snapshot` that the app wrote, because it cannot be told from an index with a lock.

**Test.** `tests/workflow/test_exact_snapshots.py`.
