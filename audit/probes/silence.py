"""Wrong answers that come with no error, each on a `stoker dev` of its own."""

import asyncio
import contextlib
import inspect
import itertools
import shutil
import time

from audit.model import HALVES
from audit.probes import cases
from audit.probes.onebox import one_box

ABORTS_FREE = 12


@contextlib.asynccontextmanager
async def _cases(outer):
    path = outer.plan.folder / f"cases_{outer.name()}.py"
    shutil.copy(cases.__file__, path)
    async with one_box(outer, "dev", str(path)) as (lab, node):
        lab.box = node
        await lab.run("neighbour")
        yield lab, path


async def saved_or_refused(outer):
    source = inspect.getsource(cases)
    habits = [name for name in vars(cases.Habits) if f"def {name}(self, n" in source]
    async with _cases(outer) as (lab, _):
        for habit in habits:
            live, restored = [
                await lab.run("keep", habit=habit, restoring=r) for r in (False, True)
            ]
            sound = isinstance(live, list) or live == "BadRequest"
            lab.expect(
                f"{habit} is {'refused' if live == 'BadRequest' else 'saved'}",
                [restored, sound],
                [live, True],
            )


async def lost_failures(outer):
    async with _cases(outer) as (lab, _):
        for what in cases.OVERSIGHTS:
            status = await lab.stopped(await lab.open("overlook", what=what))
            ending = [status["state"], "lost" in str(status["error"])]
            lab.expect(f"a failure in {what} fails the agent", ending, ["failed", True])


async def untidy_tools(outer):
    for what in cases.MESSES:
        async with _cases(outer) as (lab, _):
            before = await lab.run("neighbour")
            for _ in range(3):
                await lab.run("untidy", what=what)
            lab.expect(f"a tool that {what} harms no other", await lab.run("neighbour"), before)


async def half_replies(outer):
    async with _cases(outer) as (lab, _):
        for half in HALVES:
            outcome = await lab.run("ask", text=f"ask {lab.name()} 0 {half} inf")
            lab.expect(f"{half} is not returned", outcome[:12] in ("BadReply", "EngineError"), True)
        endless = lab.run("ask", text=f"ask {(label := lab.name())} 0 abort inf")
        ending = [await asyncio.wait_for(endless, 90), len(outer.noted(f"{label}#")) > ABORTS_FREE]
        lab.expect("a request that is always aborted fails at last", ending, ["EngineError", True])


async def failed_copies(outer):
    """A hang costs at most 25 s. Either trouble alone is tried again within a few more."""

    async def seconds(lab, trouble):
        since = time.time()
        await lab.run("ask", text=f"ask {lab.name()} 0 hang+{trouble} inf")
        return time.time() - since

    for trouble in ("busy", "abort"):
        async with _cases(outer) as (lab, _):
            took_s = await seconds(lab, trouble)
            claim = f"a hung request whose copy meets `{trouble}` takes {took_s:.0f} s"
            lab.expect(claim, took_s < 35, True)


async def changed_files(outer):
    """As in a deploy, between copying the files and restarting the host."""
    for change in ("EDITION = 2", "EDITION = ("):
        async with _cases(outer) as (lab, path):
            ids = [await lab.open("edition") for _ in range(2)]
            path.write_text(path.read_text().replace("EDITION = 1", change))
            for id, work in zip(ids, (1, 4_000_000), strict=True):
                await lab.send(id, work)
            editions = [await lab.result(id) for id in ids]
            lab.expect(f"after `{change}`, agents run the host's code", editions, [1, 1])


async def changed_files_and_lost_workers(outer):
    """The host lives on, so its sessions must not change their answers or stop."""
    for change, scope in itertools.product(("EDITION = 2", "EDITION = ("), ("workers", "all")):
        async with _cases(outer) as (lab, path):
            ids = [await lab.open("edition") for _ in range(3)]
            await lab.send(ids[0], 4_000_000)
            editions = [await lab.result(ids[0])]
            path.write_text(path.read_text().replace("EDITION = 1", change))
            lab.box.kill_children(leaves=scope == "workers")
            for id, work in zip(ids[1:], (1, 4_000_000), strict=True):
                await lab.send(id, work)
                editions.append(await asyncio.wait_for(lab.result(id), 120))
            claim = f"after `{change}` and a kill of {scope} below it, agents run the host's code"
            lab.expect(claim, editions, [1, 1, 1])


async def late_imports(outer):
    async with _cases(outer) as (lab, path):
        editions = []
        for edition in (1, 22):
            path.with_name("late_edition.py").write_text(f"EDITION = {edition}")
            editions.append(await lab.run("late_edition"))
            lab.box.kill_children(leaves=True)
        lab.expect("a module that an agent imports is the same in each worker", editions, [1, 1])


async def other_arguments(outer):
    for first, second in [(1, True), (0, False), ([1], [2]), (2**70, 2**70 + 1)]:
        id = await outer.open("echo", first=first)
        body = {"agent": "echo", "args": {"first": second}}
        statuses = [(await outer.call("PUT", f"/v1/sessions/{id}", body)).status]
        statuses += [await outer.send(id, value, "m") for value in (first, second, first)]
        outer.expect(f"{second} is no repeat of {first}", statuses, [409, 200, 409, 200])


PROBES = [
    saved_or_refused,
    lost_failures,
    untidy_tools,
    half_replies,
    failed_copies,
    changed_files,
    changed_files_and_lost_workers,
    late_imports,
    other_arguments,
]
