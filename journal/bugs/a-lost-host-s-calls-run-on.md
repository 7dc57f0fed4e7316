# The gateway calls of a host that never returned ran to their end

**Found by** a tester of the gateway.

**How it showed.** A host was killed while it held clients' connections, and was not started again. Their calls kept their slots, a hung one for hours.

**Cause.** Only a node's next process told sessions that its clients were gone.

**Fix.** Each host counts how long it has heard every ledger and not another host. After two minutes its gateway sends the same news for that incarnation. It stops as soon as that host is heard again.

**Test.** `test_the_calls_of_a_host_that_never_returns_are_aborted`.

**Cost.** A host that is paused or cut off for over two minutes may still have its clients. They get 503, which OpenAI's clients repeat. Each surviving host lists the working sessions once, and sends each gateway session among them one message.

**Not built.** A lease that each waiting request renews needs no knowledge of hosts, but would store a message a minute for every long call.

**Later.** Requests with no key are no longer stored, so nodes drop them, and hosts announce nothing. The test is now `test_the_calls_of_a_dead_host_are_aborted_and_no_others` in `tests/gateway/test_direct.py`.
