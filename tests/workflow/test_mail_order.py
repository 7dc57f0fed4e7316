"""However an agent gave up on earlier receives, it reads its messages in order and skips none."""

import asyncio
import contextlib
import textwrap
from itertools import count
from random import Random

import msgspec
import pytest

import stoker
from stoker.protocol.outcomes import Status
from stoker.workflow.calls import LOOP_RULES, Kind
from stoker.workflow.replay import inbox
from stoker.workflow.replay.inbox import UNREAD
from tests.host.rig import crash_hosts, simulated
from tests.workflow.driver import Driver, echo, other
from tests.workflow.test_receives import ring, send
from tests.workflow.test_replay import check_order
from tests.workflow.test_wind_down import finish

GIVING_UP = [
    "await gather(receive(), other())",
    "await gather(receive(), receive(), other())",
    "{r} = receive(); await gather({r}, other())",
    "{r} = receive(); await other(); read.append(await {r})",
    "{r} = receive(); await echo()",
    "{r} = receive(); await echo(); {r}.cancel()",
    "{r} = receive(); await echo([{r}, other()])",
    "{r} = receive(); await wait_for(gather(shield({r}), never()), 1)",
    "{r} = gather(receive(), never()); await wait([{r}], timeout=1); await echo()",
    "{r} = receive(); done, rest = await wait([{r}, never()], timeout=1); {r}.cancel()",
    "{r} = receive(); await wait([{r}, never()], timeout=1)",
    "{r} = shield(gather(receive(), receive())); await other(); read += await {r}",
    "await gather(wait_for(receive(), 50), other())",
    "async with asyncio.TaskGroup() as group: group.create_task(receive()); await other()",
]
READING = [
    "read.append(await receive())",
    "read.append(await wait_for(receive(), 1))",
    "read.append(await wait_for(shield(receive()), 1e6))",
    "read += await gather(receive(), shield(receive()))",
    "{r} = receive(); {r}.done(); read.append(await {r})",
    "{r} = receive(); await echo(); read.append(await {r})",
    "{r} = receive(); await echo(); read += [] if {r}.cancel() else [{r}.result()]",
    "{r}, b = receive(), receive(); read += [await b, await {r}][::-1]",
    "{r} = receive(); await wait([{r}, echo()]); read.append({r}.result())",
    "{r} = gather(receive()); await wait([{r}], timeout=1); await echo(); read += await {r}",
    "{r} = receive()\nwhile not {r}.done(): await echo()\nread.append({r}.result())",
    "await echo()",
]


def write(seed, steps):
    chance, lines = Random(seed), []
    for _ in range(chance.randint(2, 8)):
        step = chance.choice(chance.choice(steps)).format(r=chance.choice("rst"))
        lines += "with suppress(*MISHAPS):", textwrap.indent(step, "    ")
    lines = ["global read", *lines, "read.append(await receive())", "stoker.restart()"]
    return "async def main():\n" + textwrap.indent("\n".join(lines), "    ")


def play(source, seed, rules=LOOP_RULES):
    """What it has read, then what it left unread, and how many messages it was sent."""
    chance, read = Random(seed), []
    scope = {name: getattr(asyncio, name) for name in ("gather", "shield", "wait", "wait_for")}
    scope |= {"asyncio": asyncio, "stoker": stoker, "echo": echo, "other": other, "read": read}
    scope |= {"receive": stoker.receive, "suppress": contextlib.suppress}
    scope["never"] = lambda: asyncio.get_running_loop().create_future()
    scope["MISHAPS"] = stoker.CallFailed, TimeoutError, ExceptionGroup
    exec(source, scope)
    numbers = count(queued := chance.choice([0, 0, 3]))
    d = Driver(scope["main"], msgspec.json.encode({UNREAD: list(range(queued))}), rules=rules)
    while d.out:
        due = [n for n, call in d.out.items() if call.at < d.now + 9 or n in d.cancels]
        call = d.out[index := chance.choice(due)]
        if index in d.cancels and (call.kind is Kind.SLEEP or chance.random() < 0.5):
            d.answer(index, status=Status.CANCELLED)
        elif call.name == "other":
            d.fail(index)
        else:
            d.now = max(d.now, call.at)
            d.answer(index, next(numbers) if call.kind is Kind.RECEIVE else None)
    assert d.run.ended.status is Status.RESTARTED, d.run.ended
    return read, msgspec.json.decode(d.run.ended.value).get(UNREAD, []), next(numbers)


@pytest.mark.parametrize(
    ("rules", "steps"), [(2, [READING]), (3, [READING]), (3, [READING, GIVING_UP])]
)
def test_random_agents_read_their_messages_in_order(rules, steps):
    for seed in range(1000):
        source = write(seed, steps)
        read, unread, sent = play(source, seed, rules)
        assert read + unread == list(range(sent)), f"seed {seed}:\n{source}"


