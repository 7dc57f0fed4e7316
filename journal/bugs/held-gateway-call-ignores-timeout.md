# A gateway request that was held back ignored its `timeout`

**Found by** a tester of the gateway.

**How it showed.** Beside one long call, a request with `"timeout": 2` was answered after 5 s in one of the intake's pauses. In a nearly full session it was not answered at all.

**Cause.** The only timer was the agent's, and it started when the call began. It did not see the time that a request was held, was handed back, or waited to be stored.

**Fix.** The host that has the client also times the request, across all its attempts. When the time is up it answers 504 and sends an abort. Every abort carries what is left of the `timeout`, so a call with a key ends on time for all who wait, even if its client has left. The host allows half a second more than the agent. A call that began at once is thus still ended by the agent, and a prompt retry with its key cannot join it as it dies. The host cuts off only waits, never a write to a stream.

My first version marked an abort only once the time was up. It missed the client that leaves after a held call has begun.

**Cost.** A held request's 504 comes half a second late. `Abort` has two more fields, stored only for a request with a `timeout`.

**Tests:** `test_a_timeout_counts_*` and `test_a_timeout_does_not_start_again_*` in `tests/gateway/test_busy_sessions.py`.
