# A command ran in the top folder after its shell was lost

**Found by** a tester.

**How it showed.** After `cd build` and a lost sandbox, `rm -rf *` wiped the workspace, and only its result said `restarted`. After a `trap ... INT`, the rest of a stopped line also ran.

**Fix.** After each command the shell compares its folder, variables, arguments, functions, aliases, traps, options and limits with those that it began with. If they differ and the shell is lost, no command runs until one sets `allow_new_shell`, and each result says so. A stop resets the trap first.

**Not chosen.** Restoring only the folder leaves `rm -rf $BUILD/*`. Saving the variables would put secrets in the ledger. Refusing after every loss would refuse every second command of a rehearsal.

**Wrong guess.** The first fix refused only the next command. Those that were queued behind it still ran in the top folder. The second compared only the names of variables that were not exported, so an audit got `IFS=` and `set -- build` past it.

**Cost.** Two forks for each command of the shell.

**Test.** `tests/workspace/test_commands.py::test_no_command_runs_unawares_in_a_shell_that_has_lost_its_state`.
