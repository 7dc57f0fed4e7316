# A shared object's first request failed inside Stoker's import hook

**Found by** a tester of stateful objects.

**How it showed.** The first aiohttp request in each new shared worker failed with `'NoneType' object is not callable`.

**Cause.** The resolver's thread imported `encodings.idna`. The hook tested its listener, searched the disk, and read the listener again. Meanwhile the loop's thread had ended a step and cleared it.

**Fix.** The hook reads it once. A shared worker listens only in the loop's thread, since an import in another could have excused a neighbour's changes. It takes in such modules at the next step.

**Cost.** None.

**Test:** `test_an_import_in_a_thread_outlasts_the_watch_on_it` in `tests/workflow/test_objects_on_workers.py`.
