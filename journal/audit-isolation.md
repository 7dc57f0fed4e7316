# Auditing isolation and silent changes

## Problem

After 0.3.0 the host's core was rewritten, each object and call got a process of its own, and heavy agents began to move to workers.
[The audit](audit.md) exercised little of that: its agents never computed, its tools left nothing running, and its model server never aborted
or hung. Its author, a model, wrote none of `src/`.

## What was added

| Promise | How it is tried |
|---|---|
| An agent that moves to a worker gives the same answers | `thinkers`: agents compute for 70 ms while chats, objects and cancellations are under way, and their workers are killed and paused |
| Nothing of an old holder or a stopped attempt goes on | `leftovers`: calls leave a thread, timer, task, pooled job, shell or fork that notes its own effects. `one_holder` and the new `leftovers_end` read those notes |
| State is whole | In every run, objects keep their state in `self`, in the class or in a global. The first two are also tried with `shared=True` |
| A failure that nobody awaits fails its agent | A child of the fate `careless` drops a failing call. Its value is recorded as one that nobody may see |
| Only whole replies commit, and hung calls end | The model server aborts replies in every run, and hangs in `engines` |
| A `close` has no effect before it commits | `closes`: it is tried once at a host that may be cut off. The session must then end, or answer its last message |
| Wide fan-outs, a wrong clock, a full ledger, deleting | `swarms`, `calendar`, and the probes in `space.py` and `storms.py` |

Three checks pinned behaviour that has changed, and were replaced:

| It required | It now requires |
|---|---|
| 200 for a used message id with another body | 409, and still that the other body is never heard |
| No salt for an ordinary tenant's gateway calls | One salt, which is neither the client's nor another tenant's |
| That a 25 s model call is sent once while hosts restart | No copy before the documented 20 s of silence, at most one after, and that the first try's reply is the one committed |

## Random faults found nothing again

There were 25 runs of 60 to 75 s on fresh seeds, over 17 profiles, from `d35bd38` to `37581f3`. They had 101,306 futures, 989 moves of a holder, 738 leftovers,
84 closes in doubt, and 5,419 outcomes seen in a host's worker. No promise broke. One run failed by the audit's own mistake: it sent `DELETE` to 0.3.0, which lacks that route.
At `91d6031` one more run of `leftovers` held, and so did `crowd`, with a p99 of 2.4x.

| Removed with `--without`, one run each | Caught by |
|---|---|
| `lease` | `one_holder`, `leftovers_end` |
| `fence` | `right_ending` |
| `class-state` | `right_state` |
| `unhandled` | `real_value` |
| `whole-replies` | `real_value` |

## Aimed probes found these

Each came from reading a sentence of the manual and trying to make it false. All were on default settings, unless the row says otherwise.

| Fault | Probe | At `bf51e0f` |
|---|---|---|
| An agent's worker loaded the app from disk when it was first needed. After a file was replaced, two equal sessions on one host gave different answers, or one parked | `changed_files` | Fixed |
| A tool that changed a limit, a signal's handling or the environment broke the next session's tool. With `SIGCHLD` ignored, a failing command gave exit code 0 | `untidy_tools` | Fixed |
| State was neither saved nor refused in a class attribute such as a hash or an XML tree, a global that began as `None`, a global dict of dataclasses, or a seeded generator | `saved_or_refused` | Fixed |
| A failure that a callback raised was dropped, and the agent ended `done` | `lost_failures` | Fixed |
| `ask` returned text that the server had cut, if it reported no usage, or if a proxy wrote `stop` over an unknown reason | `half_replies` | Fixed |
| A request that was always aborted was repeated for ever, with no warning | `half_replies` | Fixed |
| Opening an id with `true` passed for a repeat of opening it with `1` | `other_arguments` | Fixed |
| A shared worker passed for quiet with an interval timer or an ownerless callback left. A failed call's work on a thread of the import ran beside its retry | none kept | Fixed |
| An agent that restarted without ever waiting could not be cancelled | none kept | Fixed |
| A tool with `shared=True` that raises leaves its threads and processes running beside its retry | none kept | **Open**, and now in the manual. A timeout or a cancellation does end them |
| One long call into C in an agent, such as `sum(range(400_000_000))`, stalled other sessions for 11 s. An agent's segmentation fault ended two of three hosts, and stalled them for 16 s | none kept | **Open**, as measured at `621e0a1` and `c8c5bcc`. [The promises](../docs/promises.md) state the first |

## What the runs cannot show

They shared seven cores with each other, on a machine whose load average was 20 to 78. So they say little about the 3x.

- `neighbours` missed it in six of seven cases beside three other clusters, by up to 26x. Beside one other cluster it missed two cases, at 3.0x and 3.1x. At `91d6031`, with a load average near 20, all seven held and the worst turn took 2.4x. Release 0.3.0 also missed a case, at 18.6x, once other clusters started beside it.
- `large_openings` twice showed turns of 20 and 43 s. The probe was then encoding 400 MB on the loop that timed the turns. With the body encoded once, and on a quieter machine, the longest took 2.1 s.

## Wrong guesses

