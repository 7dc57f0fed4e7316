# A modest tenant waited behind another's backlog

**Found by** a tester of overload.

**How it showed.** Three 1.5 s calls at a time, on a model server of 12 slots, took 14 times their service time behind another tenant's 48. A single turn likewise waited behind 80 that woke together.

**Cause.** A job had no tenant, and the window had one line for everyone.

**Fix.** A free slot goes to the waiting tenant that holds fewest, in sandboxes and on model servers. One start in 16 ignores tenants, which bounds every wait.
The window does not hold a tenant that is within an equal share of it. On real processes the modest tenant's calls took 1.0x.

**Tests.** The three tests of `tests/policy/test_slots.py` whose names begin with `test_a_modest_tenant`.

**Cost.** A large tenant waits longer when slots are short. Each start looks at every tenant that is waiting on that instance. With many modest tenants, about twice the window's turns can work.
