# A deploy ended a session that had just had a turn

**Who found it.** A tester of the earlier fix. The second cause was found by reading.

**How it showed.** New code returned, or made a new call, in a waiting session. It did not park, and `stoker upgrade check` did not list it.

**Cause.** Only a compacted row said that a session was at rest. Any later record put the row out of date, even the one that a harmless deploy writes.

**Fix.** The timeline's record, which is already stored a second after each turn, now says whether the session is at rest. The record of a harmless deploy keeps that fact.

**Cost.** One byte a turn, and no new record. For about a second after a turn, and while its tenant is paused, a session is still judged as a working one. A record of its own at each turn's end would narrow that gap but not close it, since a host can die first.

**Test.** The cases that wait 3 s in `tests/host/test_changed_code.py`, and the seeded runs of deploys and rollbacks there.

**The last second.** A host that gives up a shard now stores those records first, so a drain or a clean stop leaves no gap (`test_a_deploy_straight_after_a_turn_ends_no_session`). A host that is killed within that second still does. Its last step has then left no trace, so the new code takes that step as it would for a call that ended during the deploy. Only a commit after every turn could narrow that, and nothing can close it.

**A killed host, after all.** "Nothing can close it" was wrong for the usual turn. An agent that emits its reply and then receives is already waiting when the event is proposed, so the event's own record now names that step. New code parks if it has returned, or has begun work, by that step. Marking the session as at rest was the first idea, but a task may await the event and then work for minutes, beside another that receives. The cost is a byte for each event. A turn that ends with an awaited event, or with none, still has its second ([open](../open-agents-and-deploys.md)). The test is `test_a_deploy_that_kills_a_host_straight_after_a_turn_ends_no_session`.
