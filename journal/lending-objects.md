# Children share an object, and the ledger says whose turn it is

## The problem

An object's state was in its maker's journal, and its maker's loop put its calls in order. So a child agent could not be given a workspace, and an app's parallel developers had to be coroutines of one agent.

## The options

Only the last was built.

| design | cost | why not |
|---|---|---|
| Move it: the snapshot goes in the child's arguments, and comes back with its result | none for a call | One child holds it for its whole life, model calls included, so developers on one checkout run one after another. |
| Copy it for each child | a restore for each child | Nothing can merge two directories or two shells. A user can still do this with git. |
| Share it, ordered only in the host's memory | none | A replay repeats each agent's order, but not the order between agents. A new owner could run B's call first, and then accept the result that the sandbox had kept for A's, which was made from the state before B. |
| Share it, and commit the holder's name before its call is sent | one commit when it changes hands | Chosen. |

A new owner lets the recorded holder go first, and passes the object on only when every agent has replayed. With that one condition removed, 7 of the 16 simulated runs of `test_agents_that_share_an_object_see_one_order_of_calls` failed.

Two agents that alternate at every call took 9.6 ms for a shell command, against 8.1 ms for one agent (`benchmarks/commands.py`). I had expected a whole commit more, which is 7 ms. The likely reason is that one agent makes its next call while the other's runs.

The object is passed by a codec of its own on the agent's parameter, and not as a value. That keeps it out of the general encoder, and makes the rule short: an object goes to a parameter of its class, and nowhere else.

## What went wrong

A child's journal is dropped when it ends, so the newest snapshot is kept beside the journals. I missed that compaction also leaves ended agents' steps out of what it stores. Everything passed until a session was idle for 300 s, left memory and was loaded again: then the object lacked all that the children had done, in 8 of 16 simulated runs. Compaction now keeps an entry that carries a shared object's state.
