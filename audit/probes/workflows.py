"""What the docs say of retries, timeouts, timers, parking and expiry."""

import asyncio
import itertools
import random
import time

from audit.probes.operations import PAUSE_S_MAX, Crowd
from audit.runs import beside

MIB = 1 << 20
READING_S = 0.25
"""A host with a wrong clock reads the others' once a beat, so its time can lag by that much."""
SILENCE_S = 20
"""A request that has been silent for this long is also sent elsewhere."""


async def retries(lab):
    bystander = await lab.open("long_steps", label=lab.name(), seconds=4)
    for tool, options, args, kind in [
        ("work", {"retries": 2}, {"fail": True}, "ValueError"),
        ("work", {"retries": 1, "timeout": 0.3}, {"seconds": 9}, "Timeout"),
        ("crash", {"retries": 0}, {}, "Crashed"),
        ("delegate", {"retries": 1, "timeout": 1}, {}, "Timeout"),
    ]:
        label = f"{lab.name()}/"
        outcome = await lab.run("call", tool=tool, options=options, args={"label": label, **args})
        ended = time.time()
        await asyncio.sleep(1)
        lab.expect(f"{tool} {options}", outcome, kind)
        if tool != "crash":
            lab.expect(
                "  is tried once and for each retry", len(lab.noted(label)), options["retries"] + 1
            )
        lab.expect("  has stopped", [e for e in lab.noted(label, "tick") if e["t"] > ended], [])
    lab.expect("a crash fails no other call", (await lab.stopped(bystander))["state"], "done")


async def unruly_tools(lab):
    """Each is tried with a worker of its own, and then in one that other calls share."""
    async with Crowd(lab).talking() as crowd:
        kinds = dict.fromkeys(["sleep", "spin", "deaf"], "Timeout")
        kinds |= {"exit": "SystemExit", "vanish": "Crashed"}
        for tool, (how, kind) in itertools.product(["misbehave", "shared"], kinds.items()):
            await lab.restart("sandbox")
            await crowd.goes_on()
            since, args = time.time(), {"label": lab.name(), "how": how}
            outcome = await lab.run("call", tool=tool, options={"timeout": 20}, args=args)
            going = await crowd.goes_on()
            longest_s = crowd.longest_turn_s(since)
            claim = f"{tool} {how}: others wait {longest_s:.1f} s"
            lab.expect(claim, [outcome, going, longest_s < PAUSE_S_MAX], [kind, True, True])


async def engine_failures(lab):
    for trouble, kind, tries in [
        ("null", "EmptyReply", 3),
        ("error", "EngineError", 3),
        ("bad", "BadRequest", 1),
    ]:
        label = f"{lab.name()}/"
        outcome = await lab.run("ask", text=f"ask {label} 0 {trouble} inf", options={})
        lab.expect(trouble, [outcome, len(lab.noted(label))], [kind, tries])
    # A stream that is malformed is asked for again as a whole reply, and that uses no retry.
    label = f"{lab.name()}/"
    outcome = await lab.run("ask", text=f"ask {label} 0 garbage inf", options={})
    streamed = [entry["streamed"] for entry in lab.noted(label)]
    lab.expect("garbage", [outcome, streamed], ["BadReply", [True, False] * 3])
    # Neither server lists its context length, so the second may have room.
    label = f"{lab.name()}/"
    outcome = await lab.run("ask", text=f"ask {label} 0 long inf", options={})
    asked = sorted(entry["server"] for entry in lab.noted(label))
    each_once = sorted(mock.address() for mock in lab.plan.of("mock"))
    lab.expect("long", [outcome, asked], ["ContextTooLong", each_once])
    label = f"{lab.name()}/"
    text = f"ask {label} 0 busy {time.time() + 4}"
    outcome = await lab.run("ask", text=text, options={"retries": 0})
    lab.expect("a busy engine costs no retry", outcome.startswith(f"{label}#"), True)
    lab.expect("and is not hammered", len(lab.noted(label)) < 200, True)


async def one_bad_engine(lab):
    """One of the two servers passes its probes, and fails every request at once."""
    bad = lab.plan.of("mock")[0].address()
    for trouble in ("busy", "error", "null"):
        label, outcomes = f"{lab.name()}/", []
        for _ in range(10):
            text = f"ask {label} 0.3 {trouble} inf {bad}"
            outcomes += await asyncio.gather(
                *(lab.run("ask", text=text, options={}) for _ in range(20))
            )
        failed = sum("#" not in each for each in outcomes)
        lab.expect(f"{trouble}: 200 calls, in {len(lab.noted(label))} tries, none fails", failed, 0)


