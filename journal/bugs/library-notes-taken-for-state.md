# What Python or a library notes for itself got shared objects refused

**Found by** a tester of stateful objects.

**How it showed.** With `shared=True`, `~Right.WRITE` on a `Flag` always failed the call. So did each request through a global of the app's own subclass of `httpx.AsyncClient`.

**Cause.** Python caches `_inverted_` on the member, and it was ignored only on the class. All attributes of an app's subclass counted as the app's data, the client's `_state` among them.

**Fix.** `_inverted_` is ignored on members. In a subclass of a resource, a private attribute is the library's unless the app assigns it, a method of the subclass names it, or the class has a public name for it.

My first rule asked whether any of the app's code named `state` or `_state`. An unrelated `self.state` defeated it.

**Cost.** Not measured. Still open: a global that keeps `LogRecord`s is refused.

**Test:** `test_what_python_notes_for_itself_is_no_change` in `tests/workflow/test_objects_on_workers.py`.
