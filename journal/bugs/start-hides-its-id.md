# `stoker start` did not say which session it might have opened

**Found by** a tester of the client, as a lead.

**How it showed.** Without `--id`, a command that failed with `Unavailable` left a session that nobody could find, and repeating it ran the job twice.

**Cause.** The id was made inside the command, and printed only on success. `stoker send` had the same fault.

**Fix.** Both print the `--id` that makes repeating them safe.

**Cost.** None. **Test:** `test_a_change_that_was_not_served_says_how_to_repeat_it`.
