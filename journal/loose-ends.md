# Unread messages and unhandled failures in the status

**The problem.** A session could end with a message that nobody read, or run for ever with a failed call that nobody awaited, and show
neither. Only the agent's loop knows of both, and it is gone a minute after the session begins to wait.

**The design.** Each run reports them as it goes, and the host keeps them in three places, by how long they must last.

| whose | where | why |
|---|---|---|
| A live run's | In memory, and in the row | A replay works them out again, so they need no record and cost a step no write |
| An ended run's | A `Left` record before its end | Its journal is dropped with that end |
| Messages that no run was given | The inbox, as before | |

`Left` and the end can land in different commits, and a takeover between them writes `Left` again. So it is held by agent, and added to
the total only when the end commits. Adding it at once would have counted twice.

Replaying a session whenever its status is asked for was the other option. It was not built, since a listing would replay every session.
Rows are all in memory, so a status keeps ten failures of 300 characters.

The metrics are gauges of sessions. A counter of failures would count each again at every replay, and would count those that are
awaited a moment later.

This replaced a flag that a receive carried to say that its agent held a message. Format 3's rows still have it, and it is read as one
unread message, so such a session is still never closed as idle.
