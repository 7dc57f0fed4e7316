# An old session saves a login that it read from a file

This bug is open. Its fix was undone.

**Found by** a tester of stateful objects.

**How it shows.** In a session of format 2, a method reads a token from a file into a client's headers, and the token is then in the ledger. Format 2 saved no headers.

**Cause.** Headers are now saved in every session, but the search for a file's secret runs only in new ones, since its result is a refusal.

**Tried.** Leaving out only the header lost logins that format 2 kept, where the block's flag was reset, or had its default in a class, or the block wrote to a log.

The second attempt (54338ae) also ran such a block again after a restore, unless it read an argument or touched the object's data. That passed 54 small programs. But a tester's block called `self.book.credit(10)`, which the test for the object's data missed, and each restore credited it again. The attempt also needed the fix of `a-flag-with-a-class-s-default-hides-its-block.md`, which repeated jobs. Without those two parts it is the first attempt, so all of it was undone.

**Tests:** `test_an_old_session_saves_no_login_from_a_file` in `tests/known/test_objects.py` shows the bug. `test_an_old_session_s_login_block_credits_the_object_once` in `tests/workflow/test_first_use.py` guards against the second attempt.
