# Long chats on model nodes

[A rehearsal with chats of 2 MB](production-on-machines.md#a-rehearsal-with-sessions-of-2-mb) found two costs. Model nodes held 34 GB after 8,600 chats, which would be 160 GB for 40,000. And they limited the preparation to 28 chats a second.

## Memory

A controller remembers each chat so that a host need send only what is new. Its bound was ten bytes for each token of the engine's cache, which is no bound when the caches hold every chat. Forgetting a chat did not even free it, since the scheduler keeps the transcript of whatever it believes to be cached.

Four users in five are thinking, for 26 minutes on average. Their text is worth one resend at the next turn, which is 40 MB a second for a whole cell, and the chance to refresh their caches.

| Option | Verdict |
|---|---|
| A fixed bound for each node | No. A node with many servers would forget working chats, and get 2 MB again at every step |
| Compress the chats that rest | No. It keeps refreshes, but saves only three quarters, and holds the loop for milliseconds at each end of a turn |
| **Past 64 MiB for a server, keep only the chats of the last two minutes** | Chosen |

A forgotten chat's messages are now emptied, and its digests and sizes stay for the scheduler. A cell of 400 servers holds at most 27 GB, unless its working chats alone are more. That is by arithmetic and a unit test, and was not measured on a cell. A server with less than 64 MiB of chats, which is 16 million tokens, behaves as before. Past that, a resting chat is no longer refreshed.

## CPU

`benchmarks/engine_calls.py`, on a busy machine:

| A call | The model node, µs | The stand-in |
|---|---|---|
| 2 KB | 76 | 109 |
| 80 KB | 110 | 230 |
| 80 KB, streamed | 632 | 711 |
| 2 MB | 1,399 | 2,813 |
| 2 MB, streamed, with an echo of 500,000 ids | 3,663 | 5,594 |

**The model node does not parse the chat.** It joins messages that are already encoded, and writes them. In the streamed call of 2 MB, 47% of its time is the kernel and 13% copies. A profile from a real preparation agrees: 8% is the join, 11% the first write, and 31% the loop with its reads and further writes.

I changed nothing here. The chat API takes the whole chat with each call, and vLLM echoes the whole prompt's ids to whoever asks for a reply's. Leaving out the join would save at most 8%. Discarding the echo unread in the kernel would save its copies, but a proxy may put other events in the same chunk.
