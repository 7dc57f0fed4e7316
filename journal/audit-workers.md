# Auditing agents' workers, reused ids and the new commit path

## Problem

After [the last audit](audit-isolation.md), agents moved to worker processes, requests got generations, snapshots began to cover a method's whole process,
and the commit path, the frames and the failure detector all changed. That audit had also left two jobs failing, and had never run on several machines.
The auditor, a model, wrote none of `src/`.

All runs used 8-core VMs, at most three jobs on each, unless the text says otherwise. The VMs differ in speed by up to 2x. No limit, workload or seed was loosened.

## What is promised, and how it was tried

[The audit's README](../audit/README.md) maps the five promises and the older claims to checks. These sentences are new:

| The manual says | Probe |
|---|---|
| A late copy never opens a deleted session again, or reaches its successor | `late_copies` leaves 60 requests of five kinds in a paused host, and deletes and reopens their ids. `reuse_in_a_storm` reuses 24 ids among faults, with Stoker's client and with plain requests that do and do not name a generation |
| A handle stays with its session | `stale_handles` |
| No agent can stall or end a host, or stop another session | `unruly_agents` tries ten misdeeds beside 12 sessions of the same agent in two tenants. `unruly_crowds` gives one to as many as 60 sessions at once. `unruly_veterans` first lets the agent take 9,000 harmless steps |
| An agent may be replayed in another worker at any time | `lost_workers` kills and pauses workers in mid-step. The job `trusting` moves runs between workers and the host's loop among faults |
| A host's agents run the code that it loaded | `changed_files_and_lost_workers`, `late_imports` |
| What a method changes in its process is saved or refused | 23 more habits in `saved_or_refused` |
| A shared tool that raises leaves nothing running beside its retry | `leftovers_end` is now given that case too |
| Large values travel in pieces, and arrive whole | `large_values_in_a_storm` passes texts of 33 KB to 12 MB through a message, a tool, a snapshot and an event |
| A hung request costs 15 to 25 s | `failed_copies` |

## First pass

The product changed throughout, so each row names its commit. `d56037e` was the branch that later landed as `5c97637`.

| Commit | Jobs | Verdict |
|---|---|---|
| `c6cf79b` | The whole suite of 38, with 0.3.0 as the older release | 37 passed, among them `expiry_in_a_storm` and `one_machine_commands`. All five removed safeguards were caught. **`crowd` failed** |
| `d56037e`, with agents in workers | 22 of those jobs | 21 passed. **`engines` failed** |
| `d56037e` | The new probes, in seven jobs | **Three failed**: `unruly_veterans` twice, and `changed_files_and_lost_workers` |
| `afc914f` to `6f75f64` | 12 jobs, of which seven runs had trusted agents moving to and from the loop | All passed |
| `84f3bb5`, with trust off by default | Nine jobs, among them `neighbours` (worst turn 2.8x) and `unruly_veterans` (1.6x) | All passed |
| `84f3bb5` | Outside the suite: `fatal_request`, `slow_clients`, `backups_in_a_storm`, `needed_after_a_cut`, `long_outage`, `back_in_time`, `single_faults` | All held. The VM of `single_faults` was given back after 22 of its claims, before it had ended |

| Fault | Found by | Since |
|---|---|---|
| An agent that a busy host had come to trust could still end that host. One long call into C stalled another tenant for 17 s, or 34x | `unruly_veterans` | `b4a2b31` turns trust off by default |
| If the app's file had changed and the process that forks workers was killed, a living host's sessions got the new code, or all parked | `changed_files_and_lost_workers` | `f5c5ff5` ends that host |
| A module that an agent imported was read from the disk again in each worker, so equal sessions gave different answers | `late_imports` | Fixed in `31e2721` |
| A hung model call whose copy was refused or aborted once took 61 s. In `engines`, seed 619349320, two copies gave no result and a session stood still for 110 s. The fault is older than these changes | `all_finish`, then `failed_copies` | Fixed in `2e229b1`: 21 s |
| A handle that had only read events went on with the next session of its id, and skipped an event | A script, now `stale_handles` | Fixed in `db17af3` |
| A generation that ended in a newline got 500 | The same | Fixed by `84f3bb5` |
| A setting that a library keeps in C, such as `csv.field_size_limit(n)`, is neither saved nor refused | A habit that was not kept | **Open.** The manual leaves out "the effects of its functions" |

**`crowd`** missed the 3x with seed 92620166: its p99 was 3.3x, from 3 late steps of 241. All three were tools that raised and ran again, a miss that the promises already state.
To see whether it had become more common, two VMs then alternated old and new code for eight runs each:

| | p99 of short steps in each run | Late steps | Runs that failed |
|---|---|---|---|
| `0731c29` | 2.1, 2.1, 2.3, 2.4, 2.4, 2.4, 2.4, 2.5 | 6 of 2,047 | 0 |
| `d56037e` | 2.1, 2.1, 2.3, 2.3, 2.3, 2.4, 3.0, 3.2 | 7 of 2,084 | 1, seed 103079951 |

Every late step had raised. These runs cannot tell the two apart.

## Second pass, at `7f22cbf`

**All 45 jobs of the suite passed at the first try**, on fresh seeds and with 0.3.0 as the older release. Its 19 runs with no safeguard removed had 104,741 futures and 874 moves of a holder.
All five removed safeguards were caught. `crowd` had a p99 of 2.4x, and the worst turn of `neighbours` took 2.8x. Beside agents that crashed or hung, another tenant's worst turn took 1.5x.

Each seed that had failed before was also run once. A seed fixes the faults and not the timing, so a pass proves less than a probe's does.

| Job and seed | Verdict |
|---|---|
| `crowd`, 92620166 and 103079951 | Held, at 2.4x and 2.3x. Nothing was changed for it, so it can still miss |
| `engines`, 619349320; `tangle`, 538961030; `expiry_in_a_storm`, 507985794 | Held |
| `without-fence`, 299591504 | **Not caught, again.** All 31 checks held with the fence removed. Two fresh seeds did catch it, one in each pass |

Outside the suite, `single_faults`, `door`, `every_disk_in_turn`, `forgetful_majority`, `majority_of_disks_lost`, `full_disks` and `replacing_a_member` all held.

**A crowd of bad agents still delays its own tenant.** `unruly_crowds` judges only the other tenant, and prints the rest. Beside 60 sessions that each computed for about a second,
the worst turn of an innocent session of the same agent and tenant took 14 s (28x). Beside 12 long calls into C it took 26 s (52x). With at most three culprits it stayed within 2.1x.
None of those sessions was stopped, and no host ended.

## On several machines

Three VMs each ran a ledger member, a host and a third of the other nodes, and a fourth ran 24 users for 150 s. Besides the seed's own faults, whole VMs were partitioned
both ways and one way, paused for 8 to 14 s, and lost power, which drops their unsynced writes. Clocks were taken to agree within 0.15 s.

| Commit | Profile and seed | Power cuts and splits | Futures | Moves of a holder | Verdict |
|---|---|---|---|---|---|
| `c6cf79b` | `storm`, 306684069 | 2, and a split into three | 14,673 | 205 | All 31 checks hold |
| `d56037e` | `thinkers`, 470398670 | 3, two of them at once | 8,873 | 103 | All 31 checks hold |
| `6f75f64` | `bulk`, 736305057 | 2 | 14,594 | 171 | All 31 checks hold |
| `7f22cbf` | `storm`, 578132961 | 3, two of them at once, and a split into three | 12,083 | 151 | All 31 checks hold |

These runs do not judge the 3x, since most steps meet a fault. Their short steps had a p99 of 6.6x, 3.5x, 3.8x and 9.4x.

## The audit's own mistakes

- Its count of outcomes seen in a worker read 0 in every run, since it looked for a module's old name. No check uses that count.
- `changed_files_and_lost_workers` first required the host to live on. The fix ends the host, so the probe now puts the old file back once it has ended. It still accepts only the old code's answer.

## Not tried

No run used a real model server, or a proxy in front of the hosts. No probe deletes 1,024 sessions of one shard under a late copy, or crashes a worker that holds hundreds of sessions.
`failed_copies` has one server, so only the profile `engines` meets a copy that fails on a peer.
