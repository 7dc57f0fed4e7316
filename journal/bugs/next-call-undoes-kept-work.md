# The next call undid what a failed call had kept

**Who found it.** A tester of objects and values.

**How it showed.** A call raised, and the one queued behind it was slow to stop. The work of both was undone.

**Cause.** `_save` joined the end of the object's queue.

**Fix.** From rules 5 it goes directly after the failed call. A callback on the future was too late, since the next call starts first. A sandbox orders calls by number, and the save's number is higher than theirs, so it orders saves apart.

On a lent object, another agent's call could still come first, since the host passed the object on before the agent had heard of the failure. It now waits until that agent has asked for its save, or has caught up without asking.

**Cost.** `Call` has the field `keeps`. After a failure, a lent object's other callers wait for one more step of that agent and for the save.

**Test.** `tests/host/test_unsaved_state.py`.
