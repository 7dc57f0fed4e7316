# Moving a queued step between controllers

## The problem

A host places a step on loads that are up to a quarter of a second old, and cannot know that the steps ahead
of it will run long. Only the controller that holds the queue sees that in time. It must be able to hand the
step to a peer without asking anyone, over a network that loses, repeats and reorders, while the step may be
cancelled and its shard may change owner.

Safety does not rest on this: the first result to commit wins. What a bad protocol costs is a body that runs
twice, or a step that nobody holds for the two seconds that reconciliation takes.

## The protocol

The holder takes the step out of its queue and sends `Offer`. It starts the step again only on a decline. On an
accept it forgets the step. After 0.5 s of silence it returns the step to the host, and leaves that peer alone for
5 s. Both ends tell the host `Moved`, so one lost message costs nothing.

## Decisions

These were settled by reasoning and by the forced races in `tests/control/test_moves.py`, not by timing rivals.

**An offer is answered at most once, with one number a peer.** "Never start what you offered unless the peer
declined" is not enough. If a peer declines and then accepts a duplicate of the same offer, both run it.

| option | why not |
|---|---|
| Decide each copy afresh | the double start above |
| Remember each answer and repeat it | needs a table with an expiry, and a copy that outlives the expiry brings the bug back |
| Decline any offer at or below the highest seen | worse: a copy of an *accepted* offer whose accept was lost gets a decline, and both run it |
| **Ignore any offer at or below the highest seen** | chosen. An overtaken offer passes for a copy and goes back to the host 0.5 s later. One TCP connection does not reorder, so that needs a reconnect |

**Move numbers are a Lamport clock.** A count kept with the step rises along its path, which the host needs to
order `Moved` messages, but cannot serve as a peer's high-water mark. A count kept by the controller is the
reverse. One clock, raised past each offer that is seen, does both. It restarts at 0 with the process, so offers
and answers name the incarnation. Seeding it from the wall clock instead would have made a skewed peer's numbers
mute a restarted node.

**An offer from before a takeover is declined.** A new owner asks every node what it holds. Without this rule
the target can say "not here", then accept, and the source can then say "not here" too: the step runs twice.
With it, one of the two always claims the step, in all six orders of the two questions and the two messages.

**Two offers of one step that cross are both declined.** After a resend two controllers can hold the same step.
If each accepts the other's offer "because I have it already", each then forgets it, and nobody holds it.

**A cancellation is not forwarded to the peer.** The peer's `Moved` names a key that the host no longer knows, and
reconciliation drops it. Forwarding would also make a controller look like a shard's owner, since the owner is
whoever first shows an epoch.

**An offer carries the whole prompt.** The peer almost never has the chat, and it is about to spend far longer on
the prefill than on the bytes. A `Need` to the host would add a round trip and a third party to the move.

**Peers are neighbours on a ring with geometric strides** (1, 4, 20 and 89 each way, for 400 servers). The relation
is symmetric and needs no agreement: a node with an older membership just hears fewer loads. Plain neighbours
would be one rack or one process, which tend to be busy together.

**A step that the host has sent twice stays put, and only a node in touch with the owner accepts.** The first version
had neither rule, and the simulator found a livelock. A node that its host cannot hear gets no work, so it is the
idlest peer of all. Its peers moved a step to it, the host found the step unclaimed and sent it again, and they moved
it again, every three seconds for ever. The first rule ends the loop whatever the policy does. The second saves the
first three seconds.

**Stateful calls never move.** Their place is a durable binding, and only the host changes that.

## How it was checked

Each race has a named test that carries the messages by hand. A Hypothesis test then lets the network drop, copy
and reorder at will among three controllers, and demands that one attempt starts at most once. In the seeded
trials a policy that offers at random keeps moves going through every other fault: see `simulation.md`.
What moves are *worth* is a question about the policy, and is measured with its other mechanisms.
