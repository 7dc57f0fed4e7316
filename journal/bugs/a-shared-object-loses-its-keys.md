# A shared object lost the keys that its `__init__` had loaded

**Found by** a tester of hosts and workers.

**How it showed.** A class with `shared=True` called `load_dotenv()` in `__init__`, on a file that held only secrets. After a restart of the sandbox they were silently missing. With one plain variable beside them, they were there.

**Cause.** A shared worker gives up an object whose snapshot has state outside the object. The names of such secrets are in the record of its construction, which that check did not read. So the shared worker restored it, and loaded nothing.

**Fix.** The check reads that record too.

**Cost.** Such a restore ends the shared worker, and the class gets workers of its own on that node, as it did when the object was made.

**Test:** `test_a_key_that_init_loaded_is_there_after_a_restore` in `tests/workflow/test_objects_on_workers.py`.
