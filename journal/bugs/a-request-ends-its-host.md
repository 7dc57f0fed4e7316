# A request that also ended its session's host was tried for ever

**Found by** a tester of the model adapters.

**How it showed.** A model server, its controller and the session's host shared a machine, and one request took the machine down. After each restart it was sent again.

**Cause.** The host kept a step's count of crashes in memory, so every takeover began at none.

**Fix.** A controller already tells the host what a crash at that moment would mean for a step that was lost before. The host now stores that in a `Suspected` record, and the next owner begins from it. Every model step that a takeover replays counts as lost before, so counting begins at the second crash. Each sending first stores the count without its strikes, so a machine that falls during a trial's wait clears them, as a server does.

**Tests.** `test_a_request_that_also_ends_its_host_fails`, and `test_no_step_fails_for_a_machine_that_is_killed_round_it` for the innocent.

**Cost.** One record for each attempt of a model step that was lost before or sent by a takeover, and one more each time that its duration doubles. A step that has lost its machine three times waits before each further attempt. Other steps write nothing.

**Limit.** The request does not wait for that record. If the host always dies within one commit of the engine's getting it, nothing is counted. [That was mended later](a-request-ends-its-machine-at-once.md).

**Not built.** Counting takeovers needs no word from the controller, but would blame steps that only waited at the gate.
