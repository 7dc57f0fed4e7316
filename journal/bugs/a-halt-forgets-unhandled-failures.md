# A halted session forgets its unhandled failures

**Who found it.** A tester of sessions' statuses.

**How it showed.** A session that had parked because its agent blocked listed no unhandled failures on its next host.

**Cause.** Only a compaction stored them, and a halted session is not replayed.

**Fix.** The record of the halt carries them, with the count of unread messages.

**Cost.** One field in a rare record.

**Test.** `test_a_halted_session_lists_its_unhandled_failure_on_its_next_host` in `tests/host/test_closing.py`.
