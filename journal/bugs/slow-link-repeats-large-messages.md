# On a slow link, large steps and results were sent again and again

**Found by** a tester of sessions, and in the other direction by a tester of the core.

**How it showed.** At 16 Mbit/s a failing call with 8 MB of arguments and no retries ran 14 times in a minute and never failed. Five calls with 8 MB snapshots, which need 4 s each, took 4, 13, 25 and 38 s.

**Cause.** Small messages overtake large ones, so that heartbeats get through. Both ends took the resulting silence for a loss. The host saw the step unclaimed and sent it again, which made the failure of the copy that did arrive stale. The node
saw no `Drop`, and queued its result again behind itself.

**Fix.** The endpoint says which large messages have yet to be acknowledged. A step that is in transit counts as claimed, and a result that is in transit is not repeated.

| Weighed | Why not |
|---|---|
| Accept the failure of any attempt | A fault could then fail a call, and the copies would still fill the link |
| Wait longer for larger messages | Needs a guess at the link's speed |
| Recall nothing while the link is busy | A step that really was lost would wait for as long as others' traffic lasts |
| Drop the repeat inside the endpoint | Right for a result. For a step the host has already moved to a new attempt, so the failure would still be stale |

**Cost.** A look at each peer's outbox ten times a second. **Tests:** `tests/net/test_slow_links.py`.
