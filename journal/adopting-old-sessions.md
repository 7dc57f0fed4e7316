# Carrying on sessions that an earlier release began

**The problem.** This release keeps no old loop and refuses some old programs, and there is no way back from format 4. A live session must
go on as it would have, or stop and say why.

## A refusal parks

An old session's code never expected a new refusal, and could catch it and go on to another answer. So a sandbox can ask the host to park.
The call gets no entry, and the replay after a resume makes it again. An ordinary parking is not stored, and each takeover replays the
session to learn its reason. That would run the refused call's body at every takeover, so this one writes a `Halted` record.

A cancelled session that parked while it ran used to be ended, since only hopeless causes could do that. A refusal or a second receive in a
`finally` can be mended, and ending the session would have cut its clean-up short. It now stays parked.

## Calls that were in flight

A journal has only the calls that ended. A replay on the new loop can match it and still have other calls out than the old loop had.

| option | verdict |
|---|---|
| Keep the old loops | Not built. They are the code that this release deletes |
| Trust every replay that matches | In the loop's prototype, 51 of 4,000 journals that were cut at random matched and then differed. None of the 51 was plain |
| Park every old session that was not at rest | Not built. In the trial below it would have parked every session that was in use |
| Go on if it was at rest or its replay is plain, and otherwise park once | Built |

Each agent is judged as its replay ends, so a plain agent does not wait for its siblings. The price is that its calls may start, be dropped
when a sibling parks the session, and run again ([since fixed](bugs/an-upgrade-ran-a-call-twice.md)). The `Adopted` record is written with the `Halted` one, since only a resume lifts that.
For a session at rest it is written as it wakes, before a message can make its row out of date. A session that is only read gets no record.
The gateway's agent is exempt: its code is Stoker's own, and its clients cannot resume it.

The first rule counted every agent that had returned as not plain. Under load some child has always just returned, so a return that leaves
nothing behind is now plain. A session that is caught between a cancel and its end still parks, even if it has no clean-up.

`stoker upgrade check` uses the hosts' own code to read a shard, to build each agent's start and to word the reasons. One test requires its
reasons to equal those with which hosts then park the same ledger's sessions.

## Calls that the old loop had already cancelled

0.4.0 cancelled a stopped agent's other calls at once, and today's loop leaves them until its function ends. So an old journal can say that a
call was cancelled while the code still wants it, and that parked the session for good. The audit's upgrade met it in 2 runs of 6.

The first guess was that this needed background tasks, and so was rare. The audit's agent only had `asyncio.wait(children)` before a `finally`.
To measure it, 0.4.0 ran 2,000 random agents with background work and a clean-up. Each journal was cut at a random entry and given to today's loop.

| rule, each added to the last | parked for good | finished with fewer calls than on 0.4.0 |
|---|---|---|
| Such an entry is a mismatch | 871 | |
| The journal stands: cancel the call, and the earlier calls that wait for it | 0 | 34 |
| Cancel the task that awaits it too, so that its own clean-up is not cut short | 0 | 7 |

This applies only under rules 3, to an agent that was cancelled or had failed. Such a session still parks once, to be resumed. After that, 505 of the
2,000 finished more calls than on 0.4.0, as the new contract allows: their cancels had not reached the journal. The one of the seven that was read
also had a background task with a `finally` of its own. Cancelling everything at the stop was not built, since it needs 0.4.0's guesses about which
work a clean-up is tied to.

Of three audit upgrades since, two held. In the third a child had finished just as 0.4.0 cancelled it. The audit's callback saw the cancel before
the upgrade, and the value in the replay, and the session parked to ask. The audit still reports that as two values.

## What was run

`python -m tests.formats.upgrade_trial OLD_STOKER` follows the manual on real processes on one busy machine: three etcd members, two hosts and
two sandbox nodes of 0.4.0, with a mock model whose reply is a checksum of the whole chat. Its 70 sessions use objects, chats, children with
restarts, timers, a queue of messages and the gateway, and ten keep a total in a global, which needs `adopt`. After the switch it restarts each
member on the new release, and kills a host and a sandbox node. Every answer is checked.

| old nodes stopped by | turns before, and in all | wrong or lost | longest turn | parked once |
|---|---|---|---|---|
| SIGTERM | 2,540 and 5,542 | 0 | 10.5 s | 6 |
| SIGKILL | 2,529 and 5,504 | 0 | 11.0 s | 6 |
| SIGTERM | 2,526 and 5,439 | 0 | 12.3 s | 6 |

The six read their messages in another task, and were in use. The check named exactly those from the last backup, and before that the ten
that needed `adopt`. The four like them that were at rest did not park. In the last two runs 0.4.0 then refused the ledger and the new
backup. The first run failed in that step through its own mistake: it gave 0.4.0 the app with `adopt` in it.

The releases of formats 1, 2 and 3 also each ran four of those agents under `stoker up`, with no load. This release carried all of them on, both
from the data folder and from the old release's backup.
