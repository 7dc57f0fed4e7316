# The audit of format 4

**The problem.** Blobs, cells, moves, workspaces, usage and a new policy had come since the audit's suite last ran whole. Its cluster also had no `lease_grace_s`, which `stoker init` sets to 30 s. So it tried neither the new code nor the lease that real clusters have. The auditor wrote none of the product's code, and fixed none of it.

All runs were on real processes and real etcd, with TLS and tokens, unless they are called simulated. They shared a 32-core machine whose load was 25 to 130, and most were held to six of its cores. So they say much about wrong answers, and little about times.

## What was added

| Added | What it checks | Shown to fail |
|---|---|---|
| The probes `books_in_a_deploy` and `books_while_cells_change` | Workflows and gateway calls run through a storm. The mock gives each attempt its own count of tokens, so usage must match the committed replies to the token. Hosts get another wording of the prompts at each start. A workspace's file, its shell's variable and its background program are checked, and so are versions, timelines, budgets and the blobs of deleted sessions. The second adds a cell and retires the first among faults, and then wipes it | Without the head's billing mark, red was charged for 466 replies in place of 443. It also failed without the erasing of blobs, the report of a lost shell, and prompts' names |
| The probe `lost_cells` | Each cell loses every disk in turn. No host may take it for empty or give a part of the usage, a backup must fail, and a restore must bring every session back | Without the refusal to add a lost cell, and with partial usage allowed |
| The probe `frameworks_in_a_storm` | LangGraph, the OpenAI Agents SDK and Pydantic AI, with parallel tools, restarts and reworded instructions | Without prompts' names, a session parked |
| The move `lend`, and the profile `lending` | A child cancels its calls on a parent's object just as they end | On a21789bc, which had that bug: 73 breaches of `right_state` in 30 s |
| The profile `ambushes` | Only aimed faults on running methods | See below |
| The profiles `outages` and `blobs`, and faults on whole cells | The grace, blob servers that die or freeze in pairs, and cells that are killed, paused or cut off | They use the old checks |
| The check `right_version` | A session moves only forwards, only at a restart, and when its status says so | On a forged record |

| `ambushes` | holders replaced while paused | while cut off | breaches of `one_holder` |
|---|---|---|---|
| As shipped | 11 | 2 | 0 |
| Without the lease | 10 | 2 | 24 |
| One host's promise is enough for the grace | 8 | 3 | 7 |

## What it found

| | Fault | How it was found | Now |
|---|---|---|---|
| 1 | A cancelled `Workspace.edit` or `write` could leave the file empty or cut, and that was committed. It did in 30 of 400 tries | Reading, and then a real jail | Fixed: 0 of 400 |
| 2 | What a confined program wrote through `mmap` was not saved, because `/proc/PID/maps` shows the jail's paths | Reading, and then `stoker dev` | Fixed |
| 3 | `stoker cell retire` could drop the cell's last bills, if one of its hosts was adding them up just then | Reading, and a forced race in memory | Fixed |
| 4 | A retired cell came back when one of its hosts rewrote its card. Once it was wiped, usage and every change to a tenant got 503 for good | The first run of `books_while_cells_change` that got that far | Fixed |
| 5 | Shards could enter a cell after `retire` had returned, since a batch kept the plan that it began with | Reading the fix of 4, and then simulated | Fixed |
| 6 | While a cell is down, a host that has read no totals admits a tenant whose budget is spent | Reading, and then simulated | Its own cell now counts, and the docs give the rule |

Three of the six were in retiring a cell, which the old profile `growing` did only after its faults had healed. Five came from reading, and no storm would have met the first two, since the audit's tools never cancel a write or map a file.

## Alarms that were the audit's

| Alarm | Cause | What changed |
|---|---|---|
| `majority_first` | A gateway request with no key is answered with no ledger, as promise 5 says | Only those requests are exempt |
| `never_back_in_time` and `right_ending`, in `deploy` | They took a session's version for fixed | `right_version` has the new rule |
| No warning of a request that is always aborted | A canary now shows that the server is sound | The probe asks that the call fails, after its twelve free tries |
| A deleted session was still there | Its data showed a tombstone beside a closed session. A deletion takes two commits, and a takeover can fall between them, before any reply. The repeat then gets 428, and the probe took any status for success. It had not recorded the status, so this is inferred | The probe follows the 428, and requires 200 or 404 |
| Three turns had no timeline | `--hurried` evicted sessions after 1 s, which is also when timelines are stored | It shortens both |
| `full_tenant` missed 60 s after a blackout, twice | The first guess, a lack of CPU, was wrong. Nodes took 13 s to start, objects waited 38 s for the grace, and a handover 9 s later began that wait again | The limit is the old one plus the grace |
| `stoker up` took over 60 s to serve again after a kill | It took about 40 s just to start on the shared cores | Nothing. It held when repeated |

So after every node restarts at once, objects waited 50 to 61 s here, where the docs say about 30 s more than usual. Each new owner of a shard starts the wait again.

