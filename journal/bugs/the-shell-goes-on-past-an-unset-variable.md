# The shell went on past an unset variable

**Who found it.** A tester of clients and connectors.

**How it showed.** In `shell`, `cd ${BUILD:?}` failed and the next line's `rm -rf` ran in the top folder, with exit code 0. `set -u` did the same. `run` and plain bash stop.

**Cause.** The long-lived bash is interactive, so that it can give up a command and live on. Such a bash gives up only the line that has the error.

**Fix.** Several lines run inside braces, which bash gives up as a whole. Braces alone would let a stray `}` run the lines after it, and would break `shopt -s extglob` followed by a pattern. So `bash -n` reads the command first, and one that it complains of runs line by line as before.

**Cost.** One more start of bash for a command of several lines. A command that needs `extglob` can still go on past such an error.

**Test.** `test_no_line_runs_after_a_variable_is_found_missing` in `tests/workspace/test_like_bash.py`.
