# Hosts that started with their clocks ahead rang timers early

**Found by** a tester of sessions. It was a documented limit.

**How it showed.** The only host started an hour ahead of three members, and a sleep of 600 s rang at once. A sleep that began under that clock started again at each later takeover.

**Cause.** Hosts took the members' time only if it was later than their own. That was on purpose, so that moving one host's clock could test a long sleep.

**Fix.** The median wins in both directions, and a new host takes no shard until most clocks agree with its own or it has had 2 s to read them. No record is then dated in the future, which also ends the second symptom.

**A later fix.** If most clocks were ahead together and were put back, a sleep that began then still started again at each takeover. Such a session counts on from its last record, and a sleep writes none. It now stores its time after 1, 2, 4 and so on seconds of each owner's count, so a takeover loses at most half of that count, and no timer rings early. Storing its lead over the cluster's clock once would lose nothing, but would ring it early if it was the cluster's clock that was wrong. The cost is a few records for each such sleep, and none for other sessions. Test: `test_a_sleep_that_is_dated_in_the_future_outlives_takeovers`.

**Cost.** To let time pass in a test, move the members' clocks too. After a cold start a host may wait up to 2 s for the members to write their time.

**Test:** `test_hosts_that_start_on_other_time_than_the_members_ring_timers_on_time` in `tests/host/test_wrong_clocks.py`.

**The fix had a bug of its own,** which a second tester of sessions found. With three hosts an hour ahead of three members the vote is tied. When one host stopped, the others took the members' time; it came back, kept its own in the tie, and rang their timers an hour early. A beat now also says which time its host uses, and a host that has not settled begins with that. I first thought of giving every tie to the members, but members that share a machine would then drag three right hosts with them. Test: `test_a_host_that_returns_to_a_tied_vote_takes_the_time_that_the_others_use`.
