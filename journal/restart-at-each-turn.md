# A restart at each turn

## The problem

Over nine turns in ten begin by waking their session, and waking replays from the first line. The manual's cure was `stoker.restart`, but that deleted the workspace, wrote the whole chat again (0.9 MB of blobs a turn at 2 MB), and told the policy that the chat had ended, so the next call sent its controller 2.1 MB. Programs that copied a chat or passed it to children handled its text again at each replayed call, and took time with the square of its length.

The figures are from `benchmarks/conversations/waking.py`: real processes on three cores of a busy machine, one ledger member, a model that answers at once, and medians of five wakings. Every reply is checked against the whole chat.

| 2 MB, a turn that adds 4 KB | Waking, s: before | after | Blobs a turn, KB: before | after | To its controller, KB: before | after |
|---|---|---|---|---|---|---|
| Copies, no restart | 0.60 | 0.15 | | | 2,110 | 8.4 |
| Children, no restart | 7.7 | 0.17 | 2.5 | 2.2 | 2,105 | 4.3 |
| Plain, restarting | 0.071 | 0.039 | 879 | 2.4 | 2,105 | 4.3 |
| Children, restarting | 0.139 | 0.072 | 1,016 | 2.6 | 4,207 | 4.3 |
| The Agents SDK | 0.093 | 0.101 | 992 | 3.1 | 2,105 | 4.2 |
| LangGraph | 0.087 | 0.096 | 865 | 3.0 | 2,105 | 4.2 |
| Pydantic AI | 0.149 | 0.141 | 1,008 | 4.1 | 2,105 | 4.2 |

So a restart was never slow. What it gained is its bytes, its cache and its objects. The frameworks wake no faster than before, because their history is still an argument that they decode and encode whole.

| Target | Seen |
|---|---|
| 2 MB with no restart: 0.25 s | 0.089 to 0.167 s. **0.257 s** if each child returns the chat |
| The same at 20 MB: 1.5 s | Plain 0.52 s, children 1.27 s. Copies were not run, since 5,000 model calls of up to 20 MB take too long to build |
| 2 MB with restarts: 0.15 s | 0.039 to 0.072 s, and 0.096 to 0.141 s in the frameworks |
| The same at 20 MB: 0.3 s | Plain 0.22 s. **Children 0.40 s**, with two model calls. **The frameworks 0.57 to 0.93 s** |
| 15 KB stored for a turn that adds 4 KB | 10.9 KB, as the mean of 200 turns with an eviction after each. That counts the log and blobs, and not the session's row |

## What was built

**A chat among an agent's arguments is a reference.** The JSON holds a key, and the text travels beside it as a `PassedChat`. A worker tells its host "this chat begins with the first N messages of that one" (`Fork`), and the host makes it from its own replica. Copies use the same fork, so they gain in sessions of every rule. References need rules 6, since a child's fingerprint covers its arguments. Nothing is shared between sessions.

**A child that returns its chat sends only what it added.** The result names the chat that it was given and a count. The caller keeps that chat as it was passed, since it may change its own before the child returns. A result that goes straight on to another agent is made whole first.

**A copy's first call names another chat as its source** (`homes.source_at`). Chats by reference had left this as the last place that handled the text: the controller had nearly all of it under the original's name, and was sent 2 MB again. It checks the digest, and asks for the whole chat if that differs. The choice of server is unchanged.

**The key does not depend on a prompt's words.** A fingerprint covers *marks*, a hash chain with each named prompt's name in place of its words, and that chain cannot be made again without the text. A chat that was given by reference therefore takes its marks from its key. They only have to tell one chat from another. The prompts' names and values ride in `Transcript.prompts`, and not in the arguments: an app that formats a prompt for each message would otherwise have had its square law back. A run needs the text only if a prompt was reworded, if the app uses `was=`, or if the agent reads it.

**A restart's record is a patch** (`storage/carried.py`, `storage/patches.py`). A history holds lists of byte strings: the pieces of the arguments, and each chat's messages. The record says which runs of the old lists stay. A reworded system prompt, or a window that slides, costs only what changed.

**An object is carried as a loan to the next run.** Loans already kept an object's state outside any journal. The first restart to carry an object copies its snapshot into the record. A first trial pointed at the journal's entry instead, which made both `_forget` and compaction spare it. One more copy of one snapshot is cheaper than that rule.

**A home is carried by content** (`core/homes.py`). The coding example asks a copy and carries the original, so the chat that was cached is not the one that is carried. The next run's first chat that shares most of the cached text takes over its name.

**A framework's conversation is carried as a chat** beside its own history (`integrations/carrying.py`). That one mechanism keeps its home, and the reasoning and signatures that the framework dropped. Carrying only the chats that a run had used lost the signatures of an agent that skipped a turn, and carrying all never freed a compacted history. So a chat is carried while the arguments hold one of its replies. Its prompts are named afresh by their words. At first they kept their stored names, as in any other chat, and a version that renamed one parked a session for a chat that its author had never seen.

