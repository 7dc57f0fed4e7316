# A tenant that was paused for space shut the door on the others

**Found by** a tester of scheduling.

**How it showed.** With 24 sessions paused and nothing running, another tenant got 429 for every new session until the host restarted.

**Cause.** A result that cannot be stored stays with its controller, so for the policy the step never ended. The host seemed to have more steps out than the fleet has slots, and added no places.
The first guess was that the open turns kept the places. They count, but the number of places grows with them. An earlier fix covered only steps adopted after a takeover, and its test looked only after one.

**Fix.** The host tells the policy that such a step has ended, and shows it again when it is stored or sent again.

**Test.** `tests/host/test_ledger_space.py::test_a_paused_tenant_keeps_no_place_at_the_door`.

**Cost.** A check of an empty set for each step.
