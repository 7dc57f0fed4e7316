# A failing command under `setsid` returned 0

**Found by** a tester who ran real test commands as tools.

**Cause.** Every child was made the leader of a process group, so that it could be tethered. `setsid(2)` refuses a leader, so `setsid(1)` forks
and exits with 0 at once, and a child's own `os.setsid()` fails.

**Fix.** A child stays in its worker's group, which is tethered already. Its own id is tethered too, before any such group exists, which the
kernel allows. Tethers and alarms are now kept for as long as that process lives, since it can make its group at any time. In a shared
worker a script's `kill 0` would then reach other calls' processes. So there the child joins a new group, whose leader is a stopped
process that is killed as soon as the child is in.

**Test.** `sandbox/test_ordinary.py`, which runs each use as a program and as five kinds of tool.

**Cost.** One more process start for each subprocess of a shared worker, and a second alarm if it is stateful. A tool that calls
`os.killpg(child.pid, ...)` must now pass `start_new_session=True`, as any program must.
