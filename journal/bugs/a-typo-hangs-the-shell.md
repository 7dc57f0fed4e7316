# A typo inside `[[` hung the shell

**Who found it.** A tester of workspaces.

**How it showed.** `if [[ -f x ]; then` took the whole time limit, and then the shell's servers were killed.

**Cause.** After that error bash 5.2 fails to parse the next `[[`, and the next was in the prompt command that reports the exit code.

**Fix.** The prompt calls a function that is already parsed. That only moved the failure to the user's next `[[`. A spare `[[` in the prompt command did not help, so each line now begins with one.

**Cost.** None.

**Test.** `test_a_syntax_error_spares_the_shell` in `tests/workspace/test_like_bash.py`.
