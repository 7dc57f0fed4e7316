# Sessions were refused beside idle pools

**Who found it.** A tester of overload.

**How it showed.** Full sandboxes kept out every session of a new agent that used only an idle model. An idle model with one slot refused its users while three turns ran elsewhere. After a job of 3,000 agents, small sessions were refused for minutes.

**Cause.** Each estimate could be corrected only by the sessions that it kept out. An unseen agent was taken to use every pool. The three turns that may always work were counted over all pools. A new turn was booked at its kind's mean width.

**Fix.** While any pool has room, a host admits one session of an unseen agent every 5 s, until one has shown its pools. The three turns are counted in each pool. A turn's width counts up to 32 in the mean, and the widest turn is left out.

**Cost.** One session of each unseen agent can enter a full pool on each host. A kind's second wide job is booked as narrow. Pools that an agent no longer uses [were forgotten later](pools-were-never-forgotten.md). [The simulated figures](stalled-turns-stood-still.md) include this change.

**Test.** `tests/policy/test_starvation.py` and `tests/policy/test_admission.py`.
