# The upgrade storm, with a control

## The problem

A storm of faults during an upgrade from 0.3.0 once raised thirteen alarms, and no record of that run was found. They could have been wrong answers
that the upgrade caused, or 0.3.0's own faults judged by later promises. The guess was that 0.3.0 had committed cut replies (`whole-replies.md`).

## The run

Twenty-four users send messages, run graphs of tools, call objects, chat and use the gateway, against three ledger members, three hosts, a global
controller, two sandboxes and two mock model servers. Up to two faults at a time kill, pause, cut off or drain nodes, or give a member an old or empty
disk. A checker then reads the record of what clients, tools and mocks saw. The load lasts 100 s, plus the time that the upgrade takes.

After 40 s all nodes but the members stop and start on the new release, and then the members restart in turn. The load goes on, with 0.3.0's client.
The app moves one global onto `self` with `adopt`, and the servers get `engine = "openai"`. A session that parks because an earlier release was
running it is resumed; any other parking is an alarm. The control takes the same seed and the same stop, and starts 0.3.0 again.
A seed fixes the plans and the draws of faults, but not the timing.

Each alarm is dated by its cause: when the mock served the reply, the request was answered, the method began, or the session ended.
Only a cause from before the stop is excused by its date. The others were traced in the record.

| Seed | To | Stop | Replies afterwards | Sessions | Being read at the stop | Faults | Parked and resumed | Alarms | In the control |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 195ad5c | SIGTERM | streamed, trusted | 328 | 19 | 27 | 1 | 458 | 701 |
| 2 | a2d1687 | SIGKILL | streamed, trusted | 342 | 15 | 26 | 0 | 329 | 864 |
| 3 | a2d1687 | SIGTERM | unstreamed, the default | 340 | 15 | 30 | 1 | 318 | 699 |

`stoker upgrade check`, on the backups taken at the stops, named exactly the two sessions that parked.

## Every alarm

Cells sum the three seeds, as before the stop / after it.

| Alarm | Upgrade | Control | Cause |
|---|---|---|---|
| A message's id is used for another body, and is not refused | 700 / 0 | 753 / 810 | 0.3.0 ignored the second body |
| A method sees a wrong global | 201 / 133 | 221 / 403 | 0.3.0 saved no globals, as its manual says |
| An acknowledged message is never received | 30 / 1 | 20 / 17 | 0.3.0 lost a message to a receive that a restart left open |
| A session fails since its event's dependency was cancelled | 26 / 0 | 19 / 15 | 0.3.0 cancelled a call that a leftover task only awaited |
| Such a session is restored from a backup as failed | 13 / 0 | 5 / 1 | The backup is right, and the checker counts the failure twice |
| A cancelled task's clean-up is cut short | 1 / 0 | 0 / 0 | The session ended on 0.3.0, 12 s before the stop |

**The 133 late alarms on a global** are all in objects that 0.3.0 made. Their snapshots never held the global, so `adopt` was given nothing and the list
began empty. Counted from the upgrade, all 158 runs of methods on such objects saw exactly the calls committed since. So did all 248 on new objects.

**The late alarm on messages** was dated by its session's end, 8 s after the stop. Its three lost messages were sent 3.5, 3.2 and 0.4 s before the stop, each
during a restart's clean-up, and 0.3.0 had already echoed a later message from the same sender. The messages sent across and after the stop all arrived.

## A guess that this storm could not test

None of the six runs raised an alarm on a reply. The mock broke its streams by closing the connection, which 0.3.0 did notice. So a seventh run (seed 4,
50 s, only chats and the gateway, no control) ended those streams tidily with no finish reason. It raised 28 alarms, all for replies among the 19 such
streams served before the stop. None of the 31 served afterwards was given as an answer, though the streams were trusted.

## What this shows

None of the 1,133 alarms in the four upgrades was caused by the upgrade or by the new release. The original thirteen cannot be identified without their record.
Cut replies explain them only if that mock ended its streams tidily, and 0.3.0 raises several other kinds by itself.

These runs leave out deleted and reused ids, which 0.3.0 lacks, sessions left idle for minutes, several tenants, and upgrades from formats 2 and 3.

## The audit's own upgrade from 0.4.0

The audit's `upgrade` job, with seed 816163519, first broke `right_ending` for 3 of 27 sessions. One had parked at the gate for sessions in mid-work, and two before a background call in a clean-up. Both parks are the contract, and the audit's user had never been taught to resume. It now resumes for those two reasons, and only in an upgrade. Any other park still breaks the check, and the final state must still be the right one. With the same seed, two sessions parked and were resumed, and all 31 checks held. A reviewer found that too loose, so the check also demands that such a session began before the upgrade, and never parks for the same reason after its resume. That a session at rest never parks is left to `tests/host/test_adoption.py`.

Two of six runs broke the check in another way, and this stays open. In each, one agent was in its clean-up at the stop, and 0.4.0 had cancelled its background call. Today's loop leaves that call running, so the replay parks at the cancelled entry, and a resume parks it again. Feeding it the cancellation after a resume would come later than 0.4.0's did, so the rest of the journal need not match. That was not built. The audit does not excuse this park, so its `upgrade` job can fail on it.
