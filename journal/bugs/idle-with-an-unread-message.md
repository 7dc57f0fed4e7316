# A session with an unread message was closed as idle

**Found by** a tester who checked a record of clients' requests.

**How it showed.** An agent waited in a `gather` of two receives, had one acknowledged message, and was closed after `idle_expiry_s`.

**Cause.** The host looked only at its own queue, and the message had gone on to the agent.

**Fix.** A receive tells the host if its agent holds an unread message, and the session's row keeps that. Journals do not change. Under rules 1 and 2 a message counts as read once a receive has it, as before.

**Test.** `test_a_session_whose_agent_holds_an_unread_message_is_not_idle` in `tests/host/test_lifetimes.py`.

**Cost.** One byte in each row. A form that is left half filled stays until it is closed.
