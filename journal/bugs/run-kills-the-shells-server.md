# `run` killed a server of the shell

**Who found it.** A tester of workspaces.

**How it showed.** `start.sh &` forked a server while a later command waited for its port. That command killed it as it returned.

**Cause.** A command was given every process that was not below an older one, and an orphan is below none.

**Fix.** The shell carries each command's number in `RLIMIT_LOCKS`, which Linux ignores and children inherit. A variable would not survive `env -i`, nor a process group `setsid`, and one shell cannot have a subreaper for each command.

**Cost.** `ulimit -x` shows an odd number, and a shell that sets it has its later programs taken for the next command's.

**Test.** `test_a_command_spares_a_server_that_an_older_program_starts` in `tests/workspace/test_like_bash.py`.
