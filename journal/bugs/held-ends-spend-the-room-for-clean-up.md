# Children's waiting results used up the room for a cancelled session's clean-up

**Found by** a tester of the first attempt in `agents-results-ignore-the-pause.md`, on real processes and with no fault. No release had it.

**How it showed.** Twelve children of a planner each returned 25 KB during a pause. The user cancelled the planner, whose clean-up emits 10 KB. It was still paused 30 s later, and after a second cancel.

**Cause.** A cancel lets a paused session store 256 KB. The children's waiting results took that room before the clean-up began.

**Fix.** Ends no longer wait, so those results are stored before the cancel.

**Test.** `tests/host/test_ends_in_a_pause.py::test_a_small_clean_up_runs_after_children_have_ended_in_a_pause`.

**Cost.** Large results can again take a tenant past its share.
