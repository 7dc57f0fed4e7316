# What to keep in the cache, and how to prefill what was lost

Figures are from the quick model (simulated; `experiments/policy_model` in commit `0731c29`, [since retired](fast-simulator.md)). What each mechanism is worth in
the final code is in [policy-results.md](policy-results.md).

## The bottleneck

In `peak` a running agent holds about 13,500 tokens of its own, and spends 72% of its life waiting for
tests. A server's 1.31 million tokens hold 95 of them, which is 40,000 sessions. Beyond that, memory must
be bought with the prefill lane: dropping a context for T seconds saves T token-seconds for each token
that is prefilled again. The lane is already half busy with new text. So capacity is set by how long the
dropped contexts stay away, and by how much short steps suffer from a busy lane.

## Ranking

Each kind of wait has a histogram, scaled by the session's own factor. A context's rank at each age is the
Gittins index: the most hits per second held that any holding time gives. One formula covers a steady test
(the rank rises), a stuck one and a thinking user (it falls). How far to believe a session's history is
learnt too, from the covariance of its runs. The host sends the whole curve once, when a long wait begins.

At 48,000 sessions, by the lane's accounts, a dropped context stays away for about 56 s. A test run's mean
is 20 s, so the ranking does find the slow sessions and the stuck runs.

| Tried | Result | Kept |
|---|---|---|
| Evict large contexts first (rank times size to the -0.4, -0.8) | short p99_warm 4.43, 4.74, against 4.43 | no |
| Keep the chats of sessions whose turns are small | `trace` slowdown p99 2.78 and 2.65, against 2.85 and 2.60 | no |
| Finer or coarser curves (steps of 1.2x, 2x) | 3.04, 3.03, against 3.07 | 1.7x, for fewer messages |
| Pack siblings: a shared prefix weighs 5, 8, 12 times its prefill | 4.79, 4.43, 4.65 | 8 |

Packing all siblings on one server saves most memory, but their first prompts then queue behind each other.

## Slicing

The lane serves one request at a time, so a 15,000-token miss makes every short step behind it wait 0.75 s.
Warming the prompt by one-token requests, each about 0.15 s long and of low priority, was the largest single
gain. With no gate and no slicing, a closed load of 10,800 working sessions collapsed to 30% of the steps a
second. With slicing it ran at full rate. Slices put cold work last, so thrash no longer feeds itself.

- The slice's size follows the 5th percentile of reply times. Sizes from 0.4 to 0.9 of it did alike.
- Sending the next slice before the last one's reply saved the 14 ms between them, and changed nothing:
  2.98 against 2.95. It would also defeat llama.cpp's choice of slot. Deleted.
- Leaving the last 40% of a huge prompt unsliced made other steps late: 2.1 against 1.7 in `trace`.
- Slices first took only the slots that jobs left over, and starved when slots were scarce.
- The cold step itself pays: a 166,000-token miss takes about 9.5 s in place of 8.3 s.

## The cold step itself

At 46,000 sessions, three quarters of the late steps are the misses themselves. `peak n=46000 gate=0 door=0`, scale 0.04, 1,500 s
measured, one seed; runs that should be equal differ by about 0.05 in the late share.

| Change | Late, % | short p99_warm | Kept |
|---|---|---|---|
| None | 1.41 | 3.66 | |
| A cold job that has waited 2 s, or 1.2 s, lets newer ones pass | 1.30, 1.26 | 3.53, 3.47 | 1.5 s |
| And slices yield in the engine for 20 times their length, not 8 | 1.20 | 3.32 | yes |
| The same for 2, or 60 times | 2.26, 1.22 | 4.49, 3.37 | no |
| Evict small contexts first (rank times size to the 0.5, 1), or large (-0.4, -0.8) | 1.56, 2.30, 1.43, 1.30 | | no |
| Offer waiting cold jobs to peers from 0.7 s of backlog | 1.54 | 4.03 | only from 5 s |
| Move more readily; less readily | 1.54; 1.31 | | no |
| Re-warm sooner; slices twice as long; weigh full caches more; pack siblings harder | 1.30; 1.45; 1.31; 1.48 | | no |
| Send the last 45% of every cold prompt whole | 1.79 | 4.29 | see below |

