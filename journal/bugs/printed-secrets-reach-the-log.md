# Printed secrets reach the log

**Who found it.** A tester of tenants and clients.

**How it showed.** Bearer tokens and passwords that a tool printed were in the node's log. A password with `/` or `@` survived `logging` too.

**Cause.** Only `logging` was wrapped, and the pattern ended at those characters.

**Fix.** Workers' standard streams are pipes, which the node redacts line by line. Wrapping `sys.stdout` would have missed the programs that tools start.

**Cost.** Two threads in the node. Tools' output is no terminal, and an unfinished line waits a second.

**Test.** `test_what_a_tools_program_prints_has_no_credentials` in `tests/sandbox/test_ordinary.py`.
