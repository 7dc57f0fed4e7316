# A cgroup for each stateful worker

## The problem

A daemon that has left its worker's process group gets a kernel alarm about 0.5 s later. If the node is frozen before that, the daemon runs after the thaw until its reaper kills it (`test_and_so_it_does_under_a_freezer`). No process can leave a cgroup with `setsid`, so a cgroup for each worker looked like the fix.

## The attempt

`experiments/worker_cgroups/trial.py` starts a real sandbox, puts such a daemon in a cgroup for its worker, freezes the node, and waits as long as a host would. It ran three times under each version of the freezer, on Linux 7.3.

| | the daemon was dead, or had SIGKILL pending |
|---|---|
| when the host would stop waiting | 0 of 6 |
| just after a process outside the freeze wrote to `cgroup.kill` | 5 of 6. The other was not traced; it may have been looked at while it exited |

A cgroup names the right processes, but only a write kills them. The kernel's timers signal a process or a process group, and none acts on a cgroup. A cgroup that is delegated to a node lies below the node's own, so whatever freezes the node freezes every process that could write.

## The decision

It stays a limit. A write after the thaw would race the daemon, as the reaper does today. A watchdog outside the node's container would close the gap, but Stoker cannot start one there. Forbidding `setsid` with seccomp would too, and would break shells and development servers. Neither was built. Where a late effect matters, the fence protects.
