# The journal

Each entry records one design decision: the problem and how it showed, the options with their numbers, what was chosen, and what failed. An entry describes the code of its own day, so its names and figures may be out of date. [The manual](../docs/README.md) describes the product as it is now, and [experiments/](../experiments) keeps the designs that lost.

Stoker was written and tested by AI models. Where an entry says "I", "we", "a tester", "a reader", "a reviewer", "a fixer" or "the auditor", it means a model.

| To learn | Read |
|---|---|
| Why Stoker is as it is | [The main job](main-job.md), [the host](host.md), [the ledger](ledger.md), [replay](replay.md) and [the policy](policy-two-levels.md) |
| What limits it at full size | [Where the time goes](where-the-time-goes.md), [one cell of real size](real-size-on-machines.md) and [ten cells](ten-cells.md) |
| What makes a long-lived assistant cheap | [A restart at each turn](restart-at-each-turn.md), [checkpoints](checkpoints.md), [live text](live-text.md), [standbys](standbys.md) and [prices](prices.md) |
| How one bug was found and fixed | [bugs/](bugs), whose entries are named after their symptoms |

Older entries use some words that the manual no longer does. The **door** is admission control, and the **gate** is the limit on running agents. To **fold** a log is to compact it, and a **beat** is a heartbeat or a commit tick.

## The main job and its measurement

