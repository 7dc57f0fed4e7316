"""The docs' table of what befalls the ledger."""

import asyncio
import contextlib
import itertools
import os
import subprocess
import time

from audit.probes.operations import Crowd, emptied


async def _kept(lab, crowd):
    now = {id: await lab.events(id) for id in crowd.events}
    return all(now[id][: len(events)] == events for id, events in crowd.events.items())


async def _serves(lab, seconds):
    """Whether any host answers for any session in that time."""

    async def answers():
        reply = await lab.wire.once("GET", "/v1/sessions/none", "red", limit_s=2)
        return reply.status not in (0, 503)

    return await lab.until(answers, seconds)


async def every_disk_in_turn(lab):
    """The random runs spoil one member's disk only. Here each goes, once the last is whole."""
    async with Crowd(lab).talking() as crowd:
        for how, member in itertools.product(["empty", "old", "torn"], lab.nodes("ledger")):
            await member.copy_disk()
            await asyncio.sleep(1)
            async with member.down():
                await member.spoil_disk(how)
            lab.expect(f"{member.name} rejoins: {how}", await lab.members_running(), True)
    await lab.restart()
    lab.expect("nothing is lost", await _kept(lab, crowd), True)


async def forgetful_majority(lab):
    """One member lags, one forgets, and the only one that knows is away."""
    for how, order in itertools.product(["old", "empty"], itertools.permutations(range(3), 2)):
        members = lab.nodes("ledger")
        lagging, forgetful = (members[index] for index in order)
        (knowing,) = (member for member in members if member not in (lagging, forgetful))
        await forgetful.copy_disk()
        async with lagging.down():
            async with Crowd(lab).talking(4) as crowd:
                await asyncio.sleep(1)
            away = knowing.down()
            await away.__aenter__()
            async with lab.machine.down([forgetful, *lab.nodes("host")]):
                await forgetful.spoil_disk(how)
        served = await _serves(lab, 8)
        await away.__aexit__(None, None, None)
        claim = f"{lagging.name} lags, {forgetful.name} is {how}: they wait, and nothing is lost"
        lab.expect(claim, [served, await _kept(lab, crowd)], [False, True])
        await lab.members_running()


async def needed_after_a_cut(lab):
    """A member is cut off for long enough that TCP backs off. Soon after, the majority needs it."""
    members = lab.nodes("ledger")
    for healed, lost in zip(members, [*members[1:], members[0]], strict=True):
        links = [(healed.name, other.name) for other in members if other is not healed]
        async with Crowd(lab).talking(4) as crowd:
            with lab.machine.network.cut([*links, *((b, a) for a, b in links)]):
                await asyncio.sleep(29)
            await asyncio.sleep(5)
            since = time.time()
            async with lost.down():
                await asyncio.sleep(8)
                longest_s = crowd.longest_turn_s(since)
        lab.expect(
            f"{healed.name} stands in for {lost.name}: {longest_s:.1f} s", longest_s < 4, True
        )
        await lab.members_running()


async def majority_of_disks_lost(lab):
    survivor, *lost = lab.nodes("ledger")
    async with Crowd(lab).talking(4) as crowd:
        pass
    await asyncio.sleep(2)
    async with lab.machine.down(lab.nodes("ledger", "host")):
        for member in lost:
            await member.spoil_disk("empty")
    lab.expect("the rest wait", await _serves(lab, 15), False)
    async with lab.machine.down(lost):
        force = ["ledger", "force-start", lab.plan.config, survivor.name, "--alone", "--yes"]
        lab.expect("force-start --alone", (await lab.command(*force))[0], 0)
        lab.expect("the survivor serves all that it had", await _kept(lab, crowd), True)
    lab.expect("the others rejoin", await lab.members_running(), True)
    async with survivor.down():
        lab.expect("and have it all", await _kept(lab, crowd), True)


async def back_in_time(lab):
    """Every member returns from an image. Nodes that saw later writes must not carry on."""
    members = lab.nodes("ledger")
    async with lab.machine.down(members):
        await asyncio.gather(*(member.copy_disk() for member in members))
    async with Crowd(lab).talking(4):
        await asyncio.sleep(2)
    async with lab.machine.down(members):
        since = time.time()
        for member in members:
            await member.spoil_disk("old")

    def exited():
        exits = [entry for entry in lab.record() if entry["kind"] == "exit" and entry["t"] > since]
        return {each["name"] for each in exits if each["code"]} >= {*lab.plan.names("host")}

    lab.expect("every host exits with an error", await lab.until(exited), True)
    await lab.restart()


