# With `shared=True`, text still reached another tenant by way of a library

**Found by** a tester of stateful objects.

**How it showed.** Bob's object read alice's text from a client that her call had made on first use with her token, from a variable that `load_dotenv` had set, from `sys.path`, and from a global that her task had changed when a decorator or anyio had started it.

**Cause.** Each check had an exemption that was made for snapshots or for speed: any resource was the process's, secret variables were left out, `sys.path` was not watched, and a task was watched only if its outermost frame was the app's.

**Fix.** A resource whose block reads an argument or `self` is undone and refused. So are all variables of the environment, and `sys.path`. Every task of a call is watched, but for Stoker's own.

**Cost.** The globals are also compared at each step of a library's task. A shared class must load its environment at import. Both apply to rules 3 only.

Undoing has since been replaced: see `shared-change-cannot-be-undone.md`.

**Test:** `test_a_shared_object_can_leave_nothing_for_its_neighbours` in `tests/workflow/test_objects_on_workers.py`.
