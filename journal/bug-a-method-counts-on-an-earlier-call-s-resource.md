# A method counted on a resource or an SQL function from an earlier call

**Found by** earlier testers and fixers, who had listed it as a known issue.

**How it showed.** `STORE.start()` opened a file in one call, and `STORE.log` was `None` after a restore. A function that a method had given an SQLite connection was missing likewise.

**Cause.** Both were left out on the assumption that code would make them again.

**Fix.** `reliance.py` refuses either if a public method can come to a use of it with no opening before that and none after. Anything with an opener's name is taken to open it, while a use must be traced to the very object, so doubt never causes a refusal. `DB.connect(); DB.query()` in each call, a test before the opening, `with DB:` and a decorator all pass.

**Limit.** A use through another name for the object, behind a decorator, or in SQL that is put together or comes as an argument, is not seen.

**Cost.** Two more pragmas for each connection and call. A method that opens and uses the resource under two separate tests of one condition is refused, though it works.

**Test:** the cases of stores and functions in `tests/workflow/test_inside_resources.py`. Nine programs with httpx, requests, openai, urllib, SQLite, logging, dotenv and a thread pool were also run in nine shapes each, and none was refused.
