# The final audit of 0.6.0

Once the source was frozen, a model that wrote none of it recorded what clients sent and got while nodes failed under load, and checked those records against the promises. The commit was 58be228e. One small fix [came after it](#a-crash-that-no-check-reported).

**No check found a lost value or a wrong answer. 71 of the suite's 78 jobs passed.** [The others](#the-jobs-that-did-not-pass) are below, each with its first verdict. The pass also found [a crash of an agent worker](#a-crash-that-no-check-reported), and [three pauses over their limits](#single-faults-and-the-soaks).

## Method

Everything ran once, on fresh seeds, on 18 cores of a 32-core virtual machine whose other cores were busy too. Its load average was 120 to 170 for most of the 36 minutes. The layout was fixed before the start:

| Cores | What ran |
|---|---|
| 4 | The six jobs that chiefly judge the 3x target, one at a time, and then the probe `single_faults` |
| 14 | The suite's other 72 jobs, eight at a time, and beside them three soaks, one at a time |

The suite is `python -m audit suite FOLDER --older SRC`, with the release of format 5 (51adda3d) as the older one. Only the order of its jobs was changed. Model servers were mocks, and all nodes shared one machine and one disk.

A **soak** is a second recorder and checker, which shares no code with the audit and is not in this repository. For 300 s, 42 users with uneven traffic open, message, question, drop, cancel, delete and reopen sessions, and call all three routes of the gateway. Two faults overlap at a time. Each member has a disk of its own, so a power cut loses what was not synced. Then the power fails everywhere, everything is read back, and a backup is restored on empty disks. Its checker caught each of 15 damages to a sound record. Two documented changes had outdated it, so its agent now raises `stoker.Fail` to end a session, and it enables the tokens after a restore.

## The jobs that did not pass

| Job | Verdict | What the record shows |
|---|---|---|
| `neighbours` | **Missed 3x** in one case of seven | With every sandbox down and 300 sessions woken at once, 5 of 144 other turns were late, at up to 3.4x. It is a [known issue](../docs/known-issues.md#delays), and the cause has not been traced |
| `crowds_own_tenant` | **Missed 3x** for another tenant | Beside 12 agents in long calls into C, 15 of 669 turns were late, at up to 3.8x. Only the crowd's own tenant may be late. This is a new known issue. My guess is that the crowd's workers took the four cores, which all 15 processes shared |
| `waking` | **Held**, though it is marked as expected to fail | None of 163 short steps was late, and the p99 was 2.6x. The mark stays, since two small runs do not show that the issue is gone |
| `ambushes` | **Broke `all_finish`** | One user had not finished 90 s after the load. Its session had drawn seven methods of 14 s and one of 7 s, which ran one after another with no stall. It finished in the last phase, and the other 31 checks held. So the job's allowance is too short for a rare draw. I left it as it is |
| `unruly_veterans` | **Did not finish**, through my mistake | I deleted its data folder while it ran, in clearing the folders of jobs that had ended. Its first 16 claims had held. It was the only job that I ran again, and all its claims then held |
| `families` | **Broke `all_finish`** | One session waited for good, also after every node had been restarted. The likely cause is in the audit's own app. A child seems to have been cancelled while its `TaskGroup` was already ending for a failure. The group then raises only that failure, which the app suppresses, and the child goes on to a sleep of an hour. Plain asyncio 3.11 loses the cancellation in the same way, as I confirmed on that code. The child's group was ending from 73.8 to 74.8 s into the run, and a sibling's cancellation shows at 74.7 s. The record does not hold the child's own, so this is not proved |
| `without-links` | **Not caught.** It was ended after 900 s | The removed safeguard had its effect, since two sessions parked for a missing blob. But the probe never reached its claims. My guess is that it kept repeating a read of such a blob. An earlier run was caught in 205 s, and `shared_checkpoints` itself held |

## A crash that no check reported

The logs of `families` and of two soaks each show an agent worker that crashed with `AttributeError: 'Ending' object has no attribute 'main'`. Its host had asked which calls an agent awaits, just after that agent had ended. The worker's agents are replayed, so nothing is lost. The audit notices a node that exits, but not a worker that does, and I found this only while I read the logs for another reason. I first guessed that the agent had not yet begun, which was wrong. The fix, 4d3b3ee3, came after this audit. It has a test and I read it, but no job was run on it.

## The jobs that passed

| Kind | Jobs |
|---|---|
| Runs under faults, in which all 32 checks held | `blobs`, `bulk`, `calendar`, `clocks`, `closes`, `crowd`, `deploy`, `deposed`, `engines`, `growing`, `ledger`, `leftovers`, `lending`, `marathon`, `outages`, `overload`, `sandboxes`, `starved`, `storm`, `swarms`, `tangle`, `thinkers`, `upgrade` |
| Probes, in which every claim held | `backup_and_restore`, `blobs_on_every_disk`, `books_in_a_deploy`, `books_while_cells_change`, `checkpoints_through_power_cuts`, `committed_files`, `drains`, `every_disk_in_turn`, `expiry`, `expiry_in_a_storm`, `failed_copies`, `forgetful_majority`, `frameworks_in_a_storm`, `full_tenant`, `gateway`, `hosts_and_their_blobs`, `idle_sessions`, `large_values_in_a_storm`, `late_copies`, `limits`, `lost_cells`, `lost_shells`, `lost_workers`, `majority_of_disks_lost`, `one_machine_commands`, `one_wrong_clock`, `other_ways_to_fill`, `paused_writers`, `quota`, `restored_questions`, `saved_or_refused`, `shared_checkpoints`, `unruly_agents`, `unruly_tools`, `user_tokens_in_a_storm`, `watched_talks`, `watched_talks_in_frames` |
| Runs with a safeguard removed, each of which was caught | `without-catch-up`, `without-clone-times`, `without-every-promise`, `without-fence`, `without-groups`, `without-lease`, `without-link-tenants`, `without-log-closing`, `without-saved-state`, `without-unhandled`, `without-whole-replies` |

A job of probes is named after its first. [`suite.py`](../audit/suite.py) lists the others.

## Single faults and the soaks

`single_faults` is not in the suite. It held for 31 of its 34 faults, and **missed its limit for three**:

| Fault | Longest turn, s | Limit, s |
|---|---|---|
| Both global controllers are killed | 0.6 | 0.55 |
| A host is cut off from every model node | 7.3 | 6 |
| One of the three members is cut off from the others | 3.6 | 2.5 |

The first is [known to follow the machine's load](open-scheduling.md#the-audits-single_faults). To diagnose the second I repeated that fault four times, once the machine was quieter, and the turns took 0.4 to 3.5 s. The same cut of the other two members gave 1.3 and 1.4 s. Neither miss has been traced.

| Soak | Requests | Gateway calls | Sessions | Faults | Broken promises |
|---|---|---|---|---|---|
| One cell | 19,484 | 1,725 | 188 | 54 | 0 |
| Two cells, with shards moving | 22,457 | 2,027 | 281 | 43 | 0 |
| One cell with `frame_log` | 27,360 | 2,170 | 361 | 59 | 0 |

In the first soak, a fault killed the process in which a starting host was importing the app. The host exited with that reason, and served once it was started again.

## Watched conversations

Mapping the promises to the checks showed that the audit had none for most of what a long-lived assistant uses. It checked that live text was something a model had said, but not that a viewer got all of it, once. No job replaced a node in place, let one join, or carried a chat and a workspace through a restart. So I wrote the probe `watched_talks`, whose [checker](../audit/talks/checks.py) has 13 claims, and a test that damages a record in 20 ways.

| Probe | Turns | Stopped; abandoned | Views of a reply | Pieces of text | Copies used, before the storm | Wrong or excused |
|---|---|---|---|---|---|---|
| `watched_talks` | 98 | 23; 11 | 4,427 | 43,745 | 27 | 0 |
| `watched_talks_in_frames` | 97 | 21; 9 | 4,185 | 42,718 | 22 | 0 |

My checker was wrong three times before it was right, and two of those showed gaps in the manual:

- It took a turn's last event to clear the screen. But a viewer who is behind can get the next turn's text before that event.
- It expected an event that an agent emitted just before it raised. But a step that parks its session [stores none of its events](a-bug-parks.md).
- It refused an empty piece at offset 0, which only clears the text of a call that runs again.

## The promises and their checks

| Promise | In the audit | In the soaks |
|---|---|---|
| A value is on a majority before anyone sees it, and all see that one value | `one_value`, `majority_first`, `same_replay`, `not_made_again`, `real_value` | Yes, through power cuts |
| Messages come once and in order, and events never change | `each_message_once`, `same_events`, `events_in_order` | Yes, with dropped events |
| No reply goes back in time, and a complete list is complete | `never_back_in_time`, `replies_agree`, `complete_lists` | Yes |
| A late request reaches no later session | `late_copies`, `reuse_in_a_storm`, `stale_handles` | Yes |
| A question takes one answer | `restored_questions` | Yes, with rival answers |
| Only a whole reply commits | `real_value`, `half_replies` | Yes |
| Dependencies come first | `dependencies_first` | Yes |
| An object has one holder, and the last good state | `one_holder`, `right_state`, `leftovers_end` | Yes |
| Workspaces keep their files, and no command runs in the wrong shell | `committed_files`, `lost_shells`, `books_in_a_deploy`, `watched_talks` | Directories only |
| Checkpoints, forks and files restore byte for byte, and are freed | `shared_checkpoints`, `checkpoints_through_power_cuts` | No |
| Caches change only time | `same_prompt`, `private_caches` | Yes |
| A viewer gets each word once, and the whole reply | `watched_talks`, `real_tokens` | Tools' output only |
| A restart carries its chat and workspace, and takes the new version | `watched_talks`, `right_version` | Plain arguments only |
| A bug parks a session, and its turn can be abandoned | `watched_talks`, `parking`, `changed_files` | No |
| A deploy, a joining node or a killed host starts no step again, with standbys' copies or without | `watched_talks`, `drains`, `long_steps_survive_hosts` | No |
| Other frameworks' agents repeat no finished call | `frameworks_in_a_storm` | No |
| A member with an empty, old, torn or full disk loses nothing | `ledger`, `every_disk_in_turn`, `forgetful_majority`, `majority_of_disks_lost`, `back_in_time`, `full_disks`, `replacing_a_member` | Yes, but for torn logs |
| Blobs and frames are as durable as the ledger | `blobs`, `hosts_and_their_blobs`, `blobs_on_every_disk`, `paused_writers` | Yes, through power cuts |
| Shards move between cells whole, and a lost cell never passes for an empty one | `growing`, `books_while_cells_change`, `lost_cells` | Moves only |
| Backups restore, and an upgrade loses nothing | `backup_and_restore`, `upgrade` | Backups only |
| Tenants and user tokens reach only their own | `tenants_apart`, `access`, `user_tokens_in_a_storm` | Tenants only |
| Usage is what was served, and an idempotency key has one reply | `books_in_a_deploy`, `idempotent_chats`, `gateway` | Yes |
| Admitted sessions keep going | `all_finish`, `expected_replies`, `tangle`, `starved`, `full_tenant` | Once faults heal |
| Short steps keep 3x | `crowd`, `waking`, `neighbours`, `unruly_agents`, `unruly_crowds` | No |
| A fault's pause has a limit | `single_faults` | No |
| A wrong clock breaks nothing | `clocks`, `calendar`, `wrong_clocks` | No |

## What no record covers

These promises rest on the test suite or the benchmarks alone:

- The 3x target at full size, and during faults. Storms print it and do not judge it.
- The pauses of 0.2 and 0.9 s with a standby's copy. `single_faults` allows a lost host 3 s, and its client 3 s more.
- A reply that moves to another server, shared KV stores, and anything that needs a real engine.
- Live text of reasoning and tool calls, a viewer who is very far behind, and the client for pages.
- MCP servers, and a framework's conversation that restarts at each turn.
- A workspace's confinement, network and image, and the save of what its background programs wrote.
- A host's budget of memory, and model servers that are added while it runs.
- Data of formats 1 to 4, ledgers of five members, and other versions of etcd than 3.5.16.

## The pass before the last fixes

The suite, then of 69 jobs, also ran once on 2acd5611, on nine cores that it shared with other probes. 65 jobs passed. `crowd` missed 3x with 2 of 194 steps late, `neighbours` missed it in three cases, and `waking` held.

The fourth was an outdated check. `engine_failures` expected three requests to a server that sends garbage, and saw six. Calls are now streamed by default, and a malformed stream is asked for again whole. The check now demands exactly that sequence, and someone who did not write the change judged it as strict.

These also held once, on 2acd5611 or a commit soon after it, and were not run again: the profile `staged`, and the probes `door`, `long_outage`, `slow_clients`, `fatal_request`, `backups_in_a_storm`, `stale_drafts` and `inherited_folders`. The profile `rolling` was not run, since this release is not a rolling upgrade.
