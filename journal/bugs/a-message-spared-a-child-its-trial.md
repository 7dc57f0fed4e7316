# A message spared a child its trial under new code

**Who found it.** A tester of the core.

**How it showed.** A bad deploy made a waiting child pay without asking. The message that woke the session parked it, as it should. But after the next restart of its host the child paid, with no resume.

**Cause.** The first agent was given the message before the child had been judged. The session had then done something since it was last at rest, so the next host took it for a working one, which may start calls. A sleep that was due did the same.

**Fix.** When a waiting session wakes under new code, nothing is delivered, rung or started until all its agents have passed. This is the wait that [an upgrade](an-upgrade-ran-a-call-twice.md) has.

**Cost.** The first message after a deploy waits for the replay of all the session's agents, and not only the first.

**Test.** `test_one_agents_news_does_not_spare_another_its_trial` in `tests/host/test_changed_code.py`.
