# Shared objects ended each other's worker, and timed out while loading

**Who found it.** A tester of objects and values.

**How it showed.** A shared class with `restore` changed a global, as it may, and a plain class was blamed. A large shared object's instant method timed out.

**Cause.** Both kinds had the same workers. A plain object was loaded after its call's clock had started.

**Fix.** Each kind has its own workers, and the clock stops while `self` is loaded.

**Cost.** A tenant with both kinds has more workers. A shared plain call with a timeout sends two more messages.

**Test.** `tests/sandbox/test_calls_apart.py::test_shared_plain_objects_have_their_own_worker_and_load_outside_the_timeout`.
