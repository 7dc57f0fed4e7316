# A new token is lost with its reply

**Who found it.** Testers of tenants and of cells.

**How it showed.** `stoker tenant token` ended the old token and never printed the new one, when its reply was lost or a cell was down. The only operator was locked out.

**Cause.** `issue_token` dropped the token on any error.

**Fix.** After a try that may have landed, the client tries the new token itself, and returns it if it works. Otherwise `TokenInDoubt` carries it, and the command prints it before it fails.

**Cost.** None.

**Test.** `test_a_lost_reply_does_not_lose_the_token` in `tests/client/test_new_tokens.py`.
