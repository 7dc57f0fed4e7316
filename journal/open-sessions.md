# Open bugs with sessions

Their tests are in `tests/known/test_sessions.py`, `test_clients.py` and `test_hosts.py`.

**A late plain request can reach a reused id.** No fix is possible that keeps plain requests. Take two histories: in one a proxy delivers an old `PUT` after the id's deletion, and in the other the user sends that `PUT` again on purpose. The host gets the same bytes on an open connection, in the same state, and must refuse the first and serve the second. `bugs/late-plain-request.md` has the attempt that refused both. Refusing only after a deletion that named a generation would pass the shared script, and leave every user of plain requests as exposed as before, so it was not built.

**A proxy's copy of a refused `open` can still land.** To stop it, the refusal must be stored, since the copy may come after a takeover. The door refuses when the ledger or the cluster is full, so that is a write for each refusal at the worst moment. It was not built.

**A gateway session at 192 MiB holds new requests until its calls have ended.** Its agent sheds its history by a restart, which ends its calls. Cancelling them and having their hosts send them again is possible, but it ends a stream that has begun in an error, and a call that is longer than one filling of the session would never finish. That is worse than the wait, which ends with the calls. Serving the held requests in side sessions was considered too, and not built: cancelling or deleting the session would not reach them, so their prompts would outlive a deletion. A whole fix is a restart that keeps calls under way, which needs new rules for replay. It was not tried.

**A session that restarts keeps its events.** Dropping the oldest would turn a loud failure into a loss of confirmed events, which a slow reader has been promised. Leaving them out of the limit would let one session outgrow its host's memory, because a session is loaded whole. A whole fix stores old events under keys of their own and reads them by the page. That changes folding, deletion and the accounts of space, and was not tried. Nothing smaller is safe: an event's number is its place in the session's one list, a rewrite of the session deletes all its earlier chunks, and reads, takeovers and backups all expect that list to be whole. The ids of messages, which make a retry safe, would also have to be paged, since each counts 96 bytes for life. Until then, hand a very long conversation on to a new session. *Now fixed: see [dropping-events.md](dropping-events.md).*

**A paused tenant's session with a large event waiting cannot end by `cancel`.** A tester of the core found it. The agent cannot end before what it has emitted is stored, and a clean-up may store only 256 KB during a pause. Adding what is waiting to that allowance would let a tenant fill the ledger for everyone by cancelling its sessions. The `emit` could be failed, as in a session that is full. But a cancelled agent ends as cancelled whatever has failed, and most pauses last seconds, so that would turn a delay into the silent loss of an event. Neither was built. Nothing is lost, and `close` ends such a session. *Now fixed: see [work-in-a-pause.md](work-in-a-pause.md).*

**For a few seconds after an upgrade from 0.3.0, a nearly full ledger can pause its sessions.** At 85% of a quota of 64 or 256 MiB, messages got 503 for 1 to 5 s, and the release of format 2 does the same. The inherited log counts twice until it has been folded, as any log does. But format 1 records no size for chunks, so they are taken to fill all that is in use, which counts the log a third time. Subtracting the log from what is in use would mend that. It was not done, since the log's figure is fresher than the ledger's, and a fast writer would then be charged too little and pass its share. The pause ends by itself. *Now fixed: the log counts once, since it is [compacted into blobs](history-in-blobs.md).*

**Sandboxes that reach the hosts but not a ledger run no stateless tool.** A tester of the core found it, and the release of format 2 has it too. Controllers, hosts and policies know an instance only as up or down, and a sandbox with no lease is down. Leaving it up is no fix: a host moves objects away because their sandbox is lost, and the policy would bind new ones to it, so one such sandbox would stall sessions that today move in 7 s. A fix needs a third state in the reports, the bindings and the policy's interface. Counting a sandbox with no lease as up only while no other has one was also considered. The keeper would still fence it. But each host and the global controller would decide that from its own view, reports would need a new field, and stateful calls would be bound to such a sandbox and wait in the slots that stateless ones need. Neither was tried. Nothing is lost.

**A host whose reachable model servers all refuse work keeps its shards.** Leaving such servers out of its reach made shards bounce, and was undone: see `bugs/host-without-a-pool-keeps-its-shards.md`. What is left to try is to keep the host unfit until the missing server is heard again.

**In a rollback, the drain of the last host that has the newer version takes 60 s.** A tester of the operator's tools found it on real processes: that drain took 62 s, and the other seven 1 to 2 s. No session paused for over 2 s, and nothing was lost. `passed_over` in `shards/adoption.py` keeps shards from the hosts that were rolled back until `RETURNING_S` after a host with the newer version was last fit, so the draining host is the only one that may own them. A draining host could be left out of that count. But the hosts see just the same when the only host with a new version is drained for a restart, and the others have missed the deploy. They would then take its shards at once and park its new sessions, which is what the wait prevents. To tell the two apart, the operator would have to declare a rollback, so no fix was tried. The test is `tests/known/test_hosts.py::test_the_last_host_of_a_rollback_drains_at_once`.

**A sandbox that holds a paused tenant's result does not finish draining.** A tester of the operator's tools found it, and the release of format 2 does the same. A result that a pause leaves no room for stays on its sandbox, and `still_held` in `serving/overview.py` counts it until the pause ends. The count is true: the sandbox has the only copy, and a restart would run the call again, which a drain is meant to avoid. To store the result would let the tenant pass its share. A fix has to move such results to the host's memory or to another sandbox, and was not tried. Nothing is lost. The test is `tests/known/test_hosts.py::test_a_sandbox_drains_while_a_tenant_is_paused`. *Now fixed: see [work-in-a-pause.md](work-in-a-pause.md).*

**Agents' results are stored in spite of a pause for space.** Making them wait made some pauses permanent and some cancels hang, and was undone. Both attempts are in `bugs/agents-results-ignore-the-pause.md`. *Now fixed: see [work-in-a-pause.md](work-in-a-pause.md).*

**Closed:** the late plain request and the copy of a refused `open`, in `late-copies.md`; and the host whose servers all refuse, in `absent-pools.md`.
