# An orphaned etcd kept its member from starting

**Who found it.** The audit's `swarms`, on a machine with twice as much work as cores. The cause is older than 0.5.0.

**How it showed.** A member's supervisor was killed 28 ms after it had logged "starting etcd". Its etcd ran on, and each of the next 49 supervisors exited with "Address already in use". The other two members had lost power meanwhile and waited for this one, so the ledger never came back and 44 users never finished. Nothing was lost.

**Cause.** A child asks the kernel to kill it when its parent dies, and then checks that the parent has not died already. The check was `kill(parent, 0)`, which succeeds for a process that is dead but not yet reaped. The blob server, the hosts' helpers and the nodes of `stoker up` start in the same way.

**Fix.** The check is that the child's parent is still that process. The kernel gives a child a new parent as soon as the old one dies.

**Cost.** None. A prefix that forks in place of `exec` no longer works, but its child never died with Stoker's process either.

**Wrong guess.** The first suspect was the new rule that keeps members waiting after a loss of power, since that filled the other two logs.

**Test.** `tests/cluster/test_parent_death.py`.
