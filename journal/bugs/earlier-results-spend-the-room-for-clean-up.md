# Results of earlier calls kept a paused session from cleaning up

**Found by** a tester who read the handling of pauses.

**How it showed.** A session had 200 small reads under way when its tenant was paused. It was cancelled, and its clean-up of 300 bytes never ended.

**Cause.** Calls in the background go on after a cancel, and any record of the session could use the clean-up's 256 KB. Their results used it all. Unlike an event, a step's result then waited for the whole pause.

**Fix.** The results of steps called before the cancel have 256 KB of their own. A call's time and the cancel's both come from the journal, so a new owner draws the same line. A result that does not fit fails with `Paused` after 30 s, as an event does.

**Rejected, by reasoning alone.** With no room at all for earlier calls, a clean-up could not await a small one. Giving up alone comes too late, since the results that fit have spent the room by then. Separate room alone leaves the waiting steps in flight, and a clean-up's step is held behind a large fan-out. Failing the calls that have no room to start would let a loop of retries store failures without end.

**Limit.** Every call made after the cancel counts as clean-up, whichever task makes it, and so do events and agents' results. Once that room is spent, the session starts no call until the pause ends.

**Tests.** `tests/host/test_clean_ups_in_a_pause.py`.