@pytest.mark.parametrize("read_later", [False, True])
def test_a_receive_that_is_cancelled_after_a_timed_out_wait_keeps_only_what_is_read(read_later):
    async def drops():
        approval, job = stoker.receive(str), echo("job")
        await asyncio.wait({approval, job}, timeout=1)
        approval.cancel(), job.cancel()
        return [await stoker.receive(str)]

    async def reads():
        approval, job = stoker.receive(str), echo("job")
        done, _ = await asyncio.wait({approval, job}, timeout=1)
        approval.cancel(), job.cancel()
        return [await stoker.receive(str), *(each.result() for each in done)]

    d = Driver(reads if read_later else drops)
    send(d, "first")
    ring(d)
    send(d, *["second"] * read_later)
    d.confirm_cancels()
    assert d.result == ["second"] * read_later + ["first"]


@pytest.mark.parametrize("in_a_gather", [False, True])
def test_every_check_that_does_not_block_sees_a_message(in_a_gather):
    async def main():
        stop = stoker.receive(str)
        if in_a_gather:
            await asyncio.wait([stop := asyncio.gather(stop)], timeout=1)
        await echo("draft")
        return stop.done() if in_a_gather else not stop.cancel()

    d = Driver(main)
    if in_a_gather:
        ring(d)
    send(d, "stop")
    finish(d)
    assert d.result is True


def test_to_cancel_a_receive_and_wait_for_its_end_loses_no_message():
    async def main():
        leftovers = [stoker.receive(str)]
        await echo("draft")
        [each.cancel() for each in leftovers]
        await asyncio.gather(*leftovers, return_exceptions=True)
        return await stoker.receive(str)

    d = Driver(main)
    send(d, "first")
    finish(d)
    assert d.result == "first"


@pytest.mark.parametrize("wait", [lambda each: asyncio.gather(*each), asyncio.wait])
def test_a_wait_for_many_receives_takes_linear_time(monkeypatch, wait):
    async def main():
        await wait([stoker.receive(int) for _ in range(200)])

    looks = []
    for owner, name in (inbox.Claim, "was_read"), (inbox.Inbox, "_lacks_one"):
        look = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *args, look=look: looks.append(1) or look(*args))
    send(d := Driver(main), *range(200))
    assert d.run.ended and len(looks) < 20 * 200


@pytest.mark.parametrize("look", ["shield", "done", "exception", "wait", "wait_for"])
def test_a_check_in_mid_step_does_not_pass_a_message_that_is_about_to_come_back(look):
    async def main():
        with contextlib.suppress(stoker.CallFailed):
            await asyncio.gather(stoker.receive(int), other())
        first = stoker.receive(int)
        with contextlib.suppress(asyncio.InvalidStateError, TimeoutError):
            if look == "shield":
                await asyncio.shield(first)
            elif look == "wait":
                await asyncio.wait([first, asyncio.gather()], return_when=asyncio.FIRST_COMPLETED)
            elif look == "wait_for":
                await asyncio.wait_for(asyncio.shield(first), 0)
            else:
                getattr(first, look)()
        return [await first, await stoker.receive(int), await stoker.receive(int)]

    d = Driver(main, msgspec.json.encode({UNREAD: [1, 2, 3]}))
    d.fail(*d.out)
    assert d.result == [1, 2, 3]


def test_a_receive_in_an_expression_that_waits_keeps_its_place():
    async def main():
        first = stoker.receive(int)
        pair = first, await stoker.receive(int)
        return [await pair[0], pair[1]]

    send(d := Driver(main), 1, 2)
    assert d.result == [1, 2]


def test_a_receive_that_only_super_leads_to_keeps_its_place():
    class Base:
        def __init__(self):
            self.first = stoker.receive(int)

        async def read(self):
            return [await self.first]

    class Pair(Base):
        async def read(self):
            second = await stoker.receive(int)
            return [*await super().read(), second]

    async def main():
        return await Pair().read()

    send(d := Driver(main), 1, 2)
    assert d.result == [1, 2]


def test_a_cancel_whose_result_is_assigned_but_never_used_loses_no_message():
    async def main():
        stop = stoker.receive(int)
        await echo("draft")
        _ = stop.cancel()
        assert stop.cancelled()
        return await stoker.receive(int)

    send(d := Driver(main), 1)
    finish(d)
    assert d.result == 1


def test_a_call_is_not_shown_to_follow_a_receive_that_is_still_out():
    async def main():
        dropped = stoker.receive(int)
        await echo("draft")
        dropped.cancel()
        await asyncio.gather(other(stoker.receive(int)), stoker.receive(int))

    d = Driver(main)
    d.answer(1)
    d.answer(0, 7)
    assert "other" in [call.name for call in d.out.values()]
    check_order(d)


