# Open in agents, deploys and frameworks

These were weighed by reading, and no fix was built. Each has an expected-to-fail test in `tests/known`.

- **A host that is killed just after a turn.** Its last step has left no trace, so nothing tells a session that rested from one whose step never ran. Parking both would park sound sessions in every deploy.
- **A call's failure that a deploy stops catching, behind a clean-up.** We did park it. But a host can leave before it stores the record of a step that handled that failure, and [a fifth of a tester's retry loops parked](bugs/a-deploy-fails-a-session-behind-a-wait.md). A later entry could prove that the old code ran the step, which would close all but the last step.
- **A clean-up that waits for an endless task, and one that needs a cancelled leftover.** Each fix is the other bug: Stoker must either cancel the other task or wait for it. A time limit would turn a hang, which a close ends, into a clean-up that is cut short.
- **A failure that an endless agent never handles.** It may handle it in its next turn. The status lists it meanwhile.
- **Counts of unread messages after a replay that stalls or parks.** Only the agent knows whether it read a message. Storing that would add a record to each turn, so the count errs upwards.
- **A call that finished while 0.4.0 was cancelling it.** That release stored the result and not the cancel.
- **Plain globals.** A scan for agents that assign to globals could give them their tenant's own worker. It would miss every change made through an alias, leave a tenant's sessions sharing, and slow any agent that has a cache.
- **A write to a file that the import opened.** Python raises no audit event. Comparing positions after a step would notice it only once it had happened, and would park agents that log that way.
- **A remote MCP server that keeps no sessions.** Its only sign of a restart is a closed connection, which every idle server gives too.
- **The last drain of a rollback.** For 60 s, a rollback looks just like a host that missed a deploy, which must get no sessions.
- **A hook's private attribute.** A tool's arguments travel as JSON, so the run stops with the cause.
