# Running other frameworks' agents

## The problem

A trial as a new user got three frameworks through a host's death with an HTTP transport and two patches of the loop. It could not stream, and it would have run any tool's I/O again at each replay.

By their docs, Temporal, Restate and DBOS all replay the framework's loop and journal its model calls. Temporal needs a plugin on the worker and the client, and `activity_as_tool` for each tool. The other two wrap the agent. Stoker replays the loop too, and needs a model, a wrapper for each tool, and a decorator. None of the three was run.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Where to plug in | A subclass of OpenAI's client for the Agents SDK and Pydantic AI, so both keep their own converters. A `BaseChatModel` for LangChain | An HTTP transport, which encodes and decodes the whole history for each call. `ChatOpenAI`, whose stream has a timeout that a long reply would pass |
| Which chat a request continues | The idle one that shares the most messages, beyond the instructions. A reply counts as shared if its text and calls are the same | One chat for each model, which parallel conversations would cut back in turn. Exact comparison, which loses signatures and the cache at each reply, since frameworks rewrite replies |
| Plain functions, which frameworks send to threads | Call them directly, but only where an audit hook catches I/O | Refusing them: LangGraph's own routers are plain. Allowing them everywhere, which would let `asyncio.to_thread(requests.post)` repeat in silence |
| What caught I/O does | It parks the session | An exception, which a framework shows to the model before going on |
| Where those rules hold | Inside `@durable` | Wherever an integration is imported. That saves a line, but changes the app's other agents |
| MCP | A stateful object with `restore` for each connection, so the sandbox already isolates, ends and restarts it | A server for each tenant, which would mix its sessions' state |

## Surprises

- An alarm's fingerprint holds its time, so LangGraph's default jitter would park any session that retried a node. `random` now has a seed for each step there.
- Pydantic AI's messages hold five fields of times and ids. I had guessed three.
- `rehearse` missed a park that came with a commit, and reported `waiting`. It also broke any tool that wrote to a process's input through asyncio. Both are fixed.
- A parked step dropped its other callbacks, so LangGraph's generators were left to the garbage collector. They now unwind.
- Python 3.11.7 has no audit event for a new thread.

## What a comparison with the frameworks found

The first tests asked whether each feature ran and replayed. Running the tutorials' code both inside and outside Stoker found a dozen differences that they had missed, and half were silent. One test even hid a bug, by calling `str` on LangChain's text. `tests/integrations/test_fidelity.py` now has them.

| Found | The rule now | Not chosen |
|---|---|---|
| `amount: int = Field(le=100)` ran with 5000 | It is refused in new sessions | Honouring it. Older journals hold the schema without it, so there would be two meanings to keep |
| The model chose an `InjectedState` argument | `tool` refuses what a framework would inject | Injecting it. A store or a runtime cannot reach a sandbox |
| A typed result became JSON text | The framework gets the value, which deleted a function | |
| The default `RetryPolicy` charged a card three times for a `ValueError` | `CallFailed` also has the built-in class, or else `RuntimeError` | Finding any class by its name, which depends on what a worker has imported, and so may not replay. Doing it for plain agents, whose `except` clauses would change meaning |
| `method="json_schema"` was dropped by LangChain's base class | All three methods are sent as asked | LangChain's JSON parsers, which complete a reply that was cut short |
| `astream_events` had no chunks | The reply is reported as one token | `_astream`, whose chunks are merged by the same lenient parser, so a tool could run on half its arguments |
| A memory made at import mixed sessions, and the safe form parked | Only its maker may use one, and `:memory:` is allowed | Audit events alone, since an open connection and a dict raise none |
| `str` subclasses failed runs | One with no state travels as its text, as such a `dict` already did | Converting in the integrations alone, which misses `return message.text` |
| Interrupts' ids differed on a replay | Checkpoints' ids come from the agent's clock and ids | A warning, though parallel interrupts can be resumed only by id |

The memories and the ids need patches to the frameworks' classes and modules, which have no hooks for them. Those change nothing outside a `@durable` agent.

Afterwards 50 of the 58 programs gave the same answer as outside Stoker, also after a restart. Two are now refused with the fix, and one returns a `ToolReturn` that it must annotate. Three word a bad argument differently, of which one also refuses `"5"` for an `int`. One raises `CallFailed`, and one fails only outside Stoker.

## Cost

The table is at the end of this entry. A plain round costs the agent 0.3 ms, which is the floor. The frameworks cost 4 to 25 ms. In profiles of the 2 MB history, Stoker's client and chats were 4% of the Agents SDK's time, and its chats 8% of LangGraph's. Converting LangChain's messages was another 15%.

**Starting in a heavy worker** was the gap that Stoker could close. A framework's run passed its CPU budget after a few rounds, and was replayed in a heavy worker. `@durable` now marks it, so it starts there. These are seconds for 20 sessions of 10 rounds at once. They come from three alternating runs of three crowds each, with the `sticky` policy, on a fully busy machine.

| | Moved when found heavy | Started there |
|---|---|---|
| Pydantic AI | 1.46 (1.09 to 2.50) | 0.83 (0.79 to 0.91) |
| LangGraph | 1.32 (1.04 to 1.51) | 0.53 (0.49 to 0.87) |
| Agents SDK | 0.60 (0.49 to 1.30) | 0.56 (0.51 to 1.18) |

With the default policy, Pydantic AI's crowd took 1.9 s on a warm cluster. On one that had seen only 20 rounds it took 4.7 to 8.5 s, and some sessions were refused at first. Spreading runs over more heavy workers did not change that.

**Doing first-use work at import** takes 55 ms of loading certificates out of each worker's first step with the SDK. I also expected it to mend Pydantic AI's slow first crowd, of 3.0 s. One run gave 1.7 s, but the next gave 3.1 s.

**Not mended:** a replay costs as much as the live run, up to 2.3 s for 100 rounds. Pydantic AI spends an eighth of its time breaking special tokens in the whole history. That guards against injected ones, so it stays on.

## The time of a round

A round is one model call and one tool call, both of which answer at once here. The short history has 10 rounds, and the long one grows to 2 MB in 100.

| Milliseconds a round, short / long | On a cluster | The agent's CPU | The same in a replay |
|---|---|---|---|
| A plain chat | 17 / 18 | 0.3 / 0.3 | 0.3 / 0.3 |
| LangGraph | 24 / 26 | 4.0 / 6.2 | 3.3 / 6.3 |
| OpenAI Agents SDK | 24 / 32 | 6.0 / 10 | 6.3 / 12 |
| Pydantic AI | 34 / 45 | 11 / 25 | 11 / 23 |

These are medians of five sessions, from `python benchmarks/frameworks.py` with and without `--cluster`, on 32 cores that other work kept fully busy.

Most of that CPU is the framework's own, which goes through its whole history for each request. Three things follow:

- A session that wakes or moves replays all its rounds, which takes one or two seconds for a hundred. Have a long-lived agent call `stoker.restart` with its history every few turns.
- A `@durable` agent is kept apart from plain ones, in at most four processes for each tenant on a host.
- The host's worker holds the framework's copy of the history while the session is in memory.
