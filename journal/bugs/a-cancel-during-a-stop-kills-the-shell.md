# A cancel during a stop killed the shell

**Who found it.** A tester of workspaces.

**How it showed.** When a call's `timeout` equalled its command's, the shell and its servers died.

**Cause.** The cancellation cut short the wait for the stopped command, and a jail with no outcome is closed.

**Fix.** The cancellation waits until that command has ended, within the same 1.5 s.

**Cost.** None.

**Test.** `test_a_cancel_while_a_command_is_being_stopped_spares_the_shell` in `tests/workspace/test_like_bash.py`.
