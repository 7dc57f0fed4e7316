# Files by reference

## The problem

A screenshot of 1.5 MB went through the journal, the worker's pipe and the chat as base64. So a chat ended at its 23rd, each waking read them all again, and a session that took results of 4 MB was full after 64. The gateway refused a request at its 12th.

## The design

A `stoker.File` is [a kept name](checkpoints.md) whose manifest holds one file. So uploads, downloads, quotas, sweeps, moves and backups needed nothing new.

**A tool's file commits in its call's entry** (`Holds.files`). The worker hands the bytes to its node with the result. The node stores them, and only then reports the result. A separate `Kept` record ahead of the entry would have needed no new field. But a cancelled call would then leave a name that its agent never learns, and a result that is delivered twice would name its blobs twice.

**`File.save` and `File.read` are not async.** A tool that is a plain `def` cannot await, and its worker reads nothing from its node while it runs. So the files among a call's arguments are fetched before it starts, and those that it saves are stored after it ends. The price is a limit of 30 MiB each way, so that a result with its value, its snapshot and its files fits one frame.

**The host turns names into manifests,** from its own session's history, each time that it sends a step. No value holds a blob's name, so a forged `File` can reach only what its session keeps anyway. In a message a file is the object `{"$file": NAME, ...}`, in the place of a string. Text cannot forge that, since JSON escapes its quotes. The host searches only the messages that a chat has gained since its last call.

**A future is a file by its type, and not by its JSON.** Otherwise any tool that passes on a dict from the web could attach one of the session's files.

**The value holds its bytes' SHA-256, and whoever hands them over checks it.** At first it held only the name, and a name can move. So a second upload under one name changed the picture in a chat's earlier messages, with no error. `keep`, a checkpoint under that name, or a drop and a new upload did the same. The check is in `File.read` and in the node's filling of a prompt, so it covers every way in which a name moves. The node's cache has the digest in its key, and so hashes a file once. A tool's file has the digest in its name too, so no save can move an earlier one's name.

I weighed two other fixes, and built neither. To keep the old bytes under a second, hidden name would make each upload of `screen` take one of the session's 1,000 names, which `drop` would not free. To put the manifest in the value would fail a file whose same bytes were uploaded again. The digest is SHA-256 and not the faster XXH3, since a client that has only `curl` must be able to write it. It has no default, because a value without it could not be checked.

**A file's checkpoint has the digest too, and so does the name of its manifest.** A fork after a second upload got the new bytes, and the old value's `drop` deleted them. A check in the sandbox would have covered only forks. A digest in the `Kept` record would have had to pass through rows, pins, links and the answers of other cells. The manifest's name already goes to all of those, so its label now ends with 96 bits of the digest. The host computes that as an upload's parts come, and reads the earlier parts again only after a takeover.

**A drop waits for the earlier calls that may need the file.** The agent knows which were given it, directly or through a future, and so the rule is the same in every replay. To wait for all earlier calls was simpler, but an awaited drop would then stand behind an unrelated test run, or for ever behind a child that never ends. Every earlier call of a model, and every child that was given a chat, does count, because a worker may have dropped a chat's messages, and to look would cost a replay.

**`__init__` gets its files whenever it may run.** The host cannot know whether a sandbox still has the object. But one that has not must ask for the state, so the files go with every call that has a state or is the first.

**Files in a list, or in a `Message`'s content, become parts.** They went to the model as the JSON of their references. A future's list is read again from its committed JSON, since the agent may change its own copy before the message is finished.

**The node fills the messages in before the driver sees the step** (`control/attaching.py`). My first version did it at each of the driver's five calls of the engine. Any new call would have sent the marker to a server. A chat with files is never warmed, for the same reason.

**The gateway has no references.** Its client sends every image with every request, and an unkeyed request is stored nowhere. So its limit simply rose to what one frame carries.

**A request with a key has the same limit.** I expected to have to turn its pictures into files. But it was already stored in parts of 1 MiB, and only as far as the agent lacked it, so its limit of 16 MiB protected nothing. One trap remained: the agent sheds its history at 32 MiB, after which the client's next request is stored whole. A longer chat would have been stored again at every turn, so that threshold now grows with the chat.

## Figures

These are single runs of real processes, on four cores of a busy machine, with a model that answers at once.

| | Before | Now |
|---|---|---|
| A chat that takes a screenshot of 1.5 MB at each turn | `TooLarge` at the 23rd | The 10th turn took 0.27 s, and the 40th 0.86 s |
| The same through `/v1/messages` | 413 at the 12th | 0.26 s, and 0.75 s |
| An agent that never restarts, with results of 4 MB | Full after 256 MiB | 78 results as files, 312 MB |

The time grows because the server is sent every image again, which is 80 MB at the 40th.

`benchmarks/screenshots.py` later ran all three ways on a replicated cluster, with pictures of 1.5 MB as base64. It checks each answer against a digest of every picture, and kills both hosts after turn 30. This is one run on three cores:

| Seconds | Turn 10 | Turn 31 | Turn 40 |
|---|---|---|---|
| An agent, with `stoker.File` | 0.11 | 0.37 | 0.41 |
| The gateway | 0.12 | 0.73 | 0.48 |
| The gateway, with keys | 0.27 | 1.00 | 0.92 |

## What is left

- A gateway request with an idempotency key keeps its pictures in its session's journal, so a takeover replays them.
- A result that an agent reads is still in its journal, which may have 256 MiB. A replay needs it, so that limit also bounds the time to wake.
- The policy sizes a prompt by its bytes, which leave its files out. It learns the true size from the first reply.
- A framework's own image types are not turned into files, and an MCP tool's images are still not shown.
