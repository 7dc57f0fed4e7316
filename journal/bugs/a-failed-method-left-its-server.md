# A failed method left its server, and a first cancel lost the shell

**Who found it.** A tester of workspaces.

**How it showed.** A method started a server through `shell` and raised, and each retry added a copy. If a workspace's first call failed or was cancelled, the next `shell` gave 125.

**Cause.** A failed call's programs were taken to be the worker's new children. The jail is one of those in the first call, and afterwards it hides the call's real programs.

**Fix.** Each call of an object that outlives its failures has an `IfFailed`. The jail notes there that it must be spared, and how to end each shell command's programs. It already marked every process with its command's number, so an `end` order kills just those, daemons included. A rehearsal uses the same record. A cancel that comes while the jail is starting no longer counts as the loss of a shell, since there was none.

**Cost.** The order has no answer, since an older task's command may hold the jail's turn. The programs are dead before the next command begins, but may overlap the save by a moment.

**Test.** `tests/workspace/test_failed_calls.py`, and `test_a_cancel_while_the_jail_starts_loses_no_shell` in `tests/workspace/test_like_bash.py`.
