# A worker took its children's exit statuses

**Found by** a tester who used `multiprocessing` and uvloop in tools.

**How it showed.** A child that had made a session of its own stayed "alive" for ever, with no exit code.

**Cause.** The worker adopted orphans, and so had to reap them. It guessed which children were adopted from a list of the ways to start a process.
The list lacked `_posixsubprocess.fork_exec` and anything in C. For the same reason a tool's `os.wait()` could return an orphan.

**Fix.** Linux does not say whether a child was adopted, so no list can be right. Each worker now has a parent of its own, `worker/reaper.py`,
which adopts and reaps. The worker reaps nothing. Workers now also outlive their forker.

**Test.** `a_status_that_is_asked_for_late` and `waiting_for_any_child` in `sandbox/ordinary_app.py`.

**Cost.** A second fork for each worker, and a second process with 0.8 MB of its own. After each call that has a worker to itself, the children of its reaper are
read from `/proc`. In one run each on a busy shared machine, an empty call through the test rig took a median of 0.20 to 0.25 ms before the changes to
workers that came with this one, and 0.37 ms after.

**Ruled out by reasoning.** Reaping only between calls would hang a tool that waits for a daemon's id to vanish. Leaving all orphans to the forker
would lose track of whose they are.