async def fatal_request(lab):
    """It ends each server that gets it. Calls beside it, which have no retries, must not fail."""
    label, outcomes = f"{lab.name()}/", []

    async def stand_by():
        while True:
            text = f"ask {lab.name()}/ {random.choice([0, 0.5, 3])} none 0"
            outcomes.append(await lab.run("ask", text=text, options={"retries": 0}))

    async def crowd():
        await asyncio.gather(*(stand_by() for _ in range(8)))

    async with beside(crowd()):
        outcome = await lab.run("ask", text=f"ask {label} 0 fatal inf", options={})
        crashes = len(lab.noted(label))
        await asyncio.sleep(10)
    lab.expect(
        f"it fails, after {crashes} crashes", [outcome, crashes <= 12], ["CrashesEngine", True]
    )
    lab.expect("  and is not sent again", len(lab.noted(label)), crashes)
    failures = [each for each in outcomes if "#" not in each]
    lab.expect(f"  {len(outcomes)} calls beside it succeed", failures, [])


async def long_steps_survive_hosts(lab):
    label = f"{lab.name()}/"
    ids = [await lab.open("long_steps", label=f"{label}{n}", seconds=25) for n in range(8)]
    await lab.until(lambda: len(lab.noted(label)) >= 24)
    for host in lab.nodes("host"):
        async with host.down():
            await asyncio.sleep(3)
        await lab.wire.ready()
    statuses = [await lab.stopped(id) for id in ids]
    lab.expect("all finish", [status["state"] for status in statuses], ["done"] * 8)
    lab.expect("no tool or method ran twice", len(lab.noted(label, "begin")), 16)
    sound = []
    for number, status in enumerate(statuses):
        first, *copies = lab.noted(f"{label}{number}/", "asked")
        early = [copy for copy in copies if copy["t"] - first["t"] < SILENCE_S - 1]
        sound.append(status["result"][2] == first["value"] and not early and len(copies) < 2)
    lab.expect("a model call is copied only once silent, and its first try wins", sound, [True] * 8)


async def parking(lab):
    for agent in ("fickle", "blocker"):
        label = lab.name()
        mark = lab.plan.folder / "records" / f"{label}.stray"
        if agent == "fickle":
            id = await lab.open(agent, label=label)
            await lab.events(id, 1)
            mark.touch()
            await lab.restart("host")
        else:
            mark.touch()
            id = await lab.open(agent, label=label)
        lab.expect(f"{agent}: it takes a message", await lab.send(id, "free"), 200)
        lab.expect("  it parks", (await lab.stopped(id))["state"], "parked")
        lab.expect("  its stray call is not made", lab.noted(f"{label}/True"), [])
        await lab.restart("host")
        lab.expect("  it stays parked", (await lab.stopped(id))["state"], "parked")
        mark.unlink()
        await lab.call("POST", f"/v1/sessions/{id}/resume")
        lab.expect("  it resumes", await lab.result(id), "free")


async def idle_sessions(lab):
    """Long enough for them to leave memory, and for their log to be folded and trimmed."""
    began, label = time.time(), f"{lab.name()}/"
    naps = {f"{label}nap{n}/": 20 * n for n in range(1, 11)}
    sleepers = [await lab.open("sleeper", label=name, seconds=s) for name, s in naps.items()]
    ids = [await lab.open("keeper", label=f"{label}{n}", size=n * MIB) for n in range(6)]
    for turn, pause_s in enumerate([150, 20, 0], 1):
        for id in ids:
            await lab.send(id, "go", f"m{turn}")
            lab.expect("a used id with another body", await lab.send(id, "again", "m1"), 409)
            await lab.events(id, turn)
        await asyncio.sleep(pause_s)
        if turn == 2:
            await lab.restart()
    for id in ids:
        await lab.send(id, "bye")
        lines = [event["lines"] for event in await lab.events(id)]
        lab.expect("each message counts once", await lab.result(id), 3)
        lab.expect("the object remembers", lines, [lines[-1][:n] for n in (1, 2, 3)])
    inputs = [value for entry in lab.noted(label, "begin") for value in entry["inputs"]]
    lab.expect("large states are whole", [value for value in inputs if "damaged" in value], [])
    await asyncio.sleep(began + 215 - time.time())
    late_s = [[e["t"] - began - s for e in lab.noted(name)] for name, s in naps.items()]
    wrong = [each for each in late_s if len(each) != 1 or not 0 <= each[0] < 20]
    lab.expect("timers ring once and on time, with nobody asking", wrong, [])
    await asyncio.gather(*map(lab.stopped, sleepers))


