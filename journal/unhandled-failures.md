# Failures that nobody handles

## The problem

The manual's own `take_notes` makes three writes and awaits the last. When the second answer failed, its note was never written, a line
went to the host's log, and the session ended `done` with the result 2. Only a failed `emit` failed its agent.

Two kinds of program pull against each other. One makes its calls first and awaits each later in `try`, perhaps after waiting for a
message. The other never ends, and throws its futures away.

## When to fail the agent

| option | makes calls, awaits them later | never ends | replays alike |
|---|---|---|---|
| at once, unless something waits for the call | **breaks** | fails | yes |
| when the agent returns or restarts | works | **loses the failure** | yes |
| that, and whenever it waits for a message | **breaks** if it holds a call across the wait | fails | yes |
| when the future is finalised, as asyncio logs it | works | fails | **no**: a future in a cycle goes when the collector runs |
| when nothing of the agent leads to the future (chosen) | works | fails | yes |

I ruled out the first four by these cases, and did not build them. `tests/workflow/test_unhandled.py` has each case.

The chosen one walks references from the agent's tasks, timers and open calls. It stops at modules, classes, globals, frames and loops,
so its answer follows from the agent's code and journal alone. It runs only while some failure is unhandled.

## What counts as one failure

A call that fails because its dependency did shares that failure. So `await a; await b` in one `try`, where `b` took `a`, is handled though
`b` is never awaited. A call that is made on a failure that the agent has already seen is a new one, or a poisoned chat would swallow
every later call. A cancellation on purpose is handled in the same way.

Tasks count too: otherwise `create_task` around a call would hide its failure. A future that the agent made and failed itself does not.

## Cost

CPU time for each entry, driving one agent by hand, best of 7 runs, three times over on a busy machine:

| | 0.3.0 | now |
|---|---|---|
| 20,000 steps that succeed | 8.2 to 14.0 µs | 8.6 to 13.4 µs |
| 9,999 calls that fail in reverse order and are all held | 7 to 10 µs | 26 to 29 µs |

## What I got wrong

- The first spacing between searches counted only the open calls. As a fan-out drained, every 16th entry walked 10,000 failures, and
  the second row was 158 to 301 µs. The gap now counts the failures too.
- I failed the agent with no search once it had no task left. But `gather(return_exceptions=True)` reads its futures only when the last
  ends, so an ignored failure failed an agent that had returned.
- The walk first skipped whatever the collector does not track. A collection stops tracking a tuple that holds only a `gc=False` struct,
  so the answer did depend on it. A run on Python 3.14, which does that sooner, showed this.

## Left

An agent that keeps a failed future for ever and never ends is never failed, since it could still await it. If its session is closed or
expires first, the failure shows only on the step's timeline.

The analysis of live variables that frees unread messages does not help. In `saves.append(archive(...))` the list stays live, and an
agent that gathers it on some later message is in the same state. For a dead variable it would work, but it would fail
`try: await a; await b; except: await undo()` for `b` in the middle of `undo`. Neither was built.

## Callbacks and leftover tasks

A callback's exception was only logged, so `add_done_callback(lambda f: f.result())` counted as handling a failure and then lost it. It now
fails the agent. A `CancelledError` does not, since the agent or its own end asked for that.

Cancelling a leftover task also cancelled a call that it only watched. Running every call to its end would hang an agent whose background
task waits on a call that never ends, so a task still takes its own calls with it. For the others, refusing the cancellation would not do:
asyncio would wake the task later, read the failure, and replace it with the cancellation. So the future is cancelled, and the call goes on
with a new one that nobody holds.

**Since then** the search of the heap is gone. A failure is listed in the status until its agent ends: see [cancellation-like-asyncio.md](cancellation-like-asyncio.md).
