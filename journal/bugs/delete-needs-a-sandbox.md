# A session with an object could not be deleted while no sandbox was up

**Found by** a code review as a lead, and shown by a tester of the core.

**How it showed.** Each `DELETE` waited 20 s and answered 503, so neither the space nor the id was freed.

**Cause.** A host does not revoke a binding while it sees no sandbox, because the fault may be its own and a revocation would only kill work. A deletion waits for the binding to end.

**Fix.** A session that has ended has no work to spare, so its binding is revoked regardless. **Cost:** none; the deletion still waits the 4 s of a lease.

**Test.** `test_a_session_with_an_object_is_deleted_while_no_sandbox_is_up` in `tests/host/test_drains.py`.
