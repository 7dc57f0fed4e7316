# A long here-document hung the shell

**Who found it.** A tester of workspaces.

**How it showed.** 95,000 bytes of short lines took the whole time limit.

**Cause.** The first process blocked in writing the command, while bash blocked in writing a prompt for each line to the terminal that only the first process reads.

**Fix.** A thread writes the command, and `PS2` is empty.

**Cost.** A brief thread for each command.

**Test.** `test_a_command_of_many_lines_runs` in `tests/workspace/test_like_bash.py`.
