# One server fails no call

**The problem.** A server's own failure was excused only while another server was untried. Testers failed every call with a restart of 15 s behind LiteLLM, and half of them by adding one hosted server.

**The rule.** Such a failure rules that server out and uses no retry. With no server left, the call waits. A gateway request waits for 60 s, and a call with a `timeout` for that long for each of its tries.

**What lost.**

- Waiting out every kind of failure. A server may refuse a canary with 400 because it wants some option, and a bad request would then wait for ever. Programs are promised `QuotaSpent`. Both still fail once each server has been tried. Waiting out aborts too made the test of endless aborts hang, so they keep their limit.
- Waiting for a missing setting. A newcomer would see only a session that hangs. Parking names the setting at once, but needs a resume.
- Waiting without counting crashes. A request that kills an engine behind a proxy looks just like an outage, and would kill it for ever.

**The cost.** A pool's only server gets a canary after a failure, which a hosted API bills. A framework's fallback no longer fires for a server that fails everything with 500, unless the call has a timeout. No benchmark was run.
