# A nearly idle fleet kept refusing users who type before they send

**Found by** a tester of scheduling. It was a regression from [the limit on silent crowds](silent-crowd-is-admitted.md).

**How it showed.** Eight users a second opened a session and sent one 50 ms request 3 s later. On 8 slots that were 1% busy, 74% were refused, with no end.

**Cause.** The door learnt whether silent sessions go on, but not what they then cost. Its limit stayed at 1.5 times the slots.

**Fix.** Each silent session that has gone on in about the last 5 s raises the limit by two, times the share of the fleet that is free.

**Test.** `tests/policy/test_opening.py::test_users_who_type_first_are_admitted_once_their_load_has_proved_light`.

**What failed.** Raising it by one took 20 s to end the refusals.

**Cost.** A heavy crowd that follows a stream of light users is admitted up to the raised limit. Some users are still refused in the first seconds, before any load has shown: 38 of 320 on real processes, all in the first 10 s.
