# A bad deploy dropped a clean-up whose first call was running

**Found by** a tester of the core.

**How it showed.** A cancelled session was in `finally: await save(); await destroy()`, with `save` running, when its host restarted with
code that strays from the journal. It ended as `cancelled`, and after the rollback `destroy` never ran.

**Cause.** An earlier fix made one cancel enough for a session whose replay then parks. It took a journal that ends in the cancellation as
proof that no host had acted on it. A call that has started leaves no record, so that proves nothing.

**Fix.** A host ends such a session only if it took the cancellation itself, during that replay. Otherwise the session parks. I weighed
marking the record of a cancellation that comes during a replay, but that replay may go on to succeed and start the clean-up.

**Tests.** `test_a_session_that_parks_part_way_through_its_clean_up_can_finish_it`. My first version passed without the fix: its agent
waited in a receive, whose own cancellation is a later record. The test of one cancel demanded the unsafe end after a crash, and now
expects a park there.

**Cost.** A session that is cancelled, loses its host and then fails to replay needed a second cancel, until `one-cancel-is-lost-with-its-host.md`.
