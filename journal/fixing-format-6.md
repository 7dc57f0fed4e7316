# Fixing format 6, and trying every earlier one

## The problem

Once a format is released, every later release must open it. The evidence for that is a set of fixtures: whole ledgers, caught in mid-work. But their app dates from format 1. It never restarts with a chat, parks on a bug or keeps a file, and they hold blobs by name and not as a member's disk has them. Recorded as before, format 6's fixtures would have had little of what that format added.

## What was recorded

| Option | Outcome |
|---|---|
| Only the old app, in the new format | Kept, but not enough |
| A backup from a real cluster | It has no frames and no layout of a disk, which is what an upgrade in place reads |
| The simulator's ledger with its three members' disks, and an app that uses the new features | Chosen. It is recorded once with the log in keys, and once in frames |

`tests/formats/disks-*-6.json` have sessions that carry a chat, a directory and a file over restarts, move to a second version, park on a bug, wait on a question, and are in the middle of a rewind. They share a template's bytes through links. Half have been compacted.

I counted the records that a wake applies, and my first recording lacked two things. It had no archived events, since the latest 32 stay with a session. It had no `Saved`, since an idle directory is released about 70 s after its turn. Both are in it now, with `Rested`, `Kept`, `Pinned`, `Upgraded` and `Tallied`.

The fixtures have no framework's history, no workspace with a shell, no joined node and no user's token.

## Earlier formats, on real processes

Each earlier release was installed, and ran a replicated cluster with 15 sessions of five kinds. `tests/formats/upgrade_trial.py` then upgraded it under load, with three chats through the gateway beside them, and checked every answer. It never used to restore the old release's backup, so it now ends with that.

| Format | Release | Its data and live sessions | Its backup | Parked once, as `upgrade check` foresaw |
|---|---|---|---|---|
| 1 | `49cc7dd` | Whole | Whole | 3, with no check beforehand |
| 2 | `7b4c84e` | Whole | Whole | 1 |
| 3 | `a4e09b4` | Whole | Whole | 2 |
| 4 | `68418f47` | Whole | Whole | 0 |
| 5 | `7dfec32f` | Whole | Whole | 0 |
| 5 | `51adda3d` | Whole | Whole | 0 |

The parked ones were running when the old nodes stopped, and went on after `stoker resume`, as the manual says. The last row is from the final code, and the others from a few small fixes before it.

The trial cannot drive the two oldest releases as it stands, since today's client cannot talk to their hosts. For format 2 I made the client send plain JSON. For format 1 the old release's own client filled the cluster, whose nodes were then killed, so that upgrade was not under load.

## Programs written for 0.5.0

The examples of that release's manual were run on this code, by that release's own tests. All 30 passed. So did 36 of its 37 tests of rehearsals and of its coding example. The other expects one agent's `cd` to move another's shell, and the changelog has that step.
