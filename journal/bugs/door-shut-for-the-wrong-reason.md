# The door was shut for an idle pool, and after the load had gone

**Found by** testers of overload.

**How it showed.** While batch jobs filled the sandboxes, a tenant that used only an idle model server could open no session. For 8 to 11 s after a wide job had ended, an idle fleet admitted one session.

**Cause.** The door had one rate and one count of places, which followed the busiest pool. A small fleet's limits outlived the load by 8 s, and its last late step by 15 s.

**Fix.** A tenant that has used only spare pools on this host passes the line. Each such session counts as a step there for 5 s, so a flood cannot fill the spare pool. The small fleet's limits are lifted once no session holds a place.

**Tests.** In `tests/policy/test_opening.py`: `test_a_full_pool_shuts_the_door_only_on_tenants_that_use_it`, `test_beside_a_full_pool_the_door_admits_only_what_the_spare_one_can_serve` and `test_the_door_opens_as_soon_as_a_wide_job_has_ended`.

**What failed.** At first the limits were lifted only if the fleet was also calm, but the average of outstanding steps stays high for 5 s after a job of 200 agents.
Admitting every tenant that is within an equal share was not built: with thousands of small tenants it would take the door away.

**Cost.** None was measured. A tenant that the host has not seen at work still waits in line, since nothing says which pools it will use.