- [The main job and its target](main-job.md)
- [The baseline](baseline.md)
- [Where the time goes on the production path](where-the-time-goes.md)
- [The whole `production`, and the log in frames, on many machines](production-on-machines.md)
- [One cell of real size, on many machines](real-size-on-machines.md)
- [The whole `production` with full caches, on many machines](full-caches-on-machines.md)
- [A whole cell through every fault, on many machines](last-runs-on-machines.md)
- [The benchmark: figures that cannot flatter the runtime](benchmark.md)
- [A benchmark of the path that users take](production-benchmark.md)
- [The roofline of each scenario](roofline.md)
- [Giving the peers their best](peers.md)
- [A peer of Dynamo's form](kv-router.md)
- [Scenarios that nobody tuned to](draws.md)
- [The stand-in model server](stand-ins.md)
- [The batched stand-in](batched-stand-in.md)
- [What the benchmark's own parts cost a simulated step](fast-stand-ins.md)
- [The curves on GPU-like engines](gpu-curves.md)
- [One simulator, and how fast it can be](fast-simulator.md)
- [Compiling the simulator](compiled-simulator.md)
- [A rig for policies](policy-rig.md)
- [Figures of earlier releases](earlier-figures.md)
- [The figures of release 0.5.0](figures-of-0.5.0.md)
- [What the fixes since 0.5.0 cost at peak load](peak-beside-0.5.0.md)
- [The runtime's figures before 0.6.0](figures-before-0.6.0.md)
- [The figures of 0.6.0, and where its time goes](figures-of-0.6.0.md)

## The scheduling policy

- [Noticing that an instance has become slow, and that it has recovered](slow-instances.md)
- [What the policy achieves, and what each mechanism is worth](policy-results.md)
- [The final policy of 0.6.0, and what stands in the way](policy-final-figures.md)
- [The policy's figures before that](policy-figures-before-0.6.0.md)
- [The policy's finer rules](policy-rules.md)
- [One price for each step](prices.md)
- [Pausing agents after long calls](pauses.md)
- [Keeping up with full caches](full-caches.md)
- [Moving a reply that is under way](moving-replies.md)
- [Shared prefixes on a GPU](shared-prefixes-on-a-gpu.md)
- [Rebuilding the policy: hosts and the global controller](policy-two-levels.md)
- [One line for the door and the gate, and a budget of late steps](policy-one-line.md)
- [Two levels of control, and where a central scheduler really fails](two-levels.md)
- [Where to make an agent wait](gate.md)
- [A door that counts idle sessions](strict-door.md)
- [Crowds that come, or wake, at once](crowds.md)
- [Work that takes no slot must not shut the door](work-that-takes-no-slot.md)
- [Who gets the next slot](slots.md)
- [Pacing a model server](pacing.md)
- [What to keep in the cache, and how to prefill what was lost](cache-lifetime.md)
- [Learning what work costs](learnt-costs.md)
- [Moving a queued step between controllers](migration.md)
- [What retention and moves are worth](retention-and-moves.md)
- [A fan-out of brief steps beside short turns](brief-steps.md)
- [Why steps are late when part of the fleet is lost](cuts.md)
- [Lost servers and emptied caches under the new policy](cuts-again.md)
- [Turns that stall, and bursts on an idle fleet](policy-stalled-turns.md)
- [A fan-out of short calls took the kept slots](policy-fan-outs.md)
- [The four worst draws](policy-worst-draws.md)
- [Admission that steers by the promise](policy-strain.md)

## Full size, and the cost of a step

- [The whole of `peak` on one machine](whole-peak-runs.md)
- [What gave way at full size](full-size.md)
- [Carrying 40,000 sessions again](forty-thousand-again.md)
- [Making a step and the defaults cheaper](step-cost.md)
- [The cost of a step, beside Restate](restate.md)
- [What a step costs its host](host-cost.md)
- [What a commit costs its host](host-commits.md)
- [What the fixes of format 3 cost a step](cost-of-format-3.md)
- [What a model step costs its controller's node](model-nodes.md)
- [What a tool step costs, and why](wakeups.md)
- [Where a shared method call's CPU goes](a-shared-method-call.md)
- [Python's garbage and base memory](garbage.md)
- [What a small request costs a host](small-requests.md)
- [Timing the client, the API and the commands](interfaces.md)
- [The whole of `peak` with 4,096 shards](peak-with-many-shards.md)
- [Listing every session](listing-all.md)

## Growing a cluster

- [Cells](cells.md)
- [Moving shards between cells](moving-shards.md)
- [A cell is its ledger, and not its number](cell-identity.md)
- [Many cheap shards](many-cheap-shards.md)
- [Scaling out, and the whole of `all-busy`](scaling-out.md)
- [Ten cells on many machines: 400,000 sessions](ten-cells.md)
- [Ten quarter cells beside one](ten-quarter-cells.md)
- [`peak` on several machines, through four faults](many-machines.md)

## Hosts, takeovers and the network

- [Containing errors](containing-errors.md)
- [The host: one log a shard, and what follows from it](host.md)
- [The host's core as a state machine](host-core.md)
- [Commits in order only within a session, and long histories in slices](commit-order.md)
- [Folding: copy only what outlives the log](folding.md)
- [Takeover: resume sessions one by one](takeover.md)
- [Taking hundreds of shards over](takeovers-in-bulk.md)
- [Losing a host under the whole of `peak`](takeovers-at-peak.md)
- [Polls in a takeover](polls-in-a-takeover.md)
- [Every fault under the whole of `peak`](faults-at-peak.md)
- [Handing over a large shard](handover.md)
- [Draining at a signal](draining-at-a-signal.md)
- [Replaying before a handover](replaying-early.md)
- [Noticing a host that has ended](refused-hosts.md)
- [Standbys](standbys.md)
- [Replacing a node in place](replacing-a-node.md)
- [A rolling deploy in a large cell](deploys-in-a-large-cell.md)
- [A slow ledger deposes nobody](a-slow-ledger-deposes-nobody.md)
- [Reading the rows last](rows-last.md)
- [Shares of shards](shares-of-shards.md)
- [Starved hosts, and clients in an outage](starved-hosts.md)
- [A host that is short of CPU](overloaded-hosts.md)
- [A host's budget of memory and load](host-budget.md)
- [Answers from a host that is deposed, or cut off from its peers](stale-hosts.md)
- [A session that cannot be read](unreadable-sessions.md)
- [Clocks: expiry counts measured time, and the time of day is put to a vote](clocks.md)
- [One connection a pair, and healing after a silent cut](network.md)
- [The client: noticing a silent host among 40,000 waits](client-failover.md)
- [Late copies of requests, and ids that are used again](late-copies.md)
- [Telling clusters apart](cluster-identity.md)

## The ledger and blobs

- [The ledger: etcd, and what a commit costs](ledger.md)
- [The ledger's supervisor](ledger-supervisor.md)
- [The ledger, read against etcd](ledger-against-etcd.md)
- [Reads without etcd's read index](ledger-reads.md)
- [The ledger's tail and cost at full size](ledger-tail.md)
- [A ledger member that is short of CPU](starved-member.md)
- [The log in frames](log-in-frames.md)
- [What frames add to a step](overhead-of-frames.md)
- [Where the slowest steps of `peak` lose their time](slowest-steps.md)
- [What `peak` pays for this release](cost-of-peak.md)
- [A member's return, and its disk](a-members-return.md)
- [The ledger's space: a tenant may hold a multiple of what is free](ledger-space.md)
- [Running methods outlast an outage of the ledger](ledger-outages.md)
- [What happens to work under way when a tenant is paused for space](work-in-a-pause.md)
- [Blobs on the members' own disks](blob-store.md)
- [A blob server that keeps up, and a member that catches up](blob-groups.md)
- [Rewriting a session at rest](sessions-at-rest.md)
- [History and large values in blobs](history-in-blobs.md)
- [Thousands of blob reads at once](blob-crowds.md)
- [Large values beside short turns](large-values.md)
- [Dropping events](dropping-events.md)
- [What a data folder remembers](data-folders.md)

## Agents and values

- [A record of rest](record-of-rest.md)
- [Replay: plain asyncio on a private loop, fed one outcome at a time](replay.md)
- [A restart at each turn](restart-at-each-turn.md)
- [Waking with little](waking-with-little.md)
- [A bug parks a conversation](a-bug-parks.md)
- [Agents run in workers](agents-in-workers.md)
- [Agents: fair slices of the loop, and workers for the heavy ones](agent-workers.md)
- [A worker for each tenant's agents](agents-apart.md)
- [Cancellation as in asyncio](cancellation-like-asyncio.md)
- [One open receive](one-open-receive.md)
- [A step records what it decides](recorded-decisions.md)
- [Failures that nobody handles](unhandled-failures.md)
- [Counting unread messages when an agent stops](unread-at-a-stop.md)
- [Unread messages and unhandled failures in the status](loose-ends.md)
- [A question is an event whose call stays open](questions-are-events.md)
- [Four rules for values](value-contracts.md)
- [Simple values are not read back](simple-values.md)
- [What is left in `workflow/`](size-of-workflow.md)
- [An outcome that counts without its agent waits until that agent has caught up](cancel-races.md)

## Tools and objects

- [An object's state is `self`](state-is-self.md)
- [A new process for each call of a plain class](a-process-for-each-call.md)
- [A `cached_property` may not lose state](cached-properties.md)
- [Rehearsals share the test's process](rehearsals-share-a-process.md)
- [Where tools run](tool-workers.md)
- [A process for each object and each call](own-processes.md)
- [A sandbox's processes follow its slots, and not its tenants](workers-and-tenants.md)
- [A cgroup for each stateful worker](worker-cgroups.md)
- [Making a lease hold when its holder cannot run](sandbox-leases.md)
- [Stateless tools on a sandbox that has no lease](tools-without-a-lease.md)
- [Hiding folders and not files](hidden-folders.md)
- [Children share an object, and the ledger says whose turn it is](lending-objects.md)
- [Keeping an object warm, and keeping what a failed call did](warm-objects.md)
- [A failure commits with its work](a-failure-and-its-work.md)

## Workspaces and files

- [Checkpoints, forks and rewinds](checkpoints.md)
- [Checkpoints that sessions share](shared-checkpoints.md)
- [Fast forks](fast-forks.md)
- [Sharing a layer's bytes through links](blob-links.md)
- [A session's files from outside](files-from-outside.md)
- [Files by reference](files-by-reference.md)
- [Durable directories](durable-directories.md)
- [A workspace's hosts and its image](a-workspaces-hosts.md)
- [One bubblewrap for each workspace, with a small first process inside](one-jail-for-each-workspace.md)

## Live text

- [Live text that is cheap, and that a user can trust](live-text.md)
- [Making a watched token cheap](cheap-tokens.md)
- [A shorter way for live text, and what many processes cost](short-path-of-text.md)
- [Committing a stream only with evidence](stream-evidence.md)

## Model servers

- [Talking to engines](engines.md)
- [Running SGLang and vLLM without a GPU](real-engines.md)
- [Committing only whole replies](whole-replies.md)
- [Long chats on model nodes](long-chats-on-model-nodes.md)
- [A server must serve its pool's model](the-pool-s-model.md)
- [Servers that do not say what they are](unknown-servers.md)
- [Model servers that fail in part](unsound-servers.md)
- [One server fails no call](one-server-fails-no-call.md)
- [Servers and requests that hang](hung-requests.md)
- [A request that crashes every model server](crashing-requests.md)
- [Pools that are gone, or out of one host's reach](absent-pools.md)
- [Model servers that come and go](added-servers.md)

## The gateway and other frameworks

- [Serving agents that know nothing of Stoker](gateway.md)
- [Three APIs on one inner request](gateway-three-apis.md)
- [Gateway requests that are not stored](gateway-direct-calls.md)
- [Large gateway requests: needless slices, and chats that a host has read](gateway-large-requests.md)
- [The gateway sends exactly what it was sent](gateway-exact-requests.md)
- [Running other frameworks' agents](framework-integrations.md)
- [anyio's task groups in an agent](anyio-in-agents.md)
- [A tool's exception class in a framework's agent](exception-classes.md)

## Tenants, deploys and operating

- [Groups and labels](groups.md)
- [Tokens for a product's users](user-tokens.md)
- [Checking a token where it is used](tokens-at-use.md)
- [Nodes that join with a name and an address](joining-nodes.md)
- [The slots that a pool wants](slots-wanted.md)
- [What tenants hold, added up over many hosts](sums-of-many-hosts.md)
- [Counting usage exactly once, and tenants with no restart](usage.md)
- [Sharing a host between tenants' requests](noisy-clients.md)
- [Where the promise beside a noisy tenant stands](noisy-neighbours.md)
- [Bursts of connections, and uploads that wait](connection-bursts.md)
- [The last spikes beside a noisy tenant](latency-spikes.md)
- [A node runs the release that it started with](releases.md)
- [Changing a prompt under live sessions](named-prompts.md)
- [Finding the sessions that a deploy has broken](checking-deploys.md)
- [Carrying on sessions that an earlier release began](adopting-old-sessions.md)
- [Judging a replay under new code](judging-replays-under-new-code.md)
- [Seeing why a session is slow, at no cost to the others](observability.md)
- [Accounts that last, and that blame the right call](true-causes.md)

## Tests and audits

- [Simulating the whole cluster, and the bugs that it found](simulation.md)
- [Faults on real processes](fault-injection.md)
- [The audit of the promises](audit.md)
- [Auditing isolation and silent changes](audit-isolation.md)
- [Auditing agents' workers, reused ids and the new commit path](audit-workers.md)
- [The upgrade storm, with a control](upgrade-storm.md)
- [Fixing format 6, and trying every earlier one](fixing-format-6.md)
- [Fault tests that had been loosened](loosened-tests.md)
- [Tests that were eased for release 0.5.0](eased-tests.md)
- [A newcomer's review](review.md)
- [The audit of format 4](audit-of-format-4.md)
- [The final audit of 0.6.0](final-audit.md)
- [Names, and the size of the source](names-and-size.md)

## Designs that were replaced

- [Snapshots that hold all of an object's state](whole-snapshots.md)
- [State outside an object's attributes](state-outside-objects.md)
- [Snapshots as one graph](one-graph.md)

## Hard bugs, and what was tried on them

Some of these have since been fixed. [The known issues](../docs/known-issues.md) lists those that are open.

- [Tenants shared the cache of a vLLM whose name a proxy hid](open-a-proxy-hides-a-vllm-from-salts.md)
- [Open bugs in clean-up](open-clean-up.md)
- [Open in agents, deploys and frameworks](open-agents-and-deploys.md)
- [Open in the ledger](open-ledger.md)
- [Open in tokens, sessions and cells](open-sessions-and-cells.md)
- [Open bugs with messages and held failures](open-messages.md)
- [Open bugs with model servers](open-model-servers.md)
- [Bugs in the state of objects, before it was only `self`](objects-before-state-was-self.md)
- [Open bugs of objects and workspaces](open-objects.md)
- [Which of a library's private state can be refused](private-state-of-libraries.md)
- [Open bugs of tools and deploys](open-sandboxes.md)
- [Open: scheduling](open-scheduling.md)
- [Open bugs with sessions](open-sessions.md)
- [The audit can miss a removed lease](open-the-audit-can-miss-a-removed-lease.md)
- [Open bugs in values](open-values.md)
