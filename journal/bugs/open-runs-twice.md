# One call of `open` ran its session twice

**Found by** a tester of the client.

**How it showed.** The answer to an `open` was lost, and a consumer deleted the finished session meanwhile. The same call then ran the agent and its tool again, under a new step key.

**Cause.** The client took a 410 on its own first try for proof that nothing had run, and went on with a new generation. But one try can be two requests: aiohttp repeats a PUT when a kept-alive connection is reset, and nginx repeats one at the next upstream.

**Fix.** `Gone` is always raised. The same mistake was in the answer to `Stale`: the session that got there first could be deleted before its generation was read, and the client then made a new one. That is `Gone` too now.

A generation expires after 1,024 deletions in its shard, so a long wait at the door must renew it. Reading a new one after each refusal looks right and is not: a stalled copy could run and be deleted between the refusal and the reading. The client reads the next generation *before* a try. If that try is refused with 429, the host has found the old generation unused, so any deletion is later than the new one.

`stoker start` made two calls of `open`, with unrelated generations, to print that it was in line. It makes one now, and the client's own warning tells of a wait of 5 s or more.

**Cost.** One more read for each retry at the door. `open` raises `Gone` if another client opens and deletes the id during the call, or if the shard commits 1,024 deletions within one pause at the door (since mended: see `waiting-open-gets-gone.md`). **Tests:** the first four in `tests/client/test_copies.py`.

The fix shifted the simulator's schedules, and its sabotage that forgets tombstones was no longer seen to open a session twice. It had been seen on one seed of 48: a second opening had the first one's keys, so it looked like the first. The sabotage now tells openings apart, as its neighbour did, and is caught on 6 of the same 24 seeds.
