# A request that also ended its controller's node was tried for ever

**Found by** a code review. The docs listed it as a limit.

**How it showed.** In simulation, a request whose crash took the model node down with the engine was sent again after each restart, without end.

**Cause.** Only a controller that outlived a crash reported it.

**Fix.** The controller reports the crash before it happens. A step that the host has had to recall carries a suspicion. While the engine has such a step, the controller sends `Trial` at each tick, with the suspicion that a crash at that moment would give. If the host must recall the step, it takes the last one. With none, the server fell without the request, which clears its strikes. The next controller fails a step that has three.

**Test.** `test_a_request_that_also_ends_the_controllers_node_fails`, and `test_no_step_fails_for_a_controller_that_is_killed_round_it`. Both are simulated.

**Cost.** A new message, four times a second for each running step that was lost or aborted before. A step that is running at four losses of its node becomes a suspect, and suspects [then ran one at a time](unlucky-calls-run-one-at-a-time.md) on each server.

**What is left.** The host keeps the count in memory, so it starts again at a takeover.

**A first version that was dropped** had the host count every recall as a crash. Its tests passed. But steps that are only queued are recalled too, so three cuts in the network would have made a whole backlog run one step at a time.
