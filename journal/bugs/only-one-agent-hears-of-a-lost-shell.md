# Only one agent heard of a lost shell

**Who found it.** The manual listed it as a limit, and a reviewer counted it as a wrong answer.

**How it showed.** Once one agent had allowed a new shell, the others' commands ran in it with no warning. While fixing that I found that a shell which died between two commands could be replaced with no warning at all.

**Cause.** The loss was one flag for the workspace, and the jail did not say when it had started a shell.

**Fix.** The workspace remembers which agents used the shell. Each is told, and each must allow a new one if the old one had been changed. An outcome says whether its shell is new.

**Cost.** A snapshot holds those agents' ids.

**Test.** `test_each_agent_that_used_a_lost_shell_is_told` in `tests/workspace/test_like_bash.py`.