- The first runs used a frozen copy of the product in the working directory, where Python finds it before `PYTHONPATH`. That silently undid `--older` and `--hurried`. A session that parked during `upgrade` gave it away. One of the 25 runs, the first of `calendar`, was so not hurried; it and the hurried probes were repeated.
- `one_wrong_clock` first required a 15 s timer to ring no sooner than 15 s. On a host that was 40 days wrong, and so took another's time through the ledger, it once rang a fraction of a second early. The probe now allows the 2 s within which the manual takes clocks to agree.

## The whole suite, at `c8e7cf2`

A second model, which wrote neither the product nor the audit, ran `python -m audit suite FOLDER --older SRC_OF_0.3.0` on 32 cores, ten jobs at a time.
No limit or seed was changed. No check found a lost or doubled value, a second holder or a wrong state. Three jobs failed for the causes below.

The disk filled after three minutes, since the suite keeps each job's data. Ten jobs had ended by then, and their verdicts stand. The other 28 were run again, with
each passed job's data deleted. In that spoiled part `quota`, `gateway` and `thinkers` held, `idle_sessions` rang two timers late because its ledger would not
restart on a full disk, and the rest but `neighbours` crashed or were stopped.

| Verdict | Jobs |
|---|---|
| Held | `upgrade`, `expiry`, `other_ways_to_fill`, `idle_sessions`, `unruly_tools`, `full_tenant`, `one_wrong_clock`, `backup_and_restore`, `quota`, `limits`, `gateway`, `drains`, `saved_or_refused`, `storm`, `thinkers`, `leftovers`, `closes`, `swarms`, `engines`, `bulk`, `ledger`, `deploy`, `overload`, `clocks`, `crowd` (p99 2.4x), `families`, `calendar`, `marathon`, `deposed` |
| Missed, then held alone | `neighbours`. Beside nine jobs it missed two of seven cases: 5.5x in 2 of 150 turns, and 45x while the disk was full. Alone, its worst turn took 2.8x |
| **Failed** | `tangle`, `one_machine_commands`, `expiry_in_a_storm` |
| Caught | `without-lease` by `one_holder`, `without-class-state` by `right_state`, and `without-unhandled` and `without-whole-replies` by `real_value` |
| **Not caught** | `without-fence`, seed 299591504. A shard's epoch went from 8 back to 7 and one chat stalled, but only `all_finish` noticed, which does not count. A second run, seed 722616504, was stopped by hand while it read back. `audit check` of its record caught it, by `same_events` among others. |

| Failure | Cause |
|---|---|
| `tangle`, seed 538961030. Both gateway users got no answer for over two minutes, while the three hosts were cut from each other | **New since 0.3.0.** With several tenants, the gateway reads a new session's id and its first spare id, which lie on different shards. No host could reach both owners. The two stuck calls had ids with different owners, and two calls that were served did not. Promise 5 allows a new session to be refused in a partition. One run of 0.3.0 with the same cuts held |
| `one_machine_commands`, in `session_commands`. `stoker start` failed while one host was paused. A repeat with the output shown gave up after 6 s, for want of a shard's owner | The probe before it pauses and cuts each host, which raises the wait before a takeover to as much as 8 s. The command tries for 5 s. Two runs of 0.3.0 had the same late takeover, about 6 s, but passed |
| `expiry_in_a_storm`, seed 507985794. One of 141 sessions seemed to come back | The ledger's log shows that it ended and was deleted while a host was paused. The same arguments then opened a new session 0.15 s after that host woke, as an abandoned try of the `open` would. The probe does not allow for that, and the promises now state it |

### Are the changed checks as strict?

| Check | Verdict |
|---|---|
| `unruly_tools` | **Weaker.** Its tools now time out after 12 s, and others may pause for 15 s, so a stall that lasts until the timeout passes. The other sessions use no shared tool, so its `shared=True` half has no neighbour in that worker. The measured waits were 0.2 s at most |
| `expected_replies`, `idle_sessions`, `private_caches`, `long_steps_survive_hosts`, `wrong_clocks` | As strict as the manual |
| `one_wrong_clock`, `leftovers_end` | As strict as the manual, which states both exceptions |
| The four cases removed from `test_objects.py` | Rightly removed. Each is now saved or refused. `test_resources.py` has each kind, though it has no lazily set constant text |
| `test_ledger_space.py`: 80% and four values, and a peak of 110% | Within the manual, but wider than three of its four cases need. Those stop at 74% and peak at 82% at most. The fourth stops at 88% and peaks at 104%, with values larger than the manual advises |

Reading the promises and the changelog against the code found nine sentences that said too much. `a81d842` reworded them. Three were confirmed by running:
the gateway sends a repaired copy of a chat that an engine refused; seven kinds of change outside `self` are neither saved nor refused; and an enum key beside its own text gives a repeated key in JSON.

### After that pass

`2a958d5` keeps a gateway session's spare ids in its own shard. On it, the author of that change ran `tangle` again with the seed that had failed, and all 31 checks held. `gateway`, `engines` and `storm` held on fresh seeds.
`unruly_tools` has its 20 s timeout back, and held. The causes of the failures in `one_machine_commands` and `expiry_in_a_storm` are documented and not fixed, and the whole suite was not run again.
[A later audit](audit-workers.md) found both fixed.
