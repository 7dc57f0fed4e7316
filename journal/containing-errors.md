# Containing errors

Testers ended whole clusters with five ordinary inputs. Each was a small bug that raised where nothing caught it. A node that ends is meant to be harmless, but its work moves to the next node, and so does the input that ended it. Fixing the five would have left the sixth to a user.

The rule is that an error costs the smallest part whose state can be thrown away.

| Where it is raised | What is thrown away | What goes on |
|---|---|---|
| An event, timer, step or binding of one session | Its agents in memory | It is parked, and a resume replays it. A request that was being handled fails, and so does a direct call. |
| The planner | The planner | The last directive stands, and a new planner starts from it. |
| A dispatcher or a scheduler | That object | A plain one takes over its held or queued steps, until the node restarts. |
| A model server's driver | The driver and its controller | The server is down for two seconds, and its calls are sent again. |
| A shard's commit, compaction or expiry | That shard in memory | The host takes it again from the ledger. |
| A move, the check of a deploy or another background task | That task | It starts again after two seconds. |
| Adding up usage, or placing servers | That round | The next round starts from the ledger. |

## What lost

- **Catching everything.** If applying a committed record raises, the history in memory is half changed, and a compaction would save it. That host still ends, and its successor sets the session aside as unreadable. Errors in the ownership of shards end the host too.
- **Skipping the hook that raised, and keeping the policy.** Its counts would be wrong from then on, which can hold steps for ever.
- **A new dispatcher or scheduler of the same kind.** It would have to be told again of every turn and step, and the same input would raise again. The plain ones keep almost no state.
- **Only parking when a client's request raises.** The request could then be answered as if its record had been proposed.

## What it costs

A guard can hide a bug, so each one logs its traceback, counts `internal_errors` and leaves a warning in `stoker status`. Any test or audit in which one fires fails.

With the guards, a simulated step takes 12,462 bytecodes with two tenants and 13,190 with 2,000. Its budget rose from 13,000 to 14,000.
