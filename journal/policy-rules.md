# The policy's finer rules

[The manual](../docs/policy.md) once had all of this, and had grown to 3,400 words that few users needed. It now explains the idea and what an operator can see or set. These are the rules beneath that, as they stand in release 0.6.0. Each has its constant in `policy/default`, and most have an entry here that says what they were found by.

## Placement, pacing, caches and slots

**Placement.** On GPU engines, [each step goes by its price](../docs/policy.md#prices) where that is safe. Otherwise a chat stays on the server that has its context. A new chat goes where its next few replies would be quickest, counting what its uncached prefix would cost the others there. Prefixes are compared by whole messages, so put shared text in messages of its own. Tenants with [their own salts](../docs/engines.md#tenants-caches) share none, so each one's system prompt takes room on every server that it uses.

**Pacing.** On a GPU engine, one long prefill stalls every reply. So a controller sends a long prompt in slices, as one-token requests. The slices grow if the engine has just computed a long prompt much faster than expected. When a young turn falls behind, older turns' steps wait a moment, but not so long that 1% of short steps become late. A long prompt that has waited for 150 s yields no more, and nothing newer passes it.

**Cache retention.** A host tells the server whether a chat waits for a tool, for other agents or for its user, and how long such waits last. An engine that takes ranks is given them. On one that evicts the least recently used, such as vLLM or SGLang, the controller refreshes a valuable context just before it would go. With a host-memory tier that is not shared, it does so only if some turns take under 3 s.

**Full caches.** Where prefill does not slow decoding, it has a **lane** of its own, and a pool can carry more contexts than its caches hold. The contexts with the longest expected waits are let go, and computed again when they return. Three slices of them wait in each lane behind all steps, so the lane never stands idle for a round trip. A lost context moves to an idler lane unless much of it is left. The busier the lanes are, the more a turn's agents keep to one server, where their prefix is held once. When the lanes fall behind, [agents that have lost their contexts pause](#pauses), before any turn is held or refused.

Slices and refreshes count in the engine's metrics. An engine whose cache size is unknown, such as a hosted API, gets neither.

**Slots.** Up to a quarter of an instance's slots are kept for short calls, according to recent need. A session or tenant whose short calls have over a quarter of the slots leaves those that the others' short calls have lately needed. It takes up to half of them if that lets all of its own calls run in three rounds. Long calls go in the order of their turns' slack, but lost time gains them at most a minute, and a tenant or session that already holds slots goes further back. A call can declare its [`duration`](../docs/workflows.md). Otherwise it is expected to be like its session's earlier calls of that name, or with the same arguments. Calls that have waited for 10 s are let ahead, one at a time. Long calls take up to half of their tenant's share from short ones in that way, and one more slot whenever none of them has started for a minute.

**Slow instances.** An instance that takes longer than its peers for the same work gets less of it. A sudden change, to over twice or under half, shows after six replies of a model server, or after three to about twenty runs of a sandbox. A slow instance asks for a step now and then, and for twice as many after each quick one, so it is trusted again soon after it recovers. A session whose objects are on a slow sandbox stays there until its turn ends.

**Moves.** A controller offers a waiting step to a peer that would serve it clearly sooner. The holder settles each move, so a step never starts twice.

## Prices

Each model step has a **price**, which is what a second's delay to it is worth. The global controller publishes a **goal**, the slowdown that nine in ten recent turns kept within. A step's price rises as its turn runs out of slack against that goal. It is higher in a brief turn and for a tenant with more weight, and lower while a sibling agent has a longer path.

Dear steps gather on lightly loaded servers, and cheap ones fill the rest up to their slots or their memory. No server is set aside. A local controller prices its steps again each second, and passes a new step to a peer if it is dearer there than its host expected, or has waited 0.6 s for a slot. A step costs less beside others that read its prefix, so a turn's agents tend to share a batch.

The global controller works out how long the store keeps an unused context. Each server refreshes its valuable ones before then, so that ended chats do not push out idle users'. A cold prompt is sent in slices for at most 30 s, unless its server is far behind.

With no store, a chat moves only if that is worth computing it again. That costs a few percent of the pool's throughput, so such a pool has prices only while all of these hold:

- Hardly any of its turns take under 3 s.
- The contexts at work fill under two thirds of its caches.
- No crowd has waited for about a minute, held or at admission.

## Pauses

While a pool with prices is at [its limit](#overload), an agent whose tool call has taken over 2 s may **pause**. The call's result then reaches it late, and the agent with the least slack goes on first. No short step waits, and no step's length has to be guessed.

In a pool with lanes, an agent pauses if it has probably lost its context, while the mean lane is 1.8 s behind. That falls to 0.9 s while many sessions are refused.

- A turn that has had no step for 30 s gets one agent back. When more agents pause than run, that time grows, up to five minutes. An agent whose siblings keep working pauses for at most five minutes more.
- A pause counts in the turn's slowdown, and its timeline shows it as a hold.
- The host and the sandbox both keep the result until it commits, so it outlives the loss of either. A result of over 64 KiB is not held.
- With prices, agents pause only while the caches can keep all their contexts. Beyond that, turns are held as in any other pool.

## Overload

Too many agents at once push each other out of the caches, and throughput collapses. So each pool has a **concurrency limit**: the number of agents that it can carry before slots, prefill, memory or cache run out. The global controller works it out from the last 100 s. Sandboxes lose no work by queueing, so they take 1.5 times their limit. Only the users of a full pool are held or refused.

A gateway request uses the pool that it names. An agent counts as a user of each pool that one in eight of its recent turns has called. If a host has not seen an agent for a minute and another pool has room, it admits one session to learn which pools it uses now.

**Holding.** At the limit, a host holds turns back, and lets go first the one that is heading for the highest slowdown. A short step that is held is late, so each kind may have only 0.7% of its short steps held. A long step, such as a test run, can be held for free.

| What is held | When |
|---|---|
| A new turn | That budget allows it, and the turn is unlikely to end within 10 s |
| A turn under way | That budget allows it, the turn is ahead of those that wait, and its context will stay cached or it has gone 100 steps an agent without a wait |
| A turn's agents beyond its first 32 | Always, until there is room |
| Any new turn with a cold chat | The pool is 30% over its limit, the caches are at risk, and the tenant is beyond its share |
| Any long step. Short steps follow, but a running agent's only if under a tenth of its kind's steps are long | The pool is 10% over its limit, the contexts do not fit in the caches, and the tenant is beyond its share |

**Stalled turns.** A held turn that has had no step for 5 minutes goes before all other turns and all new sessions, and may take the pool 10% over its limit. After 20 s more it goes whatever the load. It runs one agent up to a long step, and then returns to its place in line. It may start further agents only if they will soon come to a step that is nearly sure to be long.

Such a turn has usually lost its context, and computing those again may take a fifth of the servers' time. If that is not enough for every stalled turn, they go whole, longest stalled first, and new turns of tenants beyond their share wait behind them. Where some turns are brief, a warm chat's short step may still begin a turn, until the pool is 30% over its limit or a turn has stalled for 20 minutes.

**Admission control** refuses a new session with 429, `Retry-After` and a ticket, and admits the oldest ticket first. Tickets and held turns stand in one line. Long turns are admitted and held until they would wait for as long as they run. Model servers first ride out a burst of 40% over their limit. Sessions that have just opened or been answered count too, since they may be about to work. A ticket that sessions over 30 s newer have passed takes turns with them. While some refused clients do not come back, room beyond the last place is kept only for the tickets that are about to, and in proportion to those that do.

**Strain.** The global controller keeps account of the late short steps of each pool's users. While over 0.75% are late, admitted sessions go first, and admission tightens until it shuts at 85% of the limit. It eases within ten minutes of the last late step. It also tightens once tickets have waited for five minutes, or a turn has stalled. While one tenant has most of a pool, much smaller ones are spared, unless a turn has stalled.

A fleet that was idle in the last 8 s does not refuse at once. Up to 256 requests wait on each host, for up to 8 s, while the first sessions show their load.

## Tenants

A full pool is shared by weighted max-min fairness. Tenants that want less than their share get what they want, and the others divide the rest by their weights.

```toml
[tenants.acme]
weight = 4
```

A tenant that alone wants more than the whole pool, and more than all the smaller tenants together, is held to its share in a line of its own. All other tenants wait in one line, in which a turn's slowdown is multiplied by its tenant's weight. A tenant within its share is held only within the budget, so its short steps keep [their promise](../docs/promises.md#5-admitted-sessions-keep-going). When a few tenants have most of the tickets, another with under half of its share is admitted first, one session after another.
