# A restore logged a client out

**Found by** earlier testers and fixers, who had listed it as a known issue.

**How it showed.** One method logged in through a global httpx or requests client. After a restore, the next was answered as a stranger.

**Cause.** A jar has a lock, so it was taken for a resource, and nothing in it was watched.

**Fix.** `cookies.py` makes each cookie of Python's jar a variable. Those of a client that the import made are saved, like its headers. Cookies that the import itself got are not. In a client that a call made, and in a shared worker, only a cookie that code sets counts: it is refused, or ends the sharing.

**Trap.** The jar must be found through the client's variable each time. Otherwise a method that logs out by replacing the client leaves the old jar to be saved, and a restore logs it in again.

**Cost.** Such a client's logins reach the ledger, as a token in its headers already does. Sessions of earlier rules save none.

**Test:** the cases of cookies and jars in `tests/workflow/test_inside_resources.py`.
