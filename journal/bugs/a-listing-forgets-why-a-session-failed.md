# A listing forgets why a session failed

**Who found it.** A tester who checked clients' histories.

**How it showed.** A listing gave a session's error at first, and `null` a minute later.

**Cause.** A session that has left memory is listed from its row, which had no failure.

**Fix.** The row holds the kind and the first 1,000 characters of the message. Listings always give that form, so they do not change.

**Cost.** Listings have no tracebacks. Rows from before format 5 still have no error.

**Test.** `test_a_listing_says_why_a_session_failed_after_it_has_left_memory` in `tests/host/test_true_answers.py`.
