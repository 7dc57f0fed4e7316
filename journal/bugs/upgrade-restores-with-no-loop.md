# After an upgrade, a `restore` that needs the event loop failed

**Found by** a tester of the operator's tools; format 2 did not have it.

**How it showed.** A class of plain methods asked for the running loop in `restore`, and its live objects failed with `RuntimeError`.

**Cause.** Such a class had come to be constructed and restored with the loop stopped, in old sessions too.

**Fix.** Only sessions of rules 3 do so, and the changelog has the step for those.

**Cost.** Old sessions still cannot call `asyncio.run` there.

**Test:** `test_an_old_session_s_plain_class_is_still_made_on_the_loop` in `tests/sandbox/test_restoring.py`.
