# One machine's fast clock rang every timer early if its host started first

**Found by** a tester of the core.

**How it showed.** Of three machines, each with a host and a member, one was an hour ahead. After a stop of all hosts its host started 5 s before the others, and sleeps of 600 s ended after 12.

**Cause.** That machine's host and member tied with the other two members, and a new host broke a tie towards its own clock.

**Fix.** A host that finds no other host's time begins with the median of the members, if it has read three. It settles early only if fewer than two clocks differ from its own.

**What I dropped.** Breaking the tie by the dead hosts' last beats. A lone host has overwritten its own before it reads, and a long stop makes the rest say nothing.

**Cost.** Three hosts that start together against three members that agree with each other now take the members' time. Either side may be the wrong one.

**Test.** `test_one_machines_host_and_member_do_not_set_the_time_by_starting_first` in `tests/host/test_wrong_clocks.py`.
