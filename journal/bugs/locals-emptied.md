# The dict that an agent got from `locals()` was emptied

**Found by** a tester of the fix for skipped messages.

**How it showed.** After `params = locals()`, and a message that came during a call, `params.get("env", "production")` gave the default.

**Cause.** Before Python 3.13, reading a frame's variables fills the very dict that `locals()` returns. Stoker cleared it afterwards, so that it would keep no value alive.

**Fix.** The dict is put back as it was.

**Test.** `test_the_search_leaves_the_agent_s_own_locals_alone` in `tests/workflow/test_mail_order.py`. **Cost.** None.
