# A session with a second waiting receive was never closed as idle

**Found by** reading [an earlier fix](idle-with-an-unread-message.md), and then reproduced on a simulated cluster.

**How it showed.** An agent made two receives, got one message, and read it after some other work. It was still waiting long after
`idle_expiry_s`.

**Cause.** The agent tells its host that it holds an unread message when it asks for the next one. Nothing took that back.

**Fix.** Once it has read them all and has no call running, it cancels that request and makes a new one.

**What the first fix got wrong.** It left the new request for the entry that confirms the cancellation. A request that the host has not yet
seen gets no such entry, so a tester saw sessions fail as deadlocked when a message crossed a timeout. It is now made at once, which
`test_an_agent_goes_on_receiving_after_a_message_has_crossed_a_timeout` in `tests/workflow/test_receives.py` checks.

The same tester found that a call which only waited for the second message counted as running.

**Test.** `test_a_session_is_idle_once_its_agent_has_read_the_message_that_it_held` in `tests/host/test_lifetimes.py`.

**Cost.** One more entry in the journal each time that happens.
