# With `shared=True`, one tenant read another's state

**Found by** a tester of objects.

**How it showed.** A value that alice's method put in a global, a closure, the environment or a helper's class was read by bob. A change to the class was undone only when a call ended, so bob acted on it, and then his call was the one refused.

**Cause.** Only the class itself was watched, and only at the end of a call that had not been cancelled.

**Fix.** A call is checked each time that it waits, before any neighbour can run, and so is each task that it starts in the app's code. On a worker the check covers all of the app's globals, the environment, the working directory and a seeded generator. Class attributes are copied for each object as one graph.

The first version watched closures outside workers too. That broke the simulator's app, which records its calls in one, and would have broken rehearsals in the same way.

Undoing has since been replaced: see `shared-change-cannot-be-undone.md`.

**Cost.** A shared object's call compares the app's globals twice for each `await`. Under rules 3 a shared class can no longer keep a cache or a count in a global.

**Tests:** `tests/workflow/test_objects_on_workers.py`, `tests/workflow/test_objects.py`.