## Outside parts

None of these gave a fault that could be shown.

- **bubblewrap.** `--die-with-parent` can miss a parent that dies during the set-up, and follows the parent's thread. No command is sent before the jail answers, its first process ends when its socket closes, and it is started from the worker's loop.
- **zstandard.** A compressor must not be shared between threads, and the shared ones are used only on the host's loop. `decompress` needs a frame's size, which the frames that it is given have. A `stream_reader` does not report a cut, but its parts have checksums.
- **fsync.** A blob's draft is closed, and opened again to be synced. Linux reports a failed write to the new descriptor only while the inode stays in memory. A disk error and an eviction would have to fall within those milliseconds on two members. This was not tested.
- **etcd.** Its tracker confirms the compaction without a pause that came with 3.5.16, and the flag that Stoker now sets for it.
- **aiohttp.** The gateway's stream is a response of Stoker's own making. aiohttp 3.14.5 asks it only for `prepare`, `write_eof` and `keep_alive`, which it has, as long as the access log stays off.
- **The frameworks** were read only on Stoker's side, and tried in the probe.

## Fault tests that changed

The tests of faults that changed since a21789bc were compared statement by statement, with names left out.

| Change | As strict? |
|---|---|
| `ledger/test_blobs.py` cuts the power in the middle of a write | Yes. No assertion changed, and the cut now always has something to drop |
| `sim/test_grace.py` excused any leak on one seed | No. The excuse is gone again. The trial now waits out the grace only if all that is left are revocations of dead holders, and that is as strict |
| `host/test_ledger_space.py` lets values of 1 MB fill 0.91 of the quota, in place of 0.8 | No. The old bound is a known issue with a strict expected-to-fail test, and the case now runs at eight phases |
| The rest | Yes. They are renames, or new tests |

## The last audit

The first repeat of the audit was cut off, and its results were lost. This one began before the code froze, so that what it found could still be fixed. It added the probes `lost_shells` and `restored_questions`, and the profile `starved`.

### Before the freeze

| | Fault | How it was found | Now |
|---|---|---|---|
| 7 | A lost shell passed for unchanged after `BASH_DIR=build`, `HOSTNAME=x`, `IFS=,` or `set -- build`. The next command then ran in a new shell, where `./$BASH_DIR/*` meant every file | Reading ace2460c, and then a rehearsal | Fixed in 24848cd1. All 13 changes that were tried now cause a refusal, and 13 commands that change nothing cause none |
| 8 | After a restore, an answer to a forgotten question was confirmed if the new question with its number already had an equal answer. It reached no agent | Reading 1fcc7042, and then `restored_questions` | Fixed in 4f8b6fec, unless the client has dropped that event |

Of 38 jobs before the freeze, two failed. One showed fault 8. In the other, `books_in_a_deploy` with seed 218840023, a host served one call of a tenant whose budget was spent. That host had started 13 s before, and the ledger had no majority. The docs allow this if the host has read no totals yet, which the probe had not recorded, so it is inferred. The probe now says when the host last refused, and is as strict as it was.

`lost_shells` fails, with every file deleted, if only the first command after a loss is refused. The changes to blob requests, weights of hosts, listings and engines' priorities were read, and gave no fault.

### On the frozen code

The product was 0755d7e1, and every seed was fresh. All 64 jobs of the suite ran, with release 0.4.0 as the older one. Up to nine shared 16 cores, and the machine's load was often over 100.

| Jobs | Result |
|---|---|
| 53 | Held |
| 7 | Each caught the safeguard that it removes |
| `waking`, `crowds_own_tenant` | Missed the 3x, as their known issues say |
| `crowd`, `neighbours` | **Failed** on the 3x |

A second `starved` storm, of 180 s, also held. In the suite's own, the two starved hosts went down to an eighth and a half of a share. They are starved by signals that imitate a CPU quota, and not by a busy neighbour.

Of the 13 probes outside the suite, ten held, `door` and `single_faults` **failed**, and `slow_clients` was stopped for lack of time before it gave a result. Five members and several machines were not tried.

The 27 runs that kept every safeguard had 893 sessions, 76,569 futures and 102,293 replies to clients. They met 1,014 faults: 342 pauses, 318 cuts, 233 kills, 52 drains, 51 spoilt disks, 7 ambushes, 7 deploys and upgrades, and 4 starvations. The probes do not count their requests or faults, so those are not included.

| Promise | Verdict |
|---|---|
| 1. One durable value | Held |
| 2. Dependencies first | Held |
| 3. One holder | Held in 942 moves. The aimed faults had 14 holders replaced while paused, and 7 while cut off |
| 4. Caches change only time | Held |
| 5. Admitted sessions keep going | Held. Every one finished |
| 5. Short steps within 3x | **Missed** in the four jobs above. Among faults it is not judged, and the p99 was 2.5 to 165x |
| 5. One tenant cannot stop the others | **Missed** for new sessions, in `door` |
| 5. Pauses after one fault | Held for 33 faults of 34 |
| Usage, budgets, workspaces, questions, cells, backups and the upgrade | Held |

