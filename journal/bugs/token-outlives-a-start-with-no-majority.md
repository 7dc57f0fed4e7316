# A token could outlive a start with no majority

**Found by** a developer, in the code. It was not seen on a real cluster.

**How it could show.** C prepares a start with no majority, takes back all tokens, and is paused. B, which has just spent its token, stops again before it has caught up, and leaves a new one. C sees B stopped, and starts. B then resumes too. If C's disk is an old one, the two can elect a leader that lacks confirmed writes.

**Cause.** C's second look at the reports could not tell B's new stop from its earlier one.

**Fix.** A stopped member's report has a random mark, which changes whenever it leaves a token. C starts only if every mark is the same before and after it takes the tokens back.

**Cost.** One more round of reports if a member starts or stops at that moment.

**Test:** `test_no_majority_is_formed_without_a_member_that_has_just_left_a_new_token` in `tests/ledger/test_witnesses.py`.
