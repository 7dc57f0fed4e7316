# A question is an event whose call stays open

## The problem

A model that built a coding assistant on 0.4.0 could not let a child agent ask for an approval, since only the first agent receives. Its developers became plain coroutines behind a hand-written router. The documented pattern, an `emit` and then a `receive`, also had a real hazard: an answer that came after its timeout went to the next receive, so a late "yes" could approve the next command.

## The options

These were compared on paper. Only the last was built.

| design | why not |
|---|---|
| Let any agent receive | Nothing says which agent a message is for. The rule of one open receive would have to span agents, whose order a replay does not repeat. |
| Build the router in: answers are tagged messages that the first agent's inbox forwards | It needs calls from a parent to a running child, and an inbox that is read while the agent has no receive open. A wrong type would be found only after the answer was confirmed. |
| An `emit`, and a second call that waits | There are two records, so a client can see a question that cannot be answered yet. |
| One call. Its event is stored with the answer's schema, and the answer is that call's entry | Chosen. |

The answer never passes through the inbox, so the contract on receives is untouched. The event's number is the question's name, so cursors, failover, polls and streams needed no change. An answer's digest is kept among the message ids, which makes a repeat harmless with no id from the client. The type is checked by the agent's own run, by the path that checks messages.

The host stores the call's fingerprint with the question. If a deploy asks something else in the same place, the old question is withdrawn and a new one is asked. So an approval never reaches another question.

## What it does not do

An answer and its question's timeout can commit together. If the timer is first, the client is told that its answer is durable, and the agent never reads it. To close that gap, an answer would have to wait until its agent had nothing in flight, which a busy agent may never reach. The manual states it.

An answer begins a new turn, as a message does. Otherwise a person's thinking time would count as the turn's slowdown, and the session could not leave memory.

## Labels and a tool's output

A `label=` option on each call was the first idea. It would have been needed on chats, tools, methods and agents, and could not reach the calls that a framework makes. A context variable, read where every call is made, covers all of them in one line. It is outside the fingerprint, so labels can change in a deploy.

A tool's output takes the path of a model's tokens. Tokens are small and slow, but a tool can print gigabytes. So each call has a token bucket that drops and never waits, and a session's buffer is bounded by characters as well as by pieces.
