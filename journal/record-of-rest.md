# A record of rest

## The problem

A deploy can change what an agent does after its last stored entry. If the session was waiting, a replay that now ends it or starts a call is wrong, and must park. So a host has to know that the session *was* waiting, and nothing recorded that. Six markers stood in for it: the row's state, two fields of the timeline's record, one of `Replayed`, and two of an event. The timeline's record came a second after the turn. So a host that was killed within that second, after a turn that ended in an awaited event, a tool's result or nothing at all, left a session that a client had seen waiting and that new code could end.

## The rule

**A session is shown as waiting only once a `Rested` record has committed.** The record is proposed whenever a session has nothing left to do and its history does not already say so. Any entry, event or restart ends the rest. It also holds the unread messages and the unhandled failures, which a host whose replay stalls or parks cannot work out.

It needed no new state. A proposed record already makes a session `working`, so the status is right by itself. The trial patch had instead hidden the state in the view, while the timeline's record was on its way. That leaves rows, listings and metrics saying `waiting` too early, and stores nothing while a tenant is paused.

## What went, and what stayed

| Marker | Now |
|---|---|
| `Traced.at_rest`, `Replayed.rested_at` | Never written. Older ones are read into `History.at_rest` |
| `Traced.all_read` | Neither written nor read |
| The row's state | Counts only for a session that has no `Rested`, which gets one as it wakes |
| `EventEmitted.waited_at` | **Kept** |
| `EventEmitted.all_read` | **Kept** |

The plan was to delete all six. The last two are not guesses at rest, though. Each is an exact fact about the moment of an event, and a client sees the event one commit before the rest. Without `waited_at`, a host that is killed between the two lets new code end a session whose user has the answer, which is [a bug that was fixed](bugs/a-deploy-ends-a-session-just-after-a-turn.md). Without `all_read`, a message that was answered in the middle of a long turn counts as unread after a takeover. They cost two bytes an event and about 30 lines. I judged this by reading, and did not run the tests without them.

Letting `Rested` ride in the event's own commit would replace them, but the worker would have to prove that nothing waits for the event. A conversation that restarts at each turn rests only after its restart, so it would gain nothing.

## What it costs

A turn has one more small record, usually in a commit of its own. In `tests/host/test_budgets.py`, whose turns have 20 steps, a step went from 13,111 to 13,214 bytecodes with 2 tenants, and from 13,956 to 14,176 with 2,000. That passed the test's budget of 14,000, which I raised to 14,500. The answer's event does not wait for the record. Gateway sessions write none, since no deploy changes their agent.

Storing the timeline in the same commit would have deleted its timer. It was left, because a session with many quick turns would then compress and store its spans at each one, and not once a second.

## What is left

A kill between an awaited event and the rest still lets new code take that step. No client has seen the session waiting then, and its ledger is the same as if the step had never run.

In the middle of a turn, failures and unread messages since the last rest are still known only to a replay. The three tests of that in `tests/known` now lose their host in mid-turn. Their old forms pass, and `tests/host/test_rest.py` covers them.
