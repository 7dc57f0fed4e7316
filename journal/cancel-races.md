# An outcome that counts without its agent waits until that agent has caught up

## The problem

A tester's agents called an object's appending method under `asyncio.timeout`, with no fault. In 3 of 14 objects the final state held an item whose call had raised `TimeoutError`.

An agent cancels a call in reaction to an entry of its journal: a timer, a sibling's failure, its own cancellation. The host hears of the cancel only after that entry has committed and the agent has run. A result that arrives in between is committed behind it. The agent then ignores that result, which is enough for a chat and for an object of its own, since the agent carries their state.

Two outcomes count whether or not the agent takes them. A lent object's state is kept by the host, and an answer to a question is confirmed to its sender. The second was a listed limit, and nobody had seen that both are one bug.

A sweep of deadlines round a 50 ms call, 80 calls on each of 7 objects, on real processes with three ledger members and a busy machine (one run each):

| | objects with a write that nobody got | such writes |
|---|---|---|
| 0.4.0, which cannot lend an object (two runs) | 0 of 14 | 0 |
| Before, the agent's own object | 0 of 7 | 0 |
| Before, a lent object | 7 of 7 | 167 |
| After, either | 0 of 14 | 0 |

The tester's script is lost, so I cannot be sure that its objects were lent. No sweep showed the fault in one that was not. In simulation every form of cancellation showed it: `timeout`, `wait_for`, `TaskGroup`, `task.cancel`, and the cancel of a child or of a session.

## The options

Only the last was built.

| design | why not |
|---|---|
| The agent cannot cancel such a call once it is out, and waits for the host's verdict | If the result wins, either the task loses its cancellation or it loses the result. It also changes the loop's rules |
| Commit the state as tentative, and add a record that undoes it | It delays no result, but every lent object keeps two snapshots and two sets of files, or pays a second record for each call. Answers need another record |
| Propose it only when the agent has had every earlier entry, and still wants it | Chosen. Nothing stored changes, and every journal replays as before |

The entry then directly follows what the agent is known to have seen, so the agent is sure to take it. The loop runs a result's callbacks before any timer, so a timeout that is due at the same moment does not take it away. If the agent has cancelled by then, the call is settled as cancelled, as if the result had come later.

An agent with many calls out might never be up to date, so its later outcomes queue behind the one that waits. Events, messages and its cancellation do not queue: events keep their order across agents, and a client is told that the other two are stored.

## What it costs

Nothing for an agent that has no other entry under way. Otherwise the result waits for one commit and one step of the agent, and so do the outcomes behind it. An answer takes one more commit before it is confirmed.

## Two relatives

- A result can pass its check on the sandbox and fail in the agent, as a `FilePath` would. That call failed although a lent object had kept it. The session now parks.
- In a rehearsal, a method that swallowed its `CancelledError` left its write in a lent object.

## What stays

A timeout round several calls cancels only those that have not ended, as in asyncio. `future.cancelled()` tells which. A class with `on_failure="keep"` keeps what a cancelled call did, by its own choice.

The tests are in `tests/host/test_cancel_races.py`. Of the first 24, 19 failed before the fix.
