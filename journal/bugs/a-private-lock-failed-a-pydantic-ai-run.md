# An argument's private lock failed a Pydantic AI run

**Who found it.** A tester of the fixes. It was a regression from 0.5.0.

**How it showed.** With no hook at all, a tool whose argument's class had a private `Lock` failed its agent with "cannot pickle".

**Cause.** Each argument was copied deeply, so that a hook's change to it could be seen.

**Fix.** Only an argument that has no digest is copied, and the copy shares its locks and clients.

**What the first fix missed.** An object of a plain class was still copied, and a copy equals nothing, so one that held a lock stopped the run. Sharing it too would have hidden a hook's change to it. So it is shared, and its parts are compared by identity.

**Cost.** A hook's change inside such a client is not seen.

**What stays open.** A change to another part of that argument stops the run, since a lock or a lambda cannot be sent. Release 0.5.0 ran it, because its hooks saw JSON. Letting the tool make such attributes anew was not built: it could undo what the hook has done to them. `test_a_hook_can_change_a_field_of_a_value_that_has_a_private_lock` is expected to fail.

**Test.** `test_a_private_lock_is_no_change_and_hides_none` and the test after it.
