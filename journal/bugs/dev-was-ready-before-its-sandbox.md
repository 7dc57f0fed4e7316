# `stoker dev` said "Ready" before its sandbox had the app

**How it showed.** `test_a_new_token_deploys_nothing[dev]` failed once in CI: the command had exited in the middle of a session. In 224 runs of that test, 28 at a time, one more failed in another way, with a wrong answer. Its agent had the old prompt and its tool the new one.

**A wrong guess.** The watch on the cluster's file reads it twice, and the test writes it while it is watched. But the log of the failed run showed no restart.

**Cause.** `run_nodes` waited only for its hosts. The sandbox imports the app in a process of its own, and usually ends first. When it did not, a file that was edited just after "Ready" reached the tools and not the agents, and one that was missing for a moment failed the import and ended the command. `stoker up` asks each node's `/ready`, which has always included the sandbox's import.

**Fix.** `run_nodes` waits for every part that runs the app. The old test is unchanged.

**Test.** `test_an_edit_after_ready_changes_nothing` holds the sandbox's import for 3 s. Without the fix, `dev` gives both symptoms, and `up` neither.
