# A rejoin or a replacement shrank the quorum, or removed a voter that it needed

**Found by** a tester of the ledger. The dead learner was already a known issue.

**How it showed.** Of five members, two tried to rejoin and were stopped, and so was a third. The last two then confirmed a message. A learner that died kept every other member out. With one of three down, `stoker ledger replace` removed a healthy voter and stopped the ledger.

**Cause.** A rejoin removed its old seat first, whatever the count, and even when no learner could be added. Three voters need only two votes. `replace` checked nothing, and etcd's own check is off.

**Fix.** A voter is removed only from a full count, which leaves the quorum as it was. Counting and then removing is a race between supervisors. So a seat is first moved to one fixed dead address. etcd refuses a second seat at that address, which makes it a lock, and only the seat there is ever removed, by its id. A learner whose etcd has been stopped for 5 s is evicted by the next in line. `replace` refuses unless a majority commits without the member.

The review proposed a dead address for each seat, with only the learner's holder removing one. On paper a holder that is paused, evicted and then woken removes a second seat, so that was not built.

**What is left.** etcd removes by id, learner or not. An evictor that is paused between its last look and its request could remove a learner that was promoted meanwhile. It would take a third rejoin at that moment to shrink the quorum.

**Cost.** One more change of membership in each rejoin. **Tests:** `tests/ledger/test_seats.py`, which breaks a rejoin off after each change.