async def full_disks(lab):
    """Each member's folder is a small file system in the run's own mount namespace."""
    members = lab.nodes("ledger")
    async with lab.machine.down(members):
        for member in members:
            aside = member.disk.rename(member.disk.with_suffix(".aside"))
            script = 'mkdir "$1" && mount -t tmpfs -o size=2g none "$1" && cp -a "$0/." "$1"'
            await asyncio.to_thread(subprocess.check_call, ["sh", "-c", script, aside, member.disk])
    for victims in (members[:1], members):
        await lab.members_running()
        async with Crowd(lab).talking(size=300_000) as crowd:
            for member in victims:
                await asyncio.to_thread(_fill, member.disk)
            since = time.time()
            await asyncio.sleep(40)
            if victims is not members:
                lab.expect("one full disk stops nothing", crowd.longest_turn_s(since) < 15, True)
            for member in victims:
                (member.disk / "filler").unlink()
            lab.expect(f"{len(victims)} start again with room", await lab.members_running(), True)
        await lab.restart()
        lab.expect("  and nothing is lost", await _kept(lab, crowd), True)
    async with lab.machine.down(members):
        for member in members:
            script = 'rm -r "$0" && cp -a "$1" "$0" && umount "$1" && mv -T "$0" "$1"'
            arguments = ["sh", "-c", script, member.disk.with_suffix(".aside"), member.disk]
            await asyncio.to_thread(subprocess.check_call, arguments)


def _fill(folder):
    """In slices, since the member is taking room too."""
    with (folder / "filler").open("wb") as file, contextlib.suppress(OSError):
        for offset in itertools.count(0, 8 << 20):
            os.posix_fallocate(file.fileno(), offset, 8 << 20)


async def replacing_a_member(lab):
    member, place = lab.nodes("ledger")[2], lab.plan.of("ledger")[2]
    async with Crowd(lab).talking(4) as crowd:
        async with member.down():
            await member.spoil_disk("empty")
            text = lab.plan.config.read_text()
            for index in range(3):
                text = text.replace(place.address(index), f"{place.ip}:{place.ports[index] + 1000}")
            place.ports = [port + 1000 for port in place.ports]
            lab.plan.config.write_text(text)
        code, _ = await lab.command("ledger", "replace", lab.plan.config, member.name)
        lab.expect("it takes the seat", [code, await lab.members_running()], [0, True])
        for node in lab.nodes("ledger", "host", "global", "sandbox", "models"):
            async with node.down("main", gently=True):
                pass
            await lab.members_running()
    async with lab.nodes("ledger")[0].down():
        lab.expect("it votes, and nothing is lost", await _kept(lab, crowd), True)


async def quota(lab):
    (ledger,) = lab.setting("ledgers")
    async with emptied(lab):
        pass
    async with lab.configured(
        ledgers=[{**ledger, "quota_bytes": 256 << 20, "blob_quota_bytes": 256 << 20}]
    ):
        ids, reply = [await lab.open("echo")], None
        for number in range(200):
            reply = await lab.call("PUT", f"/v1/sessions/quota{number}", {"agent": "echo"})
            if reply.status != 200:
                break
            ids.append(f"quota{number}")
            await lab.send(ids[-1], os.urandom(2 << 20).hex())
            await asyncio.sleep(0.5)
        lab.expect(f"a new session is refused, after {len(ids)}", reply.status, 429)
        for id in ids:
            await lab.send(id, "bye")
        lab.expect("the admitted finish", {await lab.result(id) for id in ids}, {None})


async def hard_quota(lab):
    """Admitted sessions fill the ledger until it takes no write. Then the quota is raised."""
    (ledger,) = lab.setting("ledgers")
    async with emptied(lab):
        pass
    async with lab.configured(
        ledgers=[{**ledger, "quota_bytes": 128 << 20, "blob_quota_bytes": 128 << 20}]
    ):
        taken = {await lab.open("echo"): [] for _ in range(8)}
        with contextlib.suppress(TimeoutError):
            for id in itertools.islice(itertools.cycle(taken), 400):
                await asyncio.wait_for(lab.send(id, text := os.urandom(1 << 20).hex()), 20)
                taken[id].append(text)
        count = sum(map(len, taken.values()))
        lab.expect(f"writes pause, after {count} messages", count < 400, True)
        lab.rewrite(ledgers=[ledger])
        for member in lab.nodes("ledger"):
            async with member.down("main", gently=True):
                pass
            await lab.members_running()
        kept = [
            (await lab.events(id, len(sent)))[: len(sent)] == sent for id, sent in taken.items()
        ]
        lab.expect("they resume with more room, and nothing is lost", kept, [True] * 8)
        lab.expect("a new session runs", await lab.run("nest", depth=2), 2)


PROBES = [
    quota,
    hard_quota,
    every_disk_in_turn,
    forgetful_majority,
    needed_after_a_cut,
    majority_of_disks_lost,
    back_in_time,
    full_disks,
    replacing_a_member,
]
