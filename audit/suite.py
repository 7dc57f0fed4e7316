"""Many runs and probes side by side, each in namespaces of its own, with a verdict for each."""

import asyncio
import re
import shlex
import shutil
import signal
import sys
import time
from typing import NamedTuple

CORES_A_JOB = 3
JOB_S_MAX = 900
_FINDING = re.compile(r"BROKEN ([^:\n]{1,70})")
_UNTRIED = re.compile(r" 0 (paused|cut off) holders overtaken")


class Job(NamedTuple):
    name: str
    arguments: str
    must_break: tuple[str, ...] = ()
    """With a safeguard removed, one of these checks must notice."""
    known: tuple[str, ...] = ()
    """Checks that fail on a known issue. One of them must fail, and no other may."""


def _run(profile, more=""):
    return Job(profile, f"run --profile {profile} --seconds 75 --users 16 {more}")


def _probes(*names):
    return Job(names[0], f"probe {' '.join(names)}")


def _without(safeguard, profile, *checks, seconds=45):
    arguments = f"run --profile {profile} --seconds {seconds} --users 12 --without {safeguard}"
    return Job(f"without-{safeguard}", arguments, checks)


def _probe_without(safeguard, probe, *claims):
    return Job(f"without-{safeguard}", f"probe {probe} --without {safeguard}", claims)


_RESTORES = "every confirmed checkpoint restores exactly"

JOBS = [
    _probes("watched_talks"),
    _probes("watched_talks_in_frames"),
    _probes("books_while_cells_change"),
    _probes("lost_cells"),
    _probes("shared_checkpoints"),
    _probes("checkpoints_through_power_cuts"),
    _probes("books_in_a_deploy"),
    _probes("frameworks_in_a_storm"),
    _probes("forgetful_majority"),
    _probes("every_disk_in_turn", "needed_after_a_cut"),
    _probes("majority_of_disks_lost", "back_in_time", "full_disks", "replacing_a_member"),
    _probes("expiry"),
    _probes("neighbours"),
    _probes("unruly_agents"),
    _probes("unruly_veterans", "unruly_crowds"),
    _probes("crowds_own_tenant")._replace(known=("turns of its own tenant are on time",)),
    _probes("late_copies", "reuse_in_a_storm"),
    _probes("failed_copies", "late_imports", "stale_handles"),
    _probes("large_values_in_a_storm"),
    _probes("hosts_and_their_blobs"),
    _probes("committed_files"),
    _probes("lost_shells"),
    _probes("user_tokens_in_a_storm"),
    _probes("restored_questions"),
    _probes("lost_workers", "changed_files_and_lost_workers"),
    _probes("other_ways_to_fill"),
    _probes("idle_sessions"),
    _probes("unruly_tools", "retries"),
    _probes("full_tenant", "full_tenant_in_a_storm", "large_openings"),
    _probes("one_wrong_clock", "wrong_clocks"),
    _probes("expiry_in_a_storm", "deleting_in_a_storm"),
    _probes("backup_and_restore", "growing_in_a_storm"),
    _probes("blobs_on_every_disk", "frozen_blob_servers", "backup_while_collecting"),
    _probes("quota", "hard_quota"),
    _probes("limits", "access", "refusals_to_start", "streams", "call_limits"),
    _probes("gateway", "private_caches", "engine_failures", "one_bad_engine", "half_replies"),
    _probes("drains", "interrupted_deploy", "long_steps_survive_hosts", "parking"),
    _probes("one_machine_commands", "python_client", "session_commands"),
    _probes(
        "saved_or_refused", "lost_failures", "untidy_tools", "changed_files", "other_arguments"
    ),
    *map(_run, ["storm", "thinkers", "leftovers", "closes", "swarms", "engines", "bulk"]),
    *map(_run, ["ledger", "deploy", "tangle", "overload", "clocks", "crowd"]),
    *map(_run, ["ambushes", "outages", "lending", "starved"]),
    _run("sandboxes", "--grace 0"),
    *(_run(profile, "--hurried") for profile in ["growing", "blobs"]),
    _run("waking")._replace(known=("short_steps_on_time",)),
    *(_run(profile, "--hurried") for profile in ["families", "calendar", "marathon", "deposed"]),
    Job(
        "without-catch-up",
        "probe blobs_on_every_disk --without blob-catch-up",
        ("no blob is lost",),
    ),
    _probes("paused_writers"),
    Job(
        "without-log-closing",
        "probe paused_writers --without log-closing",
        ("a deposed host commits nothing", "every session keeps its events, and carries on"),
    ),
    _probe_without("links", "shared_checkpoints", _RESTORES),
    _probe_without("clone-times", "shared_checkpoints", _RESTORES),
    _probe_without("link-tenants", "shared_checkpoints", "no tenant gets another's files"),
    _probe_without(
        "groups", "user_tokens_in_a_storm", "no token reaches another group, or outlasts its end"
    ),
    _without("lease", "ambushes", "one_holder", seconds=75),
    _without("every-promise", "ambushes", "one_holder", seconds=75),
    _without("fence", "deposed", "one_value", "same_events", "right_ending", "idempotent_chats"),
    _without("saved-state", "sandboxes", "right_state"),
    _without("unhandled", "families", "real_value"),
    _without("whole-replies", "engines", "real_value"),
]
"""The longest come first."""


def jobs(older):
    """The upgrade needs the `src` folder of an earlier release."""
    return [_run("upgrade", f"--older {shlex.quote(older)}")] * bool(older) + JOBS


def verdict(job, code, output):
    """Whether it passed, and a few words on it."""
    found = list(dict.fromkeys(each.strip() for each in _FINDING.findall(output)))
    if caught := [name for name in found if name in job.must_break]:
        return True, f"caught by {', '.join(caught)}"
    if "ambushes" in job.arguments and not found and _UNTRIED.search(output):
        return False, "INCONCLUSIVE: no holder was replaced while it was paused or cut off"
    if job.must_break:
        return False, f"NOT CAUGHT (exit {code})"
    if new := [name for name in found if name not in job.known]:
        return False, f"BROKEN: {'; '.join(new)}"
    if found and code == 1:
        return True, f"fails as expected: {'; '.join(found)}"
    if job.known and code == 0:
        return False, "HOLDS, though it is listed as a known issue"
    return code == 0, "holds" if code == 0 else f"DID NOT FINISH (exit {code})"


async def run(folder, chosen, at_once):
    """Prints each verdict as it comes, and returns whether all passed. Only failures keep data."""
    folder.mkdir(parents=True)
    slots = asyncio.Semaphore(at_once)

    async def do(job):
        async with slots:
            began, log = time.time(), folder / f"{job.name}.log"
            code = await _execute(job, folder / job.name, log)
        passed, words = verdict(job, code, log.read_text())
        if passed:
            await asyncio.to_thread(shutil.rmtree, folder / job.name, ignore_errors=True)
        print(f"{job.name:22} {time.time() - began:4.0f} s  {words}", flush=True)
        return passed

    passed = await asyncio.gather(*map(do, chosen))
    print(f"{sum(passed)} of {len(passed)} passed. The details are in {folder}/*.log")
    return all(passed)


async def _execute(job, folder, log):
    command, *rest = shlex.split(job.arguments)
    with log.open("w") as file:
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "audit", command, folder, *rest, stdout=file, stderr=file
        )
    try:
        return await asyncio.wait_for(process.wait(), JOB_S_MAX)
    except TimeoutError:
        return -signal.SIGKILL
    finally:
        if process.returncode is None:
            process.kill()  # Its namespaces, and all in them, end with it.
            await process.wait()
