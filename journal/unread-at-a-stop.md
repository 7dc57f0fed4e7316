# Counting unread messages when an agent stops

An agent reports its unread messages after each whole step. A tester found that a message which arrived in the step that parked was in nobody's count,
so a closed session showed none unread. Tests of its neighbours found three more ways: a restart whose next run parks at once, a close that commits
together with a message, and a replay that parks early, which had cleared the stored count.

**Not built: send the count with the park.** It is the obvious fix, but a worker that has died cannot send one, and a close or a strayed replay never runs the step.

**Chosen: the host works it out** (`host/core/unread.py`). Only the first agent receives, and it asks for one message at a time. So the host adds the message that it
has handed out and had no report on, or takes those that a restart handed on, or keeps the count from before the replay. A step pays nothing, and a message one assignment.

The count is not stored with each step. If a replay parks before a message that came after the session's row was stored, the host cannot know whether that was read.
It counts one, since a false alarm costs less than a message that is never reported.
