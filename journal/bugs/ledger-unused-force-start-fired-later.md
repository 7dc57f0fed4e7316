# A force-start that was never needed fired at a later restart

**Found by** a tester of the ledger.

**How it showed.** `force-start --alone` was given to a running member, and the outage ended by itself. At that member's next restart it stood alone beside a healthy majority, which then discarded its disks.

**Cause.** The word was taken before anything else was tried, and only ten minutes withdrew it.

**Fix.** The barrier comes first. Any commit that the member sees withdraws the word. It is not used if the reports show that the ledger can resume without it, and `--alone` waits while another voter runs.

**What is left.** A member that is stopped from the command until after the outage, and then starts cut off from all others within the ten minutes, cannot know that the outage ended.

**Cost.** None. **Tests:** the two `test_a_force_start_*` in `tests/ledger/test_seats.py`, and `test_an_operators_word_counts_only_where_the_ledger_cannot_do_without`.
