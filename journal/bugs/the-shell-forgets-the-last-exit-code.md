# The shell forgot the last exit code

**Who found it.** A tester of clients and connectors.

**How it showed.** `false` in one call and `echo $?` in the next printed 0.

**Cause.** Stoker's own commands run between the two.

**Fix.** A function returns the saved code just before the command.

**Cost.** A command that has only lines of comments now gives the last code again, as a prompt of bash does. The same tester's `exec >log` and `exec 3>lock` still end with their call, since each command's descriptors 0 to 4 are set for it and put back.

**Test.** `test_a_command_sees_the_last_ones_exit_code` in `tests/workspace/test_like_bash.py`.
