# A bug parks a conversation

## The problem

One uncaught exception ended a session that had lived for months, and deleted its workspace. No deploy could bring it back, because its failure was stored.

## The rule

Once a session [has rested](record-of-rest.md), an exception that escapes its first agent parks it. `stoker.Fail` ends it on purpose. A session that has never rested is a request, whose caller is waiting for an answer, and it fails as before.

**The host decides, and the agent's loop does not.** The run only reports that it ended in a bug. Whether the session has rested is in the history, and can differ between two sessions with equal journals. A loop that knew it would not be a function of its journal.

**The failing step has no effect.** The host parks in place of that step, so none of its calls or events is stored. The journal then ends where the bug began, and a fix may do anything from there. What a `finally` block did in earlier steps is committed, and a fix must repeat it.

## Abandoning a turn

If no code fits the journal, an operator abandons the turn (`host/core/abandoning.py`). That is stored as one more restart, with the last one's arguments, so nothing new has to replay it. Chats go back, since they are arguments. Carried objects do not, since their calls have happened.

The run's first message is dropped even if it was never read. It began the turn, and would most likely meet the same bug. The abandoned run's open calls are in no journal, so the next run skips a million numbers, lest a late answer be taken for its own.

An agent that has had several messages and has never restarted is refused. Its last restart is its first line, so all its turns would go.

## A new version

A session that is parked with nothing but messages in its journal may take a new version, as one that has done nothing may. Otherwise a bad deploy that raises at the first line after `receive` could be mended only under the same version's name.

## What is left

A turn can be abandoned only back to a restart. To go back to the last rest would serve agents that never restart, but needs a journal that can be cut while its events stay.
