# A request that ended its machine at once was sent for ever

**Who found it.** A reviewer, and a tester on real processes.

**How it showed.** It was still being sent after 16 crashes.

**Cause.** The engine got the request before the record of that attempt had committed.

**Fix.** A controller that gets a step which was lost before first asks its host whether the ledger has the attempt. It asks again until the answer is yes, for about 2 s at most, so the host keeps nothing for it. Only a step that has outlived a host needs the record.

**What lost.** A fixed pause, which would have been too long for most ledgers and too short for some.

**Cost.** After a takeover, each model call that is sent again waits for one commit. After a server's loss, it waits for one exchange with its host.

**Test.** `test_a_request_that_ends_its_machine_at_once_fails`.
