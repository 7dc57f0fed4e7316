# A restore lost a resource that was opened once

**Found by** a tester of stateful objects.

**How it showed.** `FILES[name] = open(...)` in one method was gone for the next after a restore. So was `if first: LOG = open(...)` for the rest of its own function.

**Cause.** The check for a resource that nothing opens again looked only at globals, and trusted the function that opens one.

**Fix.** That function counts as a user if a path through it skips the opening. A container's open connections and files get the same check, unless some function looks there and then changes it or calls the opener.

**Wrong at first.** A comparison of 43 ordinary programs before and after showed refusals of a list that is only closed at exit, of two helpers that each call uses in turn, and of a loop that opens. Those are let through.

**Cost.** A function that opens and uses under two separate tests of one condition is refused. Threads, tasks, processes and locks in containers are left alone, since they are documented to end with their process.

**Test:** the cases `FILES` and `LOG (of one function)` in `tests/workflow/test_inside_resources.py`.
