# An argument's private lock failed a Pydantic AI run

**Who found it.** A tester of the fixes. It was a regression from 0.5.0.

**How it showed.** With no hook at all, a tool whose argument's class had a private `Lock` failed its agent with "cannot pickle".

**Cause.** Each argument was copied deeply, so that a hook's change to it could be seen.

**Fix.** Only an argument that has no digest is copied, and the copy shares its locks and clients.

**What the first fix missed.** An object of a plain class was still copied, and a copy equals nothing, so one that held a lock stopped the run. Sharing it too would have hidden a hook's change to it. So it is shared, and its parts are compared by identity.

**Cost.** A hook's change inside such a client is not seen.

**A change to another part of that argument** still stopped the run, since a lock or a lambda cannot be sent. Release 0.5.0 ran it, because its hooks saw JSON. Such a part is now sent as its place in the value that the hook was shown, together with what the model wrote. The sandbox validates that, and puts the part that it finds there into the hook's value. An unchanged argument gets new locks in just that way.

At first this was rejected, because it could undo what the hook had done. It cannot undo a replacement, since only the very object that the validators made is sent so. The real danger was another: a lambda that closes over `self` would read the sandbox's unchanged value. So such a lambda is still refused, and so is one of the hook's own.

**That first went too far.** It made clients, events and buffers anew too. A tester's hook changed a field and a private client's `base_url`, and the tool got the old URL in silence, where the run used to stop. Comparing a client's inside would reach loggers and other state of the process, so a replay could decide otherwise, and a buffer's text would still be missed. Now only locks are made anew, and functions that hold constants and still hold the same ones.

**What stays open.** A change to nothing but a client's inside is not seen, and a change beside a client stops the run. `tests/known/test_open_frameworks.py` has both.

**Test.** `test_a_private_lock_is_no_change_and_hides_none` and the tests after it.
