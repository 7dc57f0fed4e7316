# After a takeover, a drain undid what failed attempts had done

**Who found it.** A developer, by reading the fix for drains.

**How it showed.** In the simulator, a call with `on_failure="keep"` was waiting for a retry on a draining sandbox when its host was killed. The work of its earlier attempts was gone.

**Cause.** Only the old owner's memory said that the sandbox held unsaved work.

**Fix.** A call that has failed before holds its sandbox, and the ledger already has that count.

**Cost.** A drain waits for such retries after a takeover too.

**Test.** `tests/host/test_unsaved_state.py::test_a_drain_waits_for_a_retry_after_a_takeover`. A first version killed the host during an attempt, and passed without the fix.
