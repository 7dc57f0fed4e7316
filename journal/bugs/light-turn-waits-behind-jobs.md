# A turn of a few short steps waited behind batch jobs

**Found by** a developer, in [drawn mixes](no-slot-for-an-occasional-step.md) on the simulated cluster.

**How it showed.** Beside jobs of its own tenant, or of many tenants, a user's 0.5 s step waited from 10 s to over 95 s before it was sent.

**Cause.** Only a tenant's share let a turn pass a full pool. That is no help within one tenant, and among thirty tenants a share is less than one turn.

**Fix.** A turn is light if its session's last turn had under 60 steps and its first step has a brief record. Such turns pass the window and the gate, up to three for every four slots of the pool.
The rest wait only for each other. A turn stops counting 10 s after its last short step, so one that proves long does not keep the place.

**Tests.** In `tests/policy/test_passes.py`: `test_a_light_turn_passes_the_jobs_of_its_own_tenant_or_of_many` and `test_light_turns_pass_only_a_few_at_a_time_and_the_rest_follow_them`.

**Considered.** At first a light turn beyond the limit joined the jobs' line, where one turn too many could cost it minutes. None passes while caches are over half full, since its context could evict a working one.

**Cost.** A crowd of light turns can put three quarters of a step more on each slot than the window would.
Its first step can still [wait for a slot](no-slot-for-an-occasional-step.md): 4.7x in the first test, which therefore checks only that the turn ends within 5 s.
