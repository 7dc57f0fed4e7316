# A revoked holder's late result was committed over its successor's run

**Found by** a tester of the core, checking a store that honours `step().fence` as the docs advise.

**How it showed.** A sandbox was cut off just before its method ended. The call began again under fence 2, and the cut healed. The host committed fence 1's result and snapshot, and aborted the second
run half-way. The session said that ten rows were written, and the store held one, for good. The store's check could not help, since it was the *higher* fence that was stopped.

**Cause.** "Its success still counts, if that comes first" is right for a stateless step, where any attempt is as good as another. For a method, a later holder may already have undone the earlier one's work.

**Fix.** A method's outcome counts only if its fence is the session's latest. A binding commits before anything is sent under it, so that is exactly "no later holder can have begun".

Dropping the stale result needs care when the session was bound to the same sandbox again. `Drop` goes by key, and would abort the new run. Ignoring it would hang if the new `Run` was lost, since the controller
goes on listing the old result as held. So the host sends the `Run` again, which replaces the old result or is absorbed.

**Cost.** After such a cut the call takes its full time again. **Test:** `test_a_revoked_holder_s_result_does_not_overrule_its_successor` in `tests/host/test_late_attempts.py`.
