# Redaction ate a tool's output

**Who found it.** A tester of the fixes to logs.

**How it showed.** A line of compact JSON lost everything between `http://` and the `@` of an email address three fields later.

**Cause.** So that a password could hold `/` and `@`, everything from a colon to the last `@` counted as one. A port follows a colon too.

**Fix.** Digits before a path or a query are a port. A URL ends at the next URL or quoted string. A first try let either kind of quote pair with the other, and leaked a password that held both.

**Cost.** An unescaped password that reads as a port and a path, such as `123/abc`, is not blanked. Nor is one that holds `://` or `","`.

**Test.** `test_a_url_and_a_later_at_sign_are_no_credentials` and the next in `tests/observe/test_logs.py`.
