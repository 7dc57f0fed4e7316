# A new daemon outlived its holder

**Found by** the audit, as a limit, and shown by a tester of objects.

**How it showed.** A script started a writer under `setsid` or `timeout`, and the node was killed or stopped within 0.5 s. The writer went on beside
the next holder.

**Cause.** A new group is tethered by a patrol, twice a second. Only the forker killed what had no tether, and it died or stopped with its node.

**Fix.** Each worker's reaper has no tether. When the worker dies it kills all that is left, before it reports the death. The worker holds a pipe
whose closing has the kernel send the reaper SIGCONT, so this also works when every process of the node has been stopped.

**Test.** `test_a_daemon_that_has_no_tether_yet_dies_too`, which holds the GIL so that the patrol never runs.

**Cost.** That of the reaper, and two descriptors in each worker.

**Still open.** A frozen reaper cannot run, so under a cgroup freezer such a daemon runs briefly after the thaw
(`test_and_so_it_does_under_a_freezer`). It lives on if its reaper is killed together with the node. Closing that takes seccomp or a PID namespace,
and both change what tools can do: see own-processes.md.
