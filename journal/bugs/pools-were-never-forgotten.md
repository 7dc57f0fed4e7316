# A full pool kept out agents that seldom used it, and requests for other models

**Who found it.** A tester of overload.

**How it showed.** With one model's server down and twelve keyed gateway requests waiting for it, every keyed request for a sound model got 429. An agent that had once called a tool was refused whenever the sandboxes were full.

**Cause.** Admission took a root agent for a user of every pool that it had ever called. All stored gateway sessions have one root agent.

**Fix.** The request that opens a gateway session names its pool. Any other agent is a user of the pools that an eighth of its last turns have called, counting those under way. When it has been kept out for a minute, and none of its turns is using the full pool, one session goes to find out whether that has changed.

The first try sent that session after 5 s, which let one into a full pool right after a turn had shown that it would use it.

**Cost.** Up to two turns of an agent on each host can enter a full pool that it seldom uses. `Open` has one more field.

**Test.** `tests/policy/test_habits.py`.
