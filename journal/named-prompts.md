# Changing a prompt under live sessions

**The problem.** A trial as a new user changed one character of a system prompt, and every live session parked. A journal holds a fingerprint of each model call, which covers all its messages. Teams change prompts daily, and their sessions live for weeks.

The fingerprint is also what stops a replay from handing a recorded answer to another call. Any fix has to keep that.

| Option | Why not, or why |
|---|---|
| Leave all text out of a model call's fingerprint | Two asks that a deploy swaps would swap their answers silently |
| Leave only system messages out | The same for a critic and a fan that differ only in their instructions, and data in a system message would go unchecked |
| Store each prompt's text in the journal when it is used | Each agent would store a copy. And a chat would keep its old system message for life, so the session would never get the new one |
| Let the agent hold a marker, which is replaced as the request is sent | It survives f-strings. But a user could type the marker to pull a prompt into the chat, and `emit` would show it |
| **Name the prompt, and fingerprint the name and its values** | Chosen. The author says which texts are the same question, and all else is checked as before |

None of the others was built: each has a counter-example that needs no measurement.

**How.** `Prompt` is a `str`. A chat that holds one keeps a second chain of digests, with a mark in place of each such message. The mark begins with a zero byte, which no message can, so no user's text equals it. Chats with no prompt keep no second chain. A chat that is passed to another agent holds names, or that call's arguments would change with the words.

**`was=`** came from asking how a live session gets its first named prompt. My first idea was to accept either fingerprint, by name or by text. That fails as soon as two prompts are named in different deploys. Using the old text itself as the mark gives exactly the old fingerprint, under every version of the loop's rules, with no second comparison.

**Frameworks** turn instructions into plain JSON before Stoker sees them, so there a system message is known by its words. Users' messages are not, or a user who typed a prompt's words would park their own session at its next edit.

**Tools' descriptions** needed no work. I had expected to add them, but fingerprints already hold only an outline of each schema. A test now pins that.

**Versions.** A session now moves to the newest version when its first agent restarts. The arguments are checked as a client's would be, so a field that the new version lacks keeps the session where it is, instead of being dropped. The check runs in the agent's worker, since it may run users' validators.
