# A commit in clean-up ran without the writes before it

**Found by** a tester who compared rules 3 with rules 2.

**How it showed.** After a cancel, `finally: await books.commit()` committed a debit without its credit.

**Cause.** The sweep followed an object's queue only from calls that were made before the cancel.

**Fix.** No call is cut that precedes, on its object or chat, a call that runs.

**Test.** `test_a_call_in_clean_up_keeps_those_before_it_on_its_object` in `tests/workflow/test_like_rules_2.py`.

**Cost.** Such a clean-up waits for the whole queue.
