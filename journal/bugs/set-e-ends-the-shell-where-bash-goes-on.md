# `set -e` ended the shell where bash goes on

**Who found it.** A tester of workspaces.

**How it showed.** `[ -f missing ] && echo found` lost the shell.

**Cause.** The line runs in `eval`, and `set -e` acted on the status of that.

**Fix.** `builtin eval ... && :`. With a plain `eval` the `&&` would turn `set -e` off inside too, but through `builtin` it stays on, and a test holds bash to that. Adding a line to the command would have ended up inside an unclosed here-document.

**Cost.** None.

**Test.** `test_random_lines_do_as_in_bash` in `tests/workspace/test_like_bash.py`.
