# Cancellation as in asyncio

## The problem

Release 0.4.0 promised that a cancelled agent starts no new work, except work that is tied to its clean-up. It found the ties in bytecode
and on the heap. Six known issues remained: hangs, lost work, and calls that started all the same. `open-clean-up.md` has the attempts.
The cause is that `finally: await log(); task.cancel()` is both a way to stop a task and a way to give it time.

## Options

| Option | Result |
|---|---|
| Hold background tasks until the clean-up needs them | Tried and mended four times. Each version dropped work in silence |
| Exactly `asyncio.run` | It cancels a clean-up a second time, so `gather(quick(), careful())` cuts `careful` short |
| **asyncio until the function ends. Then, whenever no task is being cancelled, cancel all that are left** | 900 random cancelled programs make the same calls at the same times as on plain asyncio until their function ends. 300 random trees of tasks finish every clean-up |

The price is that a background task can start `deploy` during a clean-up, unless it is in a `TaskGroup`. A session that began under rules 3
may count on the old promise, so such a call parks it until someone resumes it.

CPU µs for each entry, for the loop alone, in three alternating runs on a busy machine:

| | 0.4.0 | now |
|---|---|---|
| an agent of one call | 80, 128, 92 | 64, 63, 70 |
| the same, with ten leftover tasks | 600, 878, 561 | 200, 200, 199 |
| calls inside an `asynccontextmanager`, with 1,000 records in memory | 96, 148, 101 | 24, 27, 28 |

## What can no longer be decided is listed

Without a walk of the heap, the loop cannot know that a failure will never be handled, or that a generator will never be resumed. Both wait
for the agent's end, and the status lists them until then. It also lists a leftover task that ended with a second `CancelledError`. That
fails nothing, since `finally: child.cancel(); await child` ends in the same way.

A dropped generator is the real loss. One that holds a lock hangs an agent that also has a receive open, where 0.4.0 and asyncio close it.
Closing it when its reference count falls to zero was considered and not built. If cyclic garbage also refers to it, that moment depends on
the collector, and a sound agent would stray from its journal. So the count is used only to list it.

## What went wrong on the way

- A leftover's `TaskGroup` cancels its children again after Stoker has, which cut 10 of 200 trees short. A leftover now ignores the first
  later `cancel` from another task.
- I took `cancelling() > 0` to mean that a task is cleaning up. Before Python 3.13, a `TaskGroup` whose task fails while the block is being
  left never calls `uncancel`. A background task that had outlived such a group would never be cancelled, so those cancels are counted apart.
- The prototype gave the loop a `get_task_factory`, and a cancelled anyio task group then seemed to replay. That was luck. anyio keeps its
  scopes in a set, and of 200 runs, 101 cancelled two tasks in one order and 99 in the other. Such groups are refused again, with the fix.
- A cancelled anyio scope cancels its task again at every turn of the loop, so around an `asyncio.TaskGroup` that cleans up, the loop never
  rests and the session parks. Yielding to the next entry after a fixed number of turns would replay, but was not built. It would stall a
  sound long computation until some call ends, and with an alarm to prevent that, an endless spin would fill its journal and never park.

## Checking a fan-out

Work on values had 40 s for a whole step, so eight calls with one large value could park their agent. An allowance for each value would let
a loop that only decodes, or only emits, run almost for ever. The allowance is now renewed when it runs out, if a call has come of it since.

anyio's task groups and its spinning scope have since been settled: see `anyio-in-agents.md`.
