# Output was cut with no note

**Who found it.** A tester of workspaces.

**How it showed.** Of what a background build printed between commands, only the last 4,000 bytes came. A program that enlarged its pipe lost the end of its output.

**Cause.** Output between commands had a limit of its own, and one read of 64 KiB was taken to empty a pipe.

**Fix.** The next command's output begins to collect at once, under the one rule for cutting. A read takes all that the pipe holds.

**Cost.** A talkative server can fill the first half of the next command's `output_bytes`.

**Test.** `test_output_between_commands_is_cut_as_any_other` and `test_the_end_of_a_large_pipe_is_read` in `tests/workspace/test_like_bash.py`.
