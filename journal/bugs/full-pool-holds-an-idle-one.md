# A full pool held turns that used only an idle one

**Found by** a tester of overload.

**How it showed.** With the sandboxes full, a turn's six agents that only called an idle model server ran one after another (6.1x).
One-call chat turns and gateway calls waited 20 s and more.

**Cause.** The gate has one budget, and did not look at a step's pool. Its exception for short turns rests on the mean length of a family's
turns, and all sessions with no common first message were one family. One job of 2,000 steps made everyone's turns long.

**Fix.** The host remembers which pools each tenant's root agent has used. The gate does not hold a turn while all of those are spare, and the window
treats it as it does a short turn. Sessions with no common first message are learnt by their root agent.

**Tests.** In `tests/policy/test_fairness.py`: `test_a_full_pool_holds_no_agents_that_use_only_an_idle_one`,
`test_beyond_its_share_a_tenant_is_held_only_in_work_that_reaches_a_busy_pool` and `test_one_agents_long_turns_do_not_make_anothers_count_as_long`.

**Considered and left.** Looking only at the step's own pool is simpler. But model calls in mid-course are never held, so a turn that opens with a tool
would escape the gate when the models are the bottleneck. A pool's load includes its caches, since a model server can thrash with few slots in use.

**Cost.** One set insertion a step. Each root agent learns its tools' durations for itself. A tenant's first turn of a root agent is not held until it
reaches a busy pool. An agent that uses the full pool only in some turns is judged as if it did in all, and has only its tenant's share.
