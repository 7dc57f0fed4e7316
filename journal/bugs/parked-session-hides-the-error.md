# A parked session hid the error

**Who found it.** A tester who used Stoker as a newcomer.

**How it showed.** An edit made an agent raise in its replay. The reason said only that it had strayed.

**Cause.** The reason ignored the run's own failure.

**Fix.** It names the error's class and its last lines. The message is left out, because the reason is logged and may hold users' data.

**Cost.** None.

**Test.** `test_a_replay_that_raises_parks_with_the_error_and_its_line` in `tests/workflow/test_saved_values.py`.
