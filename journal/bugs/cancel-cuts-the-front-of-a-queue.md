# A cancel kept an object's commit, and cancelled the writes before it

**Found by** a tester of cancellation.

**How it showed.** `books.write(debit); books.write(credit); commit = books.commit()`, then `try: await shield(commit) finally: await commit`. A cancel during the credit committed the debit alone, and the session ended as cancelled with no error. Rules 2 committed both.

**Cause.** The search for what clean-up needs followed a call's arguments, and not the calls before it on its object or chat.

**Fix.** A cancel cuts only the end of such a queue as it then stands: an earlier call that is kept keeps those before it. A call that the clean-up itself makes keeps none, or `finally: await box.close()` would first run all the work that the user had just stopped.

**Tests.** `test_a_method_that_is_kept_keeps_the_methods_before_it` in `tests/workflow/test_wind_down.py`, and the random programs of `test_like_asyncio.py`.

**Cost.** None.
