# A plain class's `restore` ran inside the event loop, and its finalizers never ran

**Found by** a tester who built apps as a user would.

**How it showed.** `asyncio.run` in `restore` worked until the first fault, and then failed every call. Each workspace of a class with plain methods left its temporary folder behind. A logger on `self` was refused, with advice that could not help.

**Cause.** Only methods were run with the loop stopped. The loop that ran them kept the last call, and so the object, in a local variable. The refusal had one text for all causes.

**Fix.** `snapshot` and `restore` run with the loop stopped if the class has plain methods, and `__init__` does if it has no async ones, since an async class may start tasks there. The call is run in a function of its own. A logger is saved by name, a resource may be kept in a `cached_property`, and the refusal says so.

**Cost.** None.

**Tests:** `tests/workflow/test_objects_on_workers.py`, `tests/workflow/test_whole_objects.py`.
