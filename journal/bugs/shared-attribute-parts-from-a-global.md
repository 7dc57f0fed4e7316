# A shared object's attribute parted from the global that it named

**Found by** a tester of stateful objects.

**How it showed.** After a restore, `self.plan is PLANS['free']` was false, and a change through one did not show in the other.

**Cause.** The object was saved against an image of its class alone.

**Fix.** If it holds data of the app's globals, it is saved and read against an image of the whole app. That image leaves out what calls have added, which a new process would lack.

**Cost.** Such an object is written twice, and its worker walks the app once more.

**Test:** `test_a_restored_object_still_names_the_records_of_globals` in `tests/workflow/test_shared_objects.py`.