**New code is offered at a run's start**, and no longer judged at the last run's end. So one mechanism serves a restart and a wake. The run reads its arguments under both versions, runs none of the agent's code, and ends in an `Upgraded` record. The offer has the carried snapshots, so a class that cannot load one declines. If the old version is gone, the new one must take the arguments as it would a client's, which refuses dropped fields and changed values. The host then gives up the sandbox, which saves what background jobs wrote. A host may be lost before that, so the sandbox also restores any object that is called under another version.

The first version took the offer and ended the rest in one record. So new code that returned at once ended a waiting session, which the same deploy under the old version's name would have parked. `History.moved_at_rest` now holds such a run to the same trial.

## A framework's history quotes its chat

A sampling profile of a framework's wake had shown no one cause. A trace of single wakes at 20 MB did: the history and the carried chat are the same text, so everything on the way to the worker was done twice. The host also joined the arguments into a third copy.

Now the run looks for each long string of the chat in the restart's arguments, and stores the place in its stead (`encoding/quoting.py`). It compares bytes, so it needs to know nothing of a framework, and a miss only costs space. Pydantic AI's history is JSON within a string, so it is matched with one more level of escapes. The pieces between quotes are stored as strings, since a match may fall anywhere and what is left need not be JSON.

| One wake of the Agents SDK at 20 MB, ms | Before | After |
|---|---|---|
| Fetching and unpacking | 154 | 57 |
| Sending the run to its worker | 27 | 20 |
| Reading the arguments | 55 | 42 |
| Decoding the carried chat | 49 | 46 |
| The message's commit, and finding the chat that a request continues | 22 | 16 |
| The framework's own code | 91 | 53 |
| The model call, of which the test's server takes 34 to 44 | 51 | 64 |
| Encoding the restart's arguments, in the step that emits the answer | 30 | 31 |
| All | 482 | 329 |

The framework's own row did not change, so it shows the noise. Medians of five were 0.57, 0.55 and 0.69 s before for the SDK, LangGraph and Pydantic AI, on four cores, and 0.37, 0.43 and 0.75 s after, on two. Pydantic AI gains nothing in time, since escaping the text again takes the 50 ms that were saved. Finding the quotes takes 50 to 70 ms after the answer, in the worker, and the host's loop is spared about 30.

**The target of 0.3 s is missed by all three, and Pydantic AI cannot meet it:** its own code takes 280 to 540 ms to validate, convert and dump such a history. The other two leave Stoker 90 to 180 ms beside their own code and the model call, and it takes about 210. I looked at comparing encoded messages in place of decoding the chat. That would save 25 ms in this benchmark, which has few replies, and nothing in a real chat, where restoring each reply needs the message before it.

The misses of children were the machine's. On cores of their own, the same code took 0.16 and 0.20 s at 2 MB with no restart, and 0.22 s at 20 MB with restarts.

## A square law that 2 MB had hidden

A child that returns its chat had never been timed at 20 MB. It took **14.5 s** to wake, where 2 MB took 0.17. The parent keeps a copy of the chat as it was passed, and the result is forked from that. The host was told of the copy only as far as it already had the original, and the copy was gone by the time that it could have been sent the rest. So no fork in the chain ever caught up, and each round sent the whole text three times. The copy is now brought up to date as it is made, and the wake takes 1.27 s.

Copies at 20 MB had not been run either. They took 1.24 s on four cores of their own, and 1.9 s beside four other clusters.

## Months in ten minutes

`benchmarks/conversations/months.py` ran one conversation with a workspace for 2,000 turns on two hosts, through 20 deploys that changed its calls, a bad deploy with its rollback, and 25 kills. Every reply, file and event was right, in both of two runs. Storage is bounded only by how often hosts sweep. Each turn rewrites a file of up to 2 MB, and the run replaces its hosts before their first sweep, so its blobs reached 308 MB in a run of 18 minutes and 519 MB in one of 10. Three minutes after the second, they were 2.3 MB.

## Options that lost

- **zstd with the last arguments as its dictionary.** It is one library call and made smaller records (1.1 KB). But it took 10 ms at 2 MB on the host's loop, and loading a session applies every patch since its last rewrite, each of which copies the whole value. Lists of pieces apply without touching the text.
- **A lazy reference that copies no list.** A fork slices two arrays and a list, about 6 ns a message, so a square term remains. It was not worth a second mechanism.

## What is left

- A framework's history of 20 MB [misses its target](#a-frameworks-history-quotes-its-chat).
- A reworded prompt, `was=` and a framework each make the worker fetch a chat's text.
- A change of version ends a workspace's shell and background jobs, since the object is restored under its new class.
