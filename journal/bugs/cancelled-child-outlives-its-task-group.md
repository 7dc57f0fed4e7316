# A cancelled child outlived its task group

**Who found it.** A tester of agents and replay.

**How it showed.** A parent took a lock again before its cancelled child had released it. A failure of the child's clean-up was shown nowhere.

**Cause.** A child's future was done as soon as it was cancelled.

**Fix.** It is done when the child has ended. It fails only if the clean-up did, which the stored failure says. Passing on every failure would let a cancelled rival's own error fail its parent, by a race.

**Cost.** A timeout around a child now waits for its clean-up, as it does for a task.

**Test.** `test_a_task_group_waits_for_a_cancelled_childs_clean_up` in `tests/workflow/test_cancelled_waits.py`.