I expected small victims to win, since a small miss is seldom late. They come back as often and free less. A move loses the
prefixes and whatever part of the context was left, so it pays only after a fault, when one server has 30 s of backlog and another none.

A sliced step is late against its own service time as soon as its prefill is twice its reply, because the slices do not count as
service. In `cold-chats` that was 4% of short steps, and without slicing 2% were late by waiting for others. Sending the last 40%, 45%
or 60% whole gave a short p99 of 3.8, 3.6 and 3.3 against 5.6 (scale 0.01), and 72% was no better than 60%. It hurts `peak`, so a server does it only while over
0.5% of its steps would be late otherwise. The user's wait is the same either way, and the hit rate shows more of the misses.

## Re-warming: a wrong guess

We expected warming just in time to be the new idea that beats clairvoyant eviction. It earns nothing in
`peak`, and 12% on short p99_warm where tests are steady. A test's end is too uncertain: warming early gives back
the memory that eviction bought, and when misses are common the lane has no idle time. It stays for steady
tools, lost caches and agents that the gate has held.

## Stock engines

An LRU engine keeps finished agents' contexts as long as live ones. The controller mirrors the LRU order and
touches each valuable context just before its turn, so only worthless blocks reach the end. At 42,000
sessions with no gate, short p99_warm is 18.5 without refreshes and 2.8 with them.

- A refresh first sent the whole chat, and so prefilled its last, partial block each time. It now ends just
  past the last whole block.
- The share of the cache left to worthless blocks sets the number of refreshes: 9%, 6% and 4% gave 0.33,
  0.44 and 0.58 one-token requests a step, and 3.15, 2.79 and 2.77.
- The mirror must be corrected. Replies reserve room that the controller cannot see. With no correction from
  `cached_tokens`, refreshes came too late and turned into unsliced misses: 5.86.
- A random-event test found refreshes that starved cold jobs for ever. They now go last, at most one for a
  context every 3 s.

## A lost cache

In `chaos` on real processes, a dropped cache stalled sessions for 13 to 15 s. The mirror still predicted
hits, so each miss went unsliced to the same lane. Now two surprising misses close together clear the mirror
of everything older, and those contexts are re-warmed, sliced or moved. In the model, with three drops in
300 s, steps delayed by over 5 s fell from 188 to 6, and short p99_warm from 3.1 to 1.7. Waiting for a third
miss left 34. Runs of `peak`, `stock` and `trace` without faults did not change.

That rule could feed itself. Under memory pressure, two contexts at the edge of eviction missed, the mirror was cleared, and the hits that
followed raised its capacity, which caused more surprises. One server in 16 sat at 1.3 times its true capacity, and `peak` at 46,000 gave 3.44 for
3.04. I first blamed the unsliced last part, and was wrong. Now only contexts that rank twice above the price count, and an unexpected hit moves the capacity a
quarter as far as an unexpected miss: 2.95. At a sixteenth it was 3.15.

## Learning speeds

- A least-squares fit of prefill and decode speeds ranged from 0 to 28 times the truth in `trace`, and shut
  the door on an idle fleet. Waiting only adds time, so the best recent time is a far steadier estimate.
- Scoring a sandbox's runs as they ended was a trap. A sandbox that gets no new work shows only its longest
  runs, so it looks slow and gets no new work. Healthy sandboxes were shunned until 15% of short steps were
  late. Each run is now scored at a time that is fixed when it starts.

## What is left

`trace` has a slowdown p99 near 2.7 that no ranking removes. Its worst turns are one call of 1 to 6 s, on a
chat of 100,000 tokens or more, after a pause of 4 to 20 minutes. The sessions hold about 1.8 times what the
caches do, and a pause's length is hardly predictable. Only a second tier of cache would help.
