# A shared object's awaits compared every global

**Found by** a tester of stateful objects; format 2 did not have it.

**How it showed.** Beside a large table, calls that waited often timed out.

**Cause.** The whole app was compared before and after each step.

**Fix.** A step compares the modules, the classes, the settings and the smallest variables, up to 500 parts. A second tester had a method change one price of 600, wait and put it back, and a neighbour paid that price. So a step also compares any variable that async code, or a function that it names, visibly changes. Everything is compared before a call is answered, even with an error. Calls that end together share that comparison, and a slow one is followed by a rest of the same length, so that other calls' awaits go on.

**Rejected.** Comparing only at the end of a call misses `CURRENT['user'] = name`, a wait, and `CURRENT.pop('user')`, which gives one object another's name.

**Cost.** A call beside a large table still waits for one or two comparisons. A neighbour of the same tenant can act on a change in such a table before the worker ends, though its answer is not sent. A change through a local that is taken back before any call ends is not seen.

**Test:** `test_a_large_table_is_compared_once_for_a_call_however_often_it_waits` in `tests/workflow/test_shared_objects.py`. It replaces a known test that counted comparisons of any size in an app with no table.
