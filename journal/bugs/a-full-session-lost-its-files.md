# A full session lost its files

**How it showed.** A session with a workspace filled its 256 MiB. Every call then failed, and so did the `emit` in the agent's error handler. The session failed for good, and its files went with it.

**Cause.** One limit applied to every value, so a full session could neither report its state nor hand anything out. One that caught the failures and went on was ended at twice the limit.

**Fix.** A full session may do anything but more work. Calls of models, tools and methods fail as before. Events, sleeps, children's results, messages of up to 64 KiB and `read` use a reserve of the same size again. Past that the session parks. An event that has no room is not failed, so it is emitted, in its order, once a client has dropped events and resumed.

| Other rule | Why not |
|---|---|
| Park at 256 MiB | A parked agent cannot restart, which is the cure |
| Let every small value into the reserve | An agent whose results are small would never hear that it is full, and would park with no chance to restart |
| Fail one call as a warning, and then open the reserve to all | The same, for an agent that swallows one failure, as retry loops do |

Messages get only half of the reserve, so that a client cannot spend the room that the agent needs to answer them.

**A wrong first try.** The check counted committed bytes only, so a burst of thirty events passed the reserve together. It now counts those on their way, and is made again as each withheld event is let out.

**Tests.** `tests/host/test_full_sessions.py`.
