# With `shared=True`, a change that could not be undone or traced reached other tenants

**Found by** a tester of stateful objects. Another tester found that a lazy client was refused because a log line, or an error in another method, named an argument.

**How it showed.** Bob's object read what alice's had written to a global `StringIO`, although her call was refused. With a queue, his call was the one refused. What her thread or callback put in a global list was accepted, read by him, and lost at a restore. So was a header that she set on a client in the step that made it. Reading the code showed one more loss: an object that had had a process of its own, and had changed globals there, lost them when it was restored in a shared worker.

**Cause.** The design was to undo a change and refuse its call. A library's object cannot be written back in place, and a change between two steps has no call to blame, so it was accepted.

**Fix.** Nothing outside the class is undone any more. The worker compares before and after each step, and ends with a code of its own at the first change. The node runs its calls again for free, and gives the class a process for each object. The change is then saved there, or refused as for any object. A shared worker does the same when it is given a snapshot with state outside the object. One watch now serves all the classes of a worker, since two would take each other's first-use tables for strays.

A wrong guess about a first-use block now costs memory, where it used to cost an answer. So the rule could become stricter: a resource that no first-use block made counts as a change, unless the function that sets it takes no arguments. Nineteen ordinary programs were tried. Two lost their sharing at first: one with `if s is None or s.closed`, and one whose callback took a finished task out of a global set. The second also showed that the watch kept every task that it had ever accepted.

**Rejected.** Refusing and then replacing the worker would let one tenant kill it on every call. Refusing when there is one thread and moving otherwise would make an answer depend on whether a name had been looked up earlier. A worker for each tenant would not stop the loss at a restore.

**Cost.** Once for each class and node, the calls in that worker run again, and a class that was only running at that moment may be the one that is moved. Its objects then take about 5 MB each, and no longer share globals such as a semaphore. A thread's change in the middle of a neighbour's step is seen only when that step ends: the neighbour's result is never sent, but it could have acted on the value.

**Test:** `test_a_shared_object_can_leave_nothing_for_its_neighbours` and `test_objects_that_only_set_things_up_on_first_use_go_on_sharing` in `tests/workflow/test_objects_on_workers.py`.
