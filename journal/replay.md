# Replay: plain asyncio on a private loop, fed one outcome at a time

Figures are from a shared 32-core machine under other load (load average 15 to 60), Python 3.11.7
unless said. Repeated runs differed by up to 2x, so both medians and best runs are given.

## The problem

An agent must survive its host at one durable write a step, and be written as ordinary async Python.
A host has about 250 us of CPU for a whole no-op step and holds up to 300,000 agents with the garbage
collector mostly off. A takeover replays some 100,000 entries.

## The model

Only outcomes are stored. Calls are made again by running the code, and an entry's fingerprint proves
that it is the same call. The agent gets one entry and runs until nothing is ready, so the journal's
order is the only input: how entries were batched, and when, cannot matter. Whatever follows from the
journal alone (a failed dependency, a call cancelled before the host saw it, an edit to a chat) costs
no entry. Saving a coroutine's stack was never an option: CPython cannot, short of pickling.

## Choices, and what lost

The first three are measured by `python experiments/replay/alternatives.py`.

| choice | chosen | lost | why |
|---|---|---|---|
| resuming an agent | a real asyncio task on its own loop: 3.0 to 4.7 us | driving a bare coroutine: 0.2 to 0.3 us | 1 to 2% of a step's budget buys `gather`, `TaskGroup`, `timeout` and every library built on them. The loser needs its own copy of each |
| finding futures in arguments | the JSON encoder's hook leaves a NUL byte for each, filled in later: 2.6 to 3.1 us, or 54 to 85 us for 1,000 rows | walking the value in Python: 12 to 15 us, or 5 to 10 ms | It also finds futures inside dataclasses, and freezes the arguments at the call, so a later mutation cannot change them |
| timers | one sleep call for the earliest timer, left out when that timer is cancelled: 1,035 entries for 1,000 steps of 2 s, each under `timeout(60)` | a sleep call a timer: 2,000 entries (counted, not built) | A timeout around each step would have doubled the writes. The price is one needless wake |
| who may receive | only the session's first agent | any agent | A message can commit just as its receive is cancelled. The agent keeps it for its next receive, across a restart too. A child that ended would have taken it along |
| saving attributes | a tagged encoding that keeps tuples, sets, bytes and integer keys | JSON | With JSON a tuple becomes a list only after a crash, which no test of the user's would see |

**Values are decoded again when they are encoded**, and compared, so that a value which would change is
refused where it was passed. It doubles the cost for all but plain text, and more for Pydantic: 50,000
records (4.5 MB) take 0.06 s as dataclasses and 0.39 s as models. It was 0.74 s until models with no set
in their schema skipped the sorting that makes sets encode alike in every process.

**A fingerprint's top bits are the call's kind and a hash of its name.** The entry stores no name, yet
a parked session can say "was tool search, but the code now calls model chat".

## Where asyncio is not deterministic

- `wait` returns sets, so tasks and futures hash by order of creation. asyncio keeps every task of the
  process in one set, so the numbers start from a seed of the agent's path: counting from 1 would put
  300,000 tasks in one bucket. The future that `gather` returns is asyncio's own, and hashes as its first child.
- `as_completed` passes its coroutines through a set before starting them, so they start in the order of
  their addresses. The loop notices that caller and starts them in the order given. Patching
  `asyncio.as_completed` would have missed `from asyncio import as_completed`.
- An unfinished async generator is closed whenever it is collected. The loop holds it until the agent ends.
- Python versions. Of 2,000 seeded random agents, all made the same calls on 3.11, 3.12, 3.13 and 3.14. With
  `wait_for` among their constructs, 188 differed between 3.11 and the other three, since 3.12 rewrote it.
  The docs say so, and [review.md](review.md) has more differences. A test pins a digest of 200 such runs, so a change to the loop cannot pass unnoticed.

## What went wrong

**An abandoned agent ran inside another one.** Closing a run cancelled its tasks for eight rounds and left
the rest to the garbage collector. A `finally` block with more awaits than that was resumed later, in the
middle of some other agent's step, and made its calls as that agent. The random replay test found it as a
fingerprint mismatch in an innocent run. A closed run now ends every coroutine before it returns, and
keeps for good any that swallows even `GeneratorExit`. Since then 30,000 random agents have replayed exactly.

**A cancelled timer moved the clock to infinity.** Cancelled alarms were marked by setting their time to
infinity; one that rang anyway became the agent's clock. Found by reading, not by the random test, which
checked only that two runs agreed. Both runs were wrong alike. It now checks the clock too.

**The watchdog.** A thread looks ten times a second and signals the main thread; a step only stores two
attributes, and the thread uses 0.15% of a core. Wall time would park sessions on a paused or starved
machine, so it counts CPU time and ticks spent asleep, each capped at one tick. Three things were missed at first:

- `except BaseException` in a retry loop swallows the interruption for ever. The second one installs a
  trace function, which raises inside the `except` clause.
- Blocking agents come in crowds. Ten of them stalled their neighbours for 3.1 s. Stopping a step at once
  when it is asleep on a line already known to block brought that to 0.6 to 0.85 s.
- Decoding a legal 16 MiB of Pydantic models takes about as long as the limit. A step found in the codec
  gets up to four extensions.

It cannot interrupt one long C call that ignores signals, nor an agent off the main thread.

## Cost

`python benchmarks/replay.py`: CPU for a step with 1 KB values, in runs of 1,000 steps.

| agent | median, 3.11 | best, 3.11 | median, 3.13 |
|---|---|---|---|
| one tool after another | 11.7 us | 8.7 us | 10.5 us |
| a chat | 18.9 us | 10.9 us | 9.4 us |
| a chat feeding a stateful method that returns a dataclass | 24.3 us | 15.9 us | 11.4 us |
| a fan-out of 1,000 | 12.4 us | | 13.5 us |

The aim was 15 us, which the medians of both chat loops miss on 3.11. The profile is flat: no function has over 7%.
The cost does not grow with length (10,000 steps replay in 94 to 258 ms). A waiting agent with a chat, an
object and a 1 KB prompt holds 6.9 KB, closes in 40 us, and leaves nothing for the garbage collector.

`python benchmarks/large_sessions.py`: two hosts and three etcd members, beside eight small sessions.

| | time | the small sessions' worst turn |
|---|---|---|
| 10,000 steps in a row | 52 s | 204 ms |
| its next answer after both hosts are killed (0.95 s for 100 steps) | 1.5 s | 1.5 s |
| a fan-out of 1,000; cancelling one | 0.18 s; 0.19 s | 94 ms; 159 ms |
| a fan-out of 10,000; cancelling one | 2.1 s; 1.0 s | 461 ms; 801 ms |

With the host starting agents 200 at a time, the last row became 1.7 s and 0.9 s, at 339 ms and 420 ms.
An agent's own step cannot be sliced, so the widest fan-out, the longest replay and a message of several MB
of small objects still pause a host for over 100 ms.

## Fine points of parking

The limit of 5 s for a step leaves out Stoker's own work on the agent's values, which may take 40 s more for each call. After a resume, the step that blocked takes the time of the resume, so the timers that it starts last as long as they say.
