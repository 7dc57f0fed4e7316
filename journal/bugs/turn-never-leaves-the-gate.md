# An admitted turn never left the gate

**Found by** a tester of overload, and in the simulated `noisy-tenant`, where a turn waited 74 minutes on a half-busy fleet.

**How it showed.** One tenant ran three jobs of 50 agents on 16 sandbox slots. Another tenant's next turn never got its first
step, a 0.2 s call to an idle model server.

**Cause.** The gate let a held turn go only while the running agents were within 6% of the budget. Agents in mid-course are held
only from 12% or 20% over it, so the jobs kept the count above that mark, and the governor keeps the budget below what runs while a pool is
over its target. What room there was went by slack, and a batch agent's slack falls by all that it has waited. The rule that
a held turn goes every 10 s was only in the window, which handed the turn to the gate.

**Fix.** Each tick the host divides its budget among the tenants by max-min fairness (`shares.py`). A step is not held if it fits its
tenant's share, and a held one goes as soon as it does. Beyond the shares the order is still by slack. The oldest held turn, and the oldest
held agent, go every 10 s whatever the load, so every wait ends.

**Tests.** In `tests/policy/test_fairness.py`: `test_turns_begin_beside_another_tenants_batch_jobs`,
`test_a_tenant_is_held_only_beyond_its_share_and_goes_on_as_soon_as_it_is_within_it` and
`test_held_turns_and_agents_go_in_order_even_if_no_room_ever_comes`.

**Considered and left.** Giving free room to the tenant with the fewest agents would not help, since there is never free room: the
share must apply over the budget too. A fixed limit on every wait, or a pass for every tenant with nothing running, would take the gate away
from a fleet of many small tenants. So the bound is 10 s for each turn ahead in the line, and a turn whose expected fan-out is wider than a whole share still waits.

**Cost.** Each step that starts or ends updates its tenant's count. The running agents can exceed the budget by the shares that were
unused, until the larger tenants' agents end or are held.

All of these are simulated, on seed 1, one run each, and include the changes to spare pools and to the sandbox's queue. Each pair is before and after.

| Run | Short steps, p99 | Slowdown, p99 | Longest stall, s | Turns an hour |
|---|---|---|---|---|
| `peak --scale 0.02` | 1.94, 1.94 | 1.03, 1.03 | 18, 13 | 1,452, 1,452 |
| `noisy-tenant --scale 0.01`, with 600 s of warm-up, 900 measured and 600 of drain. The first two columns are of the kind `coding` | 352, 5.5 | 5.3, 3.1 | 1,000, 35 | 240, 368 |
| `peak --scale 0.01` with half as many sessions again, 700 s of warm-up, 700 measured and 300 of drain | 3.18, 3.40 | 2.2, 3.3 | 301, 123 | 843, 766 |

The noisy tenant pays: its median slowdown went from 3.3 to 5.1. In the overloaded `peak`, the few runs of `tests` that turn out short went from 15x to 1,076x. The likely reason, which
was not checked, is that turns within their shares take the count past the mark at which large tenants' agents are held before a long tool.
