# Dropping events

## The problem

`stoker.restart` sheds a journal, but events stayed, so a session that ran for long enough reached its 256 MiB and failed.

| Option | Why not |
|---|---|
| Drop the oldest when the session is full | A slow reader would lose confirmed events in silence |
| Drop what any reader has passed | A second reader, or one that crashed before it acted, would lose them |
| Keep events outside the limit, in blobs that are not loaded | The disk would fill instead |
| **The client says how far it has read** | Chosen. Only it knows |

## Details that mattered

- A read from before the dropped point is a conflict that names the cursor to use. Starting at the first kept event would hide a gap. Only `stoker follow` without `--after` starts there.
- **A wrong guess:** that events were all that grew. Each message's id is kept to recognise repeats, at 96 bytes, so 2.8 million messages would still end the session. A drop therefore also forgets all but the last 10,000 ids. A session that never drops forgets none.
- No record may follow a session's end, and a client that reads and drops in a loop should not fail on its last event. So a drop on an ended session does nothing, and its status shows that.
