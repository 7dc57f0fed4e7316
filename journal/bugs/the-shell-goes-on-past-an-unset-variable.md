# The shell went on past an unset variable

**Who found it.** A tester of clients and connectors.

**How it showed.** In `shell`, `cd ${BUILD:?}` failed and the next line's `rm -rf` ran in the top folder, with exit code 0. `set -u` did the same. `run` and plain bash stop.

**Cause.** The long-lived bash is interactive, so that it can give up a command and live on. Such a bash gives up only the line that has the error.

**Fix.** Several lines run inside braces, which bash gives up as a whole. Braces alone would let a stray `}` run the lines after it, and would break `shopt -s extglob` followed by a pattern. So `bash -n` reads the command first, and one that it complains of runs line by line as before.

A tester of this fix found that braces also kept an alias from reaching the next line, so `alias rm='echo would remove'` was followed by a real `rm`. A command that names `alias` now runs line by line too. The same tester found that `IFS=0` hung the shell, through an exit code that was not quoted.

Another tester's own `_part` overwrote the variable in which later lines wait. It now has a long name, and a command that unsets it fails instead of skipping them.

**Cost.** One more start of bash for a command of several lines. A command that has `alias` or needs `extglob` can still go on past such an error. Other errors of expansion, such as `$((1/0))`, now end the command where bash goes on to the next line. I kept that, since the command then fails with bash's message, where the old bug deleted files. Only a shell that is not interactive would be exact, and that needs another way to stop a command.

**Test.** `test_no_line_runs_after_a_variable_is_found_missing` in `tests/workspace/test_like_bash.py`.