### What failed

**`door` found a bug that is open.** Beside one tenant's flood of 1,500 sessions, another's ten were not all admitted in 90 s. It was run once more, to log the refusals. Seven got in within 2.5 s, and two were told to wait 15 s and then 45 s, which is within the limit. A host puts only one ticket of a modest tenant first at a time. The tenant's others go behind the flood with equal waits, come back together, and collide again. In a simulation of one host and a flood of 500, seven of ten were in after 90 s, and eight after 300 s.

**`crowd`** had 3 late steps of 236 with seed 615495614, and a p99 of 3.2x. All three had raised on purpose and been retried, and each first attempt began within 20 ms. The check counts only the last attempt as service. The promises did not list this case until afterwards.

**`neighbours` failed twice.** The first run shared its cores with other clusters and busy loops. Quiet turns took up to 5.8x in two cases, most of them just as 300 other sessions got their messages. It was repeated once, on four cores of its own. Those cases held, but beside a fan-out of 9,000 calls, 3 turns of 138 were late, at up to 3.1x. All six quiet sessions waited about 1 s as it began. That is the length of its calls, so they probably waited for a slot.

**`single_faults`** had a turn of 0.6 s with both global controllers dead, where it allows 0.55 s. The median was 0.28 s, and the slowest came 9 s after the kill, so a lack of CPU is the likely cause. That was not shown, and it was not repeated. This probe could not have finished before, since a clean-up had removed an argument that it needs.

One starved host also logged five errors from uvloop, for TLS writes on a closed connection. No check failed with them.

### Tests that changed

`ledger/test_power_cut.py` now finds its processes before the writers start. The tests of answers name a question by its event. No assertion or limit was loosened, so they are as strict as they were.

## After the last fixes

Three changes followed a7ee51a1. `stoker dev` waits for its sandbox, `durable_file` truncates at the end, and a takeover replays sessions with results before those that only a poll waits for. Reading them gave no fault. Tests were only added, and no assertion, limit or check was loosened.

A fourth change kept one session's fan-out off a quarter of the slots. In a simulation it took busy neighbours from 2.8x to 1.0x. But 20 short calls on 8 slots went from 3.0x to 4.0x, beside slots that were idle, and promise 5 covers up to 24. It was taken back.

Two probes are new. `stale_drafts` restarts members that the older release ran, and restores a backup that was written over a longer `.partial` file. It fails if `durable_file` does not truncate. `inherited_folders` starts `dev` and `up` on the older release's folders. A disk stamp, a learner's mark and a shard count were also written over longer drafts by hand, and each read back right.

### Before the freeze

Twelve jobs ran on 2fdc0a8e, which still had the fourth change. Nine storms with 313 faults held, as did `full_disks` and `slow_clients`. **`neighbours` failed** in two cases of seven, on four cores of its own, though CI began during its last minute. With every sandbox down, 6 turns of 144 were late, at up to 4.6x. Beside long tools, 4 were, at up to 3.6x.

### After the freeze

The product was 3cf600c9, with a7ee51a1 as the older release. Each job ran once, on a fresh seed. The suite's other jobs were not repeated, nor were `door` and `single_faults`.

| Jobs | Result |
|---|---|
| `backups_in_a_storm`, `drains`, `full_disks`, `stale_drafts`, `one_machine_commands`, `ledger`, `storm`, `families`, `deposed`, `starved`, `deploy`, `sandboxes`, `backup_and_restore` from the older release, `every_disk_in_turn`, `ledger` with five members, `slow_clients`, `rolling`, `marathon`, `thinkers`, `ambushes`, `lending`, `swarms` | Held |
| `neighbours` | **Failed** on the 3x |

The 14 storms had 461 sessions, 53,625 futures, 49,179 replies to clients and 498 moves of a holder. They met 533 faults: 171 pauses, 151 cuts, 132 kills, 35 spoilt disks, 19 drains and 25 others. The probes do not count theirs, and the 3x is not judged among faults.

`neighbours` failed in one case of seven. Beside long tools, 2 turns of 144 were late, at just over 3x. a7ee51a1 ran at the same time, also on four cores of its own, and failed in three cases, at up to 5.1x. So the miss is not new. In each case that failed, 300 other sessions get a message at once. The cause was not traced.

### After the fix for reused process ids

f991005a then stopped a resumed sandbox from killing a stranger that has its dead worker's id. Seven jobs ran once on it, and all held: `sandboxes`, `ambushes`, `leftovers`, `lost_workers`, `unruly_tools`, `committed_files` and `lost_shells`. The three storms met 94 faults. They had 7 holders replaced while paused, and 4 while cut off. None of these jobs forces an id to be reused, so only `sandbox/test_reused_ids.py` shows the fix itself.

Reading it showed an older gap, which was not reproduced. A node that is paused after a worker's fork, and before it reads the worker's id, takes whichever process has that id by then for its worker.
