# Who gets the next slot

## The problem

The old queues had five kinds of record, a model of the words in a call's arguments, lent slots and four timers, and three known issues between them.
Each rule answered one case, and no user could predict the sum.

## The design

Both pools now share two rules.

1. Calls go by deadline, and each quarter of the slots that a call's tenant or session holds sets it back 60 s. The deadline is a long tool's slack, or else its arrival.
2. Up to a quarter of the slots are kept for short calls. Those who are within their share may use them too.

A call is short if it says so, or if its session's calls of that name have taken at most 2 s on average.

These other orders were rejected on paper, against the old tests' cases:

| Order | Why not |
|---|---|
| Fewest slots held first, strictly | A session that keeps a server running never gets a second slot |
| A setback by calls outstanding, fixed on arrival | One heap would do, but of two backlogs the smaller takes everything |
| Fair queueing by virtual time | It leaves no room for slack, which is the whole gain on `head-of-line` |
| A setback with plain ageing | An old enough backlog passes everyone. So a backlog that is being served does not age |

## Results

`head-of-line` in the rig, at scale 0.02 on seed 1, with no gate or door. Cells are slowdown p99 / short steps.

| old queues | new | new, with no moves |
|---|---|---|
| 1.49 / 1.87 | 1.27 / 1.80 | 1.35 / 2.10 |

The longest stall rose from 21 to 170 s: a session with much slack now waits for it, where the old rule gave it a slot after 5 s.

## What it costs

A program whose one tool runs both `cat` and `pytest` must now declare which is which. Undeclared, its short calls took 20 and 61 times their service time in two tests that the word model passed.
They are in `tests/known/test_fairness.py`. A tenant that asks for 20 of 16 slots with short calls now gets half of them beside another's long calls, where it had three quarters.

## A decision's time

`python benchmarks/local_decisions.py`, on a machine with a load of 48 on 32 cores. Cells are microseconds at p50 / p99, and the target is 100 at p99.

| pending on one instance | sandbox | model server |
|---|---|---|
| 30 | 4 / 16 | 29 / **114** |
| 460 | 19 / 67 | 51 / **195** |

A model server also ranks its chats every 2 s, which takes 1 to 2 ms.
