# Open: scheduling

Each has a test in `tests/known/test_fairness.py` or `tests/known/test_pauses.py`. All figures here are simulated.

## Users beside wide batch jobs

[Holding wide turns](bug-users-late-beside-wide-turns.md) cured this at scale 0.02. At scale 0.003, which has one model server, the users' short steps still take 6.6x between 200 and 400 s.
The tries below are from before that fix.

In `noisy-tenant` at scale 0.01, shortened to 600, 900 and 600 s, the users' short steps take 4.3x before slots were shared among tenants and 5.9x after, on one seed. No stall is over 35 s.
The batch's agents start cold, a hundred at a time, and make some steps late. The governor lowers its target to 0.4 within 800 s. The budget is then about what the users alone need, so the largest of them are held at the gate.

| Tried, one run each | Result |
|---|---|
| Count the lateness of any turn of over 32 agents as incurable | 3.5x, and the target falls at half the pace. Not kept: a fleet with only wide turns would have no feedback from lateness |
| Leave out only the wide turns of a tenant beyond its share, from the late steps and from their total | The target fell as fast as before. Stopped early |
| The same, with cold prompts warmed in the order of tenants' slots | No visible change. Stopped early |
| Let the budget rise by only 1% a tick while more agents are held than run | 4.8x |

## A burst on an idle fleet

At the door, 200 sessions that will stay idle look the same as a crowd that will speak in 3 s. One of the two must be treated wrongly, and a refusal is the one that can be undone ([the choice](bug-silent-crowd-is-admitted.md)).
Only a session that declares its load when it opens could cure both.
Holding the request for 5 s would turn the refusal into a wait, but the door answers within a second, and many HTTP clients give up at five.

## Long calls that look like short ones

Nothing is pre-empted, so a call that looks like its session's short ones can take a kept slot and hold it. Only a declared duration, or running more calls than there are slots, could cure that.
[Words](bug-long-command-opens-like-a-short-one.md) tell them apart once two have ended, unless only a number differs.

## An occasional step beside long calls

Two ways of keeping a last slot were built and [undone](bug-no-slot-for-an-occasional-step.md).

## A first call beside an idle kept slot

[Half of the kept slots are lent](bug-first-call-starves-beside-kept-slots.md) to a short queue. With one kept slot left, or a longer queue, the call waits for a long one to end. Lending all would let a long call stop every short step.

## A long wait at the gate

[The faster line](bug-line-of-turns-moves-too-slowly.md) is off while caches are over half full or short steps queue. Starting more turns there would make every session's steps late.
On overloaded `gpu-prefixes` the longest wait was 98 to 163 s on three seeds.

## Not tried

Turns that outgrow the caches after they have begun (19x their warm time, though 2.4x their service time), lost caches, and the pauses for processes, replays and the ledger.
