# A message was lost to a leftover task's reader at a restart

**Found by** a tester of the change that [tied work to a clean-up](clean-up-guesses-what-it-waits-for.md).

**How it showed.** A background task flushed its writer in a `finally`, and only then cancelled its reader. A message that came during the
flush went to the old run's reader, and never reached the next run.

**Cause.** Kept work got messages whenever the clean-up itself had no call out, in case the clean-up was waiting for one.

**Fix.** After a return or a restart it gets none. Plain asyncio would have cancelled it by then.

**Test.** `test_a_listener_that_is_kept_takes_no_message_from_the_next_run` in `tests/workflow/test_clean_up.py`.

**Cost.** A leftover task's clean-up that wants a message must receive it itself.