async def expiry(lab):
    async with lab.configured(retention_s=5.0, idle_expiry_s=20.0):
        label, id = f"{lab.name()}/", lab.name()
        idle = await lab.open("echo")
        asleep = await lab.open("sleeper", label=lab.name(), seconds=3600)
        waiters = [await lab.open("waiter", how=how) for how in ("timeout", "child", "tool")]
        await lab.open("keeper", id, label=label)
        await lab.send(id, "first life", "m1")
        await lab.send(id, "bye", "m2")
        await lab.result(id)

        async def gone(id):
            return "error" in (status := await lab.status(id)) and "state" not in status

        lab.expect("an ended session is deleted", await lab.until(lambda: gone(id), 150), True)
        await lab.open("keeper", id, label=label)
        await lab.send(id, "second life", "m1")
        await lab.events(id, 1)
        await lab.restart()
        (event,) = await lab.events(id)
        lab.expect(
            "its id starts afresh", [event["message"], len(event["lines"])], ["second life", 1]
        )
        lab.expect("with new keys", len({e["key"] for e in lab.noted(label, "begin")}), 4)
        lab.expect("an idle session expires", await lab.until(lambda: gone(idle), 220), True)
        lab.expect("one with a timer does not", (await lab.status(asleep))["state"], "waiting")
        states = [(await lab.status(id)).get("state") for id in waiters]
        lab.expect(
            "nor one that waits for more than a message", states, ["waiting"] * 2 + ["working"]
        )


async def wrong_clocks(lab):
    """Sessions pass through hosts whose clocks are hours or days wrong."""
    nap = {"do": "nap", "seconds": 1}
    napper = await lab.open("jobber", label=lab.name())
    async with lab.hosts_with("skew", "+3600"):
        await lab.send(napper, nap)
        await lab.events(napper, 1)
    await lab.send(napper, nap)

    async def woke():
        return len(await lab.events(napper)) == 2

    lab.expect("a nap of 1 s ends, after a host that was ahead", await lab.until(woke, 20), True)
    async with lab.hurried():
        ids = [await lab.open("echo", first="kept")]
        async with lab.hosts_with("skew", "-172800"):
            ids.append(await lab.open("echo", first="kept"))
            for id in ids:
                await lab.send(id, "bye")
                await lab.result(id)
        await asyncio.sleep(20)
        ended, lived = [(await lab.status(id)).get("result") for id in ids]
        lab.expect("a result is kept, after an end on a host that was behind", ended, "kept")
        lab.expect("  and after a whole life on such a host", lived, "kept")


async def one_wrong_clock(lab):
    """One host is 40 days wrong, and has every shard for a while."""
    odd, *others = lab.nodes("host")
    async with lab.hurried():
        for skew in ("+3456000", "-3456000"):
            label = f"{lab.name()}/"
            ended, idle = [await lab.open("echo", first="kept") for _ in range(2)]
            await lab.send(ended, "bye")
            asleep = await lab.open("sleeper", label=f"{label}long", seconds=3600)
            await lab.result(ended)
            async with odd.down():
                odd.skew = skew

            async def reported():
                overview = await lab.call("GET", "/v1/overview", tenant="operator")
                return f"clock of {odd.name}" in str(overview.body)

            lab.expect(f"a clock {skew} s wrong is reported", await lab.until(reported, 30), True)
            async with lab.machine.down(others):
                await asyncio.sleep(10)
                since = time.time()
                nap = await lab.open("sleeper", label=f"{label}short", seconds=15)
                late = await lab.open("echo", first="kept")
                await lab.send(late, "bye")
                await lab.result(late)
            async with odd.down():
                odd.skew = ""
            await lab.until(lambda label=label: lab.noted(f"{label}short"), 40)
            await asyncio.sleep(5)
            states = [
                (await lab.status(id)).get("state") for id in (ended, late, nap, idle, asleep)
            ]
            lab.expect("  nothing is closed or deleted", states, ["done"] * 3 + ["waiting"] * 2)
            after_s = [round(entry["t"] - since, 2) for entry in lab.noted(label)]
            rung = [15 - READING_S <= seconds < 35 for seconds in after_s]
            lab.expect(f"  only the timer that is due rings, after {after_s} s", rung, [True])


PROBES = [
    retries,
    unruly_tools,
    engine_failures,
    one_bad_engine,
    fatal_request,
    long_steps_survive_hosts,
    parking,
    idle_sessions,
    expiry,
    wrong_clocks,
    one_wrong_clock,
]
