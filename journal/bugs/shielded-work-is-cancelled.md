# A cancel cut work under a shield

**Found by** a tester who compared rules 3 with rules 2.

**How it showed.** The calls of a shielded `gather` were cancelled. So was a call that a shielded task had made before a timeout, or through a helper that had ended.

**Cause.** Only tasks and calls were tested for a shield, and a task kept only what its current stint had begun.

**Fix.** A `gather` is tested too. Each stint records the tasks that it descends from, and all that descends from a shielded task is spared.

**Test.** `test_all_that_is_under_a_shield_goes_on` in `tests/workflow/test_like_rules_2.py`.

**Cost.** One tuple for each task, which lives as long as the task's descendants do.
