# An argument's private lock failed a Pydantic AI run

**Who found it.** A tester of the fixes. It was a regression from 0.5.0.

**How it showed.** With no hook at all, a tool whose argument's class had a private `Lock` failed its agent with "cannot pickle".

**Cause.** Each argument was copied deeply, so that a hook's change to it could be seen.

**Fix.** Only an argument that has no digest is copied, and the copy shares its locks and clients.

**Cost.** A hook's change inside such a client is not seen. A change to another part of that argument stops the run, since a lock cannot be sent.

**Test.** `test_a_private_lock_is_no_change_and_hides_none`.
