# A gateway session forgot keys when idle, and filled up when busy

**Who found it.** Testers of the gateway.

**How it showed.** After ten idle minutes, the 4,097th newest key got a new reply. After 256 MiB of replies with no such pause, every new key got 413. Sessions from 0.5.0 kept their old limits until their agents restarted, which a full one never did.

**Cause.** Replies shared one limit with the history, and were freed only together with their keys, by an idle agent.

**Fix.** Replies have 256 MiB of their own, and the session's host frees the oldest beyond that. It needs nothing of the agent, so a session that an earlier release filled has room at once. Keys are kept apart from replies, 100,000 of them, and a key whose reply is gone gets 410. An old session takes up the new rules at its first new request, which marks the journal.

**What lost.** No design has bounded storage, accepts every new key and recognises every old one, so some window must remain. I worked through three that give up bounded storage: a session of its own for each key past a limit, a chain of sealed sessions, and moving old replies out. Each would fill the ledger under a client that keeps one id, and would leave replies behind when the session is deleted.

**Cost.** A gateway session can take 512 MiB, and an idle one frees nothing below 256 MiB.

**Test.** `test_a_session_keeps_its_keys_whether_busy_or_idle_or_old`, `test_finished_calls_never_fill_a_session_and_no_key_gets_a_new_reply` and their neighbours.
