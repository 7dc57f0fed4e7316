# Names, and the size of the source

A newcomer met two obstacles. One class name often meant several things, and many words were the project's own: a door, a gate, a beat, a mirror. The source was also large, at 90,646 lines against an aim of 77,000, with 13,937 in `workflow/` against 12,000.

The names are fixed. The aim for size is missed, and this pass added about 550 lines.

## Class names

I counted the names of top-level classes that are defined in more than one place.

| | 0.4.0 | before (a21789bc) | after (ed3255c8) |
|---|---:|---:|---:|
| in `src/` | 134 | 159 | 2 |
| in the whole repository | 211 | 252 | 128 |

About 330 classes were renamed. Most gained the noun that their folder had supplied, so `Identity` is `ClusterIdentity`, and the sandbox's `Worker` is `ToolWorker`. No name that the manual tells users to import changed. The last two were `Request` and `Work`, which the default policy has since renamed to `PacedRequest` and `EngineWork`. The rest of the 128 involve a local class in a test, an audit, a benchmark or an experiment, and I left those alone.

The danger was that msgspec takes a message's tag from its class name. I listed every tag before and after. Eight classes now state their old tag, and the only tag that changed belongs to a base class that is never sent. `steps.Run` and `Target` kept their names, so that `tests/formats` could pass without an edit. The names of some components in the OpenAPI document changed, but no field did.

## Words

| was | is |
|---|---|
| door | admission control, admission queue |
| gate, gated | concurrency limit, held |
| the sandbox worker's gate | launcher |
| beat | heartbeat |
| mirror (in the host) | state replica |
| lane (in workflows) | call queue |
| strain, patience | overload, timeout |
| upkeep, chore | maintenance, background task |
| `patiently` | `with_retries` |

An old word stays wherever a user or a ledger holds it: the options `door` and `gate`, the overview's keys, the metrics, the counter `folds`, and ledger keys and stored fields such as `beat/`. The default policy was being rewritten at the same time, so its modules `door.py` and `gate.py` became `admission.py` and `concurrency.py` afterwards. A few methods that do periodic work are still called `tend`.

About 430 docstrings began with an edge case or had no subject, and were rewritten. Comparing syntax trees showed that those commits changed no code.

## Files

Two files had more than one job. `host/core/dispatch.py` (636 lines) gave its handling of reports to `reports.py`, and `engines/generic.py` (647) gave its probes to `probing.py`. Ten files are still over 500 lines, and the longest has 571.

## Size

| lines | 0.4.0 | before | after |
|---|---:|---:|---:|
| `src/` | 77,095 | 90,646 | 91,789 |
| `workflow/` | 20,416 | 13,937 | 14,052 |

The last column includes other work of the same hours. This pass added 554 lines to `src/`, of which 56 are in `workflow/`. Longer names wrap more lines (385 for the classes and about 100 for the words), and the two splits repeat their imports (71).

Since 0.4.0 `workflow/` lost 6,500 lines, and features took 20,000. The host grew by 6,300. Blobs, workspaces and the integrations are new, with 4,200 between them. The benchmark, the cluster commands, the gateway and the sandbox grew by about 1,000 each. A third of the source is blank lines, docstrings and imports.

I expected to find a few thousand dead or repeated lines, and looked in these ways.

| search | what it found |
|---|---|
| vulture | Routes, callbacks and stored fields, which are all in use, and one or two unused members. |
| Members that no typed expression reads, and parameters that no caller passes | A handful. |
| Repeated stretches of six lines | 127 pairs. Of these, 107 share only their shape, and the rest are imports and signatures. |
| `mypy --warn-unreachable` | 12 places, none of them dead. |
| Coverage of 3,394 tests of workflows, formats, integrations, the gateway and the clients, without their subprocesses | Nothing large to delete. |
| Constructors that only store their arguments | Dataclasses would save about 81 lines, which is not worth the change. |

What went was small: a second copy of a ledger read and of the commands' option helpers, `Membership.change_setting`, `Shard.live`, and the special message for the deleted key `trust_agents`. I read most of `workflow/`, and the cluster commands, clients, gateway, integrations and test tools. I only searched the host, the sandbox, the ledger and the benchmark, so a redesign there may still save lines.

Removing `Shard.live` broke three tests on main until b9926dce. Nothing in `src/` read it, and I had not run the tests that did. A search for dead code has to include the tests, because the type checker does not follow their private attributes.

## What stays, and why

| lines | what | why it stays |
|---:|---|---|
| 12,160 | The benchmark, the stand-ins and the simulator | They are documented features. Moving them out of `src/` would nearly meet the aim and simplify nothing. |
| 1,370 | Formats 1 to 3, and the earlier loop rules | Stored sessions need them in order to open. |
| 950 | The project's own gRPC and HTTP code | It was written to save measured CPU. |
| | Two pools of worker processes | Agents and tools have different lifetimes and limits, so merging the pools is a redesign. |
| | Zones, matching and splicing | They are safeguards, as [the entry on `workflow/`](size-of-workflow.md) explains. |

I found no way to reach either aim without withdrawing a feature.
