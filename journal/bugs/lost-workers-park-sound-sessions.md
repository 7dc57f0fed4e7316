# Workers that were killed from outside parked sound sessions

**Found by** the audit. `lost_workers` failed on a quiet machine and on an overloaded one, and `thinkers` (seed 855868801) on the overloaded one. The release of format 2 has the same rule.

**How it showed.** The audit kills all of a host's children every few seconds. Sessions parked with "no worker process would start and last", and needed `resume`. Nothing was lost.

**Cause.** A run parked after three losses at one point, and the host never asked what had ended a worker. In the hosts' logs one kill is often two losses, 4 to 10 ms apart: the host sees a worker die, and asks for the next from a forker that is dying too. So two kills during one replay were enough. A forker that is killed as it loads the app counted too, and a starved machine makes that window long. The guess that a commit after 1611b54 was to blame was wrong: neither the host nor the audit had changed since, and the job depends on timing.

The same mistake had four more forms. A fork that failed for lack of room counted, and so did a host with no descriptor to spare. A run parked if three kills or long pauses met the same step. That count survived the run's getting through the step, so its replays added to it. And a host ended if a new forker was killed as it loaded the app.

**Fix.** The host asks the forker how a lost worker ended. If the forker is gone, it waits for that one's exit code.

| What ended the worker | A run that was not running | The run that was |
|---|---|---|
| It crashed or exited, or its forker did | parks at the third time, if no other run was running | parks at the third time |
| SIGKILL, SIGTERM or a stop of 10 s, to it alone | is never charged | parks at the third time |
| Its forker was killed or stopped too, there was no room, or the host needed its place | is never charged | parks at the tenth time |

The count is of losses in a row at one step, and starts again whenever the run has caught up. A host ends only after ten forkers in a row are killed as they load the app. A worker keeps its connection open until it exits, so that the host's kill cannot hide its own failure.

Sandboxes do not have this fault: they give calls only to workers that are ready, and read their exit codes.

**What cannot be told apart.** SIGKILL to a worker alone, in a step, is also what the kernel does to a step that takes all the memory. So three of those in a row in one step still park its run. The last row has a limit because an agent can kill its worker's parent.

**Test.** `tests/execution/test_lost_workers.py`. The cases with outside faults fail without the fix, and the others hold the parking that must stay.

**Cost.** A lost worker's runs wait for one exchange with the forker, or for 2 s if that is stopped. A worker that never came up is replaced after 0.5 s. While a machine has no room for a worker, or its forker is stopped, sessions wait and the host logs each try, where they used to park.

**Tried and undone.** At first every frozen worker counted as an outside fault. An agent that stops its own process then needed ten tries of 10 s to park, and the audit's `unruly_agents` failed. The next version let a second look at a frozen worker overwrite the verdict if its forker had just woken, which a test caught now and then.

**Rejected, without trying.** A higher limit only makes the fault rarer. Never charging for a worker that did not come up would leave sessions waiting for ever where each worker crashes at its start.

**Still open.** A tester limited the forking process's address space, so that a fork succeeded but the worker could not start its watchdog's thread. The host takes that for the worker's own failure, and three in a row park its runs. No fix was tried. The test is in `tests/known/test_shortages.py`.
