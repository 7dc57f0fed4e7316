# A host that stopped left its gateway calls running for nobody

**Found by** a tester of clients.

**How it showed.** After a host was restarted, the calls of the clients that it had cut off went on generating.

**Cause.** Only the process that held a connection sent its abort.

**Fix.** A request names its node and incarnation. A host that starts tells each working gateway session so, and the agent treats the requests of that node's other processes as disconnected. It also fails them, so that a client never hangs if the notice came late from an earlier process.

I considered a lease that hosts renew. A pause or an outage of the ledger would then abort healthy calls, which is worse than a wasted reply. Sending aborts while shutting down would not cover a kill.

**What is left.** If the node never starts again, its calls run to their end (`tests/known/test_sessions.py`). A session with no id that lost its host stays open until `idle_expiry_s`.

**Cost.** Each start of a host lists the working sessions, and sends one message to each of the gateway's.

**Test:** `test_a_host_that_starts_again_aborts_the_calls_of_its_lost_clients` in `tests/gateway/test_busy_sessions.py`.

**Later.** Requests with no key are no longer stored, so nodes drop them, and hosts announce nothing. The test is now `test_the_calls_of_a_dead_host_are_aborted_and_no_others` in `tests/gateway/test_direct.py`.
