# A reply's usage was zero

**Who found it.** A tester of agents and replay.

**How it showed.** `reply.usage` was zero through `gather`, `result()` or a second `await`.

**Cause.** Only the first copy of a reply was given it.

**Fix.** Every copy gets it.

**Cost.** None.

**Test.** `test_every_copy_of_a_reply_has_its_usage` in `tests/workflow/test_chat_views.py`.