def test_the_search_leaves_the_agent_s_own_locals_alone():
    async def main(env: str = "staging"):
        given = locals()
        note = stoker.receive(int)
        await echo("build")
        return [given, await note]

    send(d := Driver(main), 1)
    finish(d)
    assert d.result == [{"env": "staging"}, 1]


def test_neither_a_later_cancel_nor_a_method_named_exec_keeps_a_message():
    class Shell:
        exec = str

    async def main():
        approval = stoker.receive(int)
        try:
            await asyncio.gather(approval, other())
        except stoker.CallFailed:
            return Shell.exec(await stoker.receive(int))
        finally:
            approval.cancel()

    d = Driver(main, msgspec.json.encode({UNREAD: [1, 2]}))
    d.fail(*d.out)
    assert d.result == "1"


RACE = "done, rest = await wait([{r}, echo()], return_when='FIRST_COMPLETED')"
RACING = [
    "{r}, b = receive(), receive(); " + RACE + "; read += [await b, await {r}][::-1]",
    "{r}, b = receive(), receive(); " + RACE + "; await echo(b); read += [await {r}, await b]",
]
RACED_ONCE = "{r} = receive(); " + RACE + "; read += [{r}.result()] if {r} in done else []"
DROPPING = [
    RACED_ONCE,
    RACED_ONCE + "; await echo(); {r}.cancel()",
    RACED_ONCE + "; await echo(); [each.cancel() for each in rest]",
    RACED_ONCE + "\nif {r} in rest: await other(); read.append(await {r})",
    "for _ in range(3): " + RACED_ONCE,
]


@pytest.mark.parametrize(
    ("rules", "steps"), [(2, [READING, RACING]), (3, [READING, RACING, DROPPING, GIVING_UP])]
)
def test_random_agents_keep_their_order_after_waits_that_other_work_ended(rules, steps):
    test_random_agents_read_their_messages_in_order(rules, steps)


@pytest.mark.parametrize("then", ["nothing", "timeout", "failure", "cancel"])
def test_a_receive_that_outlasts_a_wait_keeps_its_place_until_it_is_given_up(then):
    async def main():
        name, city = stoker.receive(int), stoker.receive(int)
        await asyncio.wait([echo(), name], return_when=asyncio.FIRST_COMPLETED)
        if then == "timeout":
            await asyncio.wait([name], timeout=1, return_when=asyncio.FIRST_COMPLETED)
        elif then == "failure":
            await asyncio.wait([name, job := other()], return_when=asyncio.FIRST_COMPLETED)
            job.exception()
        elif then == "cancel":
            name.cancel()
            name = stoker.receive(int)
        return [await city, await name]

    d = Driver(main)
    d.answer(2)
    if then == "timeout":
        ring(d)
    elif then == "failure":
        d.fail(3)
    d.confirm_cancels()
    send(d, 1, 2)
    assert d.result == ([2, 1] if then == "nothing" else [1, 2])


def test_a_call_does_not_take_the_message_of_a_receive_that_outlasted_a_wait():
    async def main():
        name, city = stoker.receive(str), stoker.receive(str)
        await asyncio.wait([echo("job"), name], return_when=asyncio.FIRST_COMPLETED)
        await echo(city)
        return await name

    d = Driver(main)
    d.answer(2)
    send(d, "Ann", "Oslo")
    assert finish(d) == ["Oslo"] and d.result == "Ann"


def test_a_new_receive_passes_one_that_a_wait_left_to_be_cancelled_later():
    async def main():
        racers = echo(), stoker.receive(int)
        _, rest = await asyncio.wait(racers, return_when=asyncio.FIRST_COMPLETED)
        try:
            return await stoker.receive(int)
        finally:
            for each in rest:
                each.cancel()

    d = Driver(main)
    d.answer(0)
    send(d, 1)
    d.confirm_cancels()
    assert d.result == 1


@simulated(hosts=1)
async def test_a_receive_keeps_its_place_after_a_wait_that_other_work_ended(c):
    @c.app.tool
    async def same(text: str) -> str:
        return text

    @c.app.agent
    async def form() -> list[str]:
        name, city = stoker.receive(str), stoker.receive(str)
        await asyncio.wait([same("job"), name], return_when=asyncio.FIRST_COMPLETED)
        place = same(city)
        await asyncio.sleep(10)
        return [await name, await place]

    await crash_hosts(c)
    session = await c.user.open("form", {})
    await asyncio.sleep(5)
    await session.send("Ann")
    await session.send("Oslo")
    assert await session.result() == ["Ann", "Oslo"]
