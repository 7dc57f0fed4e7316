# An old session saved a login that it read from a file

**Found by** a tester of stateful objects.

**How it showed.** In a session of format 2, a method read a token from a file into a client's headers, and the token was then in the ledger. Format 2 saved no headers.

**Cause.** Headers are now saved in every session, but the search for a file's secret ran only in new ones, since its result was a refusal.

**Fix.** It runs in old sessions too, and what it finds there is left out. A first-use block that reads a file into headers runs again after a restore, unless it reads an argument or touches the object's data. The search remembers its result for each text, or a token would be saved once its file had changed.

**Tried.** Leaving out only the header lost logins that format 2 kept, where the block's flag was reset, or had its default in a class, or the block wrote to a log. That is why the block runs again. Running every such block again was not built, since one that also empties a list would lose data. In 54 small programs, each with a client of requests and of httpx, no login is now lost that format 2 kept.

**Cost.** A login that nothing reads again is lost at a restore, as in format 2 (`open-objects.md`).

**Tests:** `test_an_old_session_goes_on_and_saves_no_login_from_a_file` and the one after it in `tests/workflow/test_first_use.py`.
