# The shell forgot descriptors 3 and 4, and went on past an error after `alias`

**Who found it.** Testers of workspaces and of the fixes to the shell.

**How it showed.** After `exec 3>lock; flock 3`, the lock was free again. In a command with `alias` or an extended pattern, the line after a failed `cd ${BUILD:?}` still ran.

**Cause.** The shell reported on descriptors 3 and 4, which each command had closed and put back. And [the braces](the-shell-goes-on-past-an-unset-variable.md) that make bash give up a whole command were left off where one line changes how the next is parsed.

**Fix.** The shell's standard input is now a socket, on which it also reports, so it needs no other descriptor. Moving the two to high numbers was rejected, since a low `ulimit -n` would then hang the shell. A command is cut after each statement that runs `alias`, `shopt`, `source` or `eval`. Each part ends by evaluating the next, which an array holds so that the quoting does not nest.

My first version ran the parts side by side, with a test between them. A tester showed that this reset `PIPESTATUS` and `$_`, so `pytest -k alias | tee log` seemed to pass, and that it missed what a sourced file had set.

**Cost.** One more start of bash for each such line, and `set -x` shows the `eval`. An alias that is defined over 40 lines before the end of its block reaches only the next command. A command with an extended pattern, in a shell without `extglob`, runs none of its lines, where bash runs those before the error.

**Test.** `test_the_shell_keeps_a_descriptor`, `test_a_line_that_changes_parsing_loses_nothing_for_the_next` and `test_no_line_runs_after_a_variable_is_found_missing` in `tests/workspace/test_like_bash.py`.
