# One open receive

## The problem

Two programs look alike and need opposite answers. One makes a receive, forgets it, and makes another: the next message belongs to the
second. The other makes two and reads both: it belongs to the first. Release 0.4.0 told them apart by reading bytecode and walking the
heap. Four known issues remained, two of them wrong answers, and 555 of 3,000 random careless programs lost a message.

## Options

| Option | Result |
|---|---|
| Better guesses | Each earlier fix had added a known issue. Which branch the code will take cannot be known |
| A coroutine like `Queue.get`, run on plain asyncio 3.11, 3.12 and 3.14 | Safe under a timeout. It loses the next message after a failed `gather`, a leftover in `wait` or a timed-out `shield`, so it needs a guard too. It would break every stored session that passes a receive to `wait` or to a call |
| Raise at a second receive | Not built. A retry loop or a framework's tool wrapper would swallow the error |
| **Park at a second receive** | A prototype lost no message in those 3,000 programs: 1,287 were sound, 1,500 parked and 213 failed. None of 1,500 tidy programs parked |

A receive is closed only by something that was seen to happen, so an overlooked case parks. The price is that sound programs with two
open receives park too.

## What it gains

CPU µs for each entry, for the loop alone, in three alternating runs on a busy machine:

| | 0.4.0 | now |
|---|---|---|
| calls one after another | 27, 20, 23 | 27, 20, 20 |
| a receive, then a call | 70, 64, 60 | 34, 28, 36 |
| a receive in `asyncio.wait` | 91, 88, 95 | 44, 40, 36 |

A plain step gains nothing.

## What went wrong on the way

- Open receives must be counted when the loop is idle. A `TaskGroup` and 3.11's `wait_for` pass a cancel on over several callbacks.
- A waking task calls `result()` before it is the current task, and may be about to get `CancelledError` in place of the value.
- A callback or a `TaskGroup` can tell the agent that a message came. Putting that message back would repeat it.
- The prototype served receives again if a cancel came after a restart. It then asked the host twice under one number, and a sound program
  parked. `test_like_asyncio.py` found that once its programs kept the contract. Before, they parked too early to reach it.
- A receive in the `finally` of a restart would wait for ever beside any timer, or time out in silence. In the agent's own task it now parks.

## Older sessions

No old loop is kept. An older journal replays on this one, and parks on a different call, a second receive, or a cancelled entry for a call
that is still wanted. A replay that matches can still differ in the calls that were in flight, so the loop reports `is_plain()`, and the
host parks the others once.

To check that, 0.4.0 ran 6,000 of the agents in `tests/workflow/random_agents.py` under each of its rules. They have clean-ups, cancels and
failures as well as messages. Each journal was replayed here, and the calls out and the ending were compared after every entry.

| Rules | Plain and the same | Plain and different | Not plain, the same | Not plain, different | After a park |
|---|---|---|---|---|---|
| 1 | 17,087 | 0 | 8,956 | 268 | 3,199 |
| 2 | 13,531 | 0 | 9,655 | 1,201 | 3,635 |
| 3 | 13,665 | 0 | 9,321 | 1,379 | 3,711 |

The first 150 of each are a fixture of `test_earlier_rules.py`. At first no ending agent was plain, which would have parked every session
that had a child's result on its way. A return that leaves no task, timer, generator or receive behind now is, and the table includes that.
