"""When an agent is stopped, its ordinary work ends at once, and its clean-up runs to its end."""

import asyncio
import contextlib
from random import Random

import pytest

import stoker
from stoker.protocol.outcomes import Status
from stoker.workflow.calls import KNOWN_LOOP_RULES, Kind
from tests.workflow.driver import Box, Driver, echo


def out(d):
    """What the tool calls that are out, and still wanted, were given."""
    tools = [n for n, call in d.out.items() if call.kind is Kind.TOOL and n not in d.cancels]
    return {d.args(index)["value"]: index for index in tools}


def finish(d):
    """Answer every call. Returns the ones that the agent saw through."""
    seen = []
    d.confirm_cancels()
    while calls := out(d):
        name, index = next(iter(calls.items()))
        seen.append(name)
        d.answer(index)
        d.confirm_cancels()
    return seen


async def careful(name="tidy"):
    try:
        await echo(f"{name} works")
    finally:
        await echo(f"{name} 1")
        await asyncio.wait_for(asyncio.gather(asyncio.sleep(0), in_a_task(f"{name} 2")), 60)


async def in_a_task(name):
    await asyncio.sleep(0)
    await echo(name)


async def pipeline():
    await echo("build")
    await echo("deploy")


@pytest.mark.parametrize("rules", KNOWN_LOOP_RULES)
@pytest.mark.parametrize("in_a_group", [False, True])
def test_an_exception_after_a_restart_fails_the_agent(rules, in_a_group):
    async def save(first):
        try:
            await first()
        finally:
            await echo("save")

    async def restart():
        await asyncio.sleep(0)
        stoker.restart()

    async def main():
        if not in_a_group:
            await save(restart)
        async with asyncio.TaskGroup() as group:
            group.create_task(save(asyncio.Event().wait))
            await restart()

    d = Driver(main, rules=rules)
    d.fail(out(d)["save"])
    assert d.failure.kind == "Boom"


@pytest.mark.parametrize("how", ["cancel", "callback", "dropped call", "raise"])
def test_no_ordinary_work_starts_during_clean_up(how):
    async def main():
        tasks = [asyncio.create_task(pipeline()), asyncio.create_task(careful())]
        echo([echo("queued")]).add_done_callback(lambda _: echo("from a callback"))
        asyncio.get_running_loop().call_later(5, echo, "from a timer")
        try:
            await echo("go")
            if how == "raise":
                raise ValueError(tasks)
            if how == "callback":
                asyncio.get_running_loop().call_soon(lambda: 1 / 0)
            if how == "dropped call":
                echo("dropped")
            await asyncio.Event().wait()
        finally:
            if how != "raise":
                await echo("main tidies")

    d = Driver(main)
    d.answer(out(d)["go"])
    if how == "cancel":
        d.stop()
    elif how == "dropped call":
        d.fail(out(d)["dropped"])
    d.now += 10
    assert sorted(finish(d)) == ["main tidies"] * (how != "raise") + ["tidy 1", "tidy 2"]
    assert d.run.ended.status is (Status.CANCELLED if how == "cancel" else Status.FAILED)


async def gathered():
    await asyncio.gather(asyncio.sleep(1000), careful())


async def grouped():
    async with asyncio.TaskGroup() as group:
        group.create_task(careful())
        try:
            await asyncio.sleep(1000)
        finally:
            await asyncio.wait([echo("main tidies")])


async def cancelled_by_its_owner_too():
    task = asyncio.create_task(careful())
    try:
        await asyncio.sleep(1000)
    finally:
        await echo("main tidies")
        task.cancel()
        await task


async def beside_a_held_failure():
    async def body():
        failed = echo("fails")
        await asyncio.sleep(1000)
        await failed

    try:
        await body()
    finally:
        await echo("tidy 1")
        await echo("tidy 2")


async def already_returned():
    task = asyncio.create_task(careful())
    await asyncio.wait([task], timeout=0)


async def already_restarting():
    try:
        stoker.restart()
    finally:
        await echo("tidy 1")
        await echo("tidy 2")


async def already_timed_out():
    async def background():
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0):
                await careful()
        await echo("deploy")

    await asyncio.wait([asyncio.create_task(background())])


async def sharing_a_call():
    async def watch(call, then):
        try:
            await call
        finally:
            for name in then:
                await echo(name)

    call = echo("shared")
    await asyncio.wait(
        [asyncio.create_task(watch(call, then)) for then in ([], ["tidy 1", "tidy 2"])]
    )


@pytest.mark.parametrize(
    "main",
    [
        gathered, grouped, cancelled_by_its_owner_too, beside_a_held_failure, already_returned,
        already_restarting, already_timed_out, sharing_a_call,
    ],
)  # fmt: skip
def test_a_cancellation_does_not_cut_clean_up_short(main):
    d = Driver(main)
    if "fails" in out(d):
        d.fail(out(d)["fails"])
    d.stop()
    if "main tidies" in out(d):
        d.answer(out(d)["main tidies"])
    assert finish(d) == ["tidy 1", "tidy 2"]
    assert d.run.ended.status is Status.CANCELLED


def test_a_restart_from_one_of_two_tasks_lets_both_clean_up():
    async def restarter():
        try:
            stoker.restart()
        finally:
            await echo("restarter tidies")

    async def main():
        await asyncio.gather(careful(), restarter())

    d = Driver(main)
    assert sorted(finish(d)) == ["restarter tidies", "tidy 1", "tidy 2"]
    assert d.run.ended.status is Status.RESTARTED


def test_a_restarting_agent_s_clean_up_still_has_its_tasks():
    async def main():
        task = asyncio.create_task(pipeline())
        try:
            stoker.restart()
        finally:
            await task

    assert finish(Driver(main)) == ["build", "deploy"]


@pytest.mark.parametrize("start", [lambda: echo("deploy"), lambda: asyncio.create_task(pipeline())])
def test_shielded_work_goes_on_while_clean_up_waits_for_it(start):
    async def main():
        work = start()
        try:
            await asyncio.shield(work)
        finally:
            await work

    d = Driver(main)
    d.stop()
    assert finish(d)[-1] == "deploy" and d.run.ended.status is Status.CANCELLED


def test_an_agent_that_catches_a_cancellation_goes_on_without_its_old_tasks():
    async def main():
        old = asyncio.create_task(pipeline())
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(1000)
        await asyncio.gather(in_a_task("new"))
        return old.cancelled()

    d = Driver(main)
    d.stop()
    assert finish(d) == ["new"] and d.result is True


def test_a_task_that_once_swallowed_a_cancellation_is_still_stopped():
    async def worker():
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(1000)
        await pipeline()

    async def main():
        task = asyncio.create_task(worker())
        await asyncio.sleep(0)
        task.cancel()
        await careful()

    d = Driver(main)
    d.stop()
    assert finish(d) == ["tidy 1", "tidy 2"] and d.run.ended.status is Status.CANCELLED


def test_a_task_that_clean_up_leaves_behind_is_cancelled_in_its_turn():
    async def main():
        try:
            await asyncio.sleep(1000)
        finally:
            await asyncio.wait([asyncio.create_task(careful())], timeout=0)

    d = Driver(main)
    d.stop()
    assert finish(d) == ["tidy 1", "tidy 2"] and d.run.ended.status is Status.CANCELLED


class Tree:
    """Random nested tasks, each of which cleans up in two calls."""

    def __init__(self, seed):
        self.seed, self.begun, self.cleaned, self.tasks = seed, [], [], []

    def start(self):
        async def main():
            echo("fuse").add_done_callback(lambda fuse: fuse.result())
            await self.node("0")

        return Driver(main)

    async def node(self, path):
        chance = Random(f"{self.seed}/{path}")
        children = [f"{path}.{n}" for n in range(chance.randint(1, 3))]
        ways = ["gather", "group", "background", "wait", "wait_for", "inline"]
        way = chance.choice(ways) if len(path) < 5 and chance.random() < 0.8 else "leaf"
        self.begun.append(path)
        try:
            await self.run(way, children)
            while True:
                await echo(f"work {path} {chance.random()}")
        finally:
            await echo(f"tidy {path}")
            await asyncio.create_task(in_a_task(f"tidy {path} more"))
            self.cleaned.append(path)

    async def run(self, way, children):
        if way == "gather":
            await asyncio.gather(*map(self.node, children))
        elif way == "group":
            async with asyncio.TaskGroup() as group:
                for child in children:
                    group.create_task(self.node(child))
                await self.node(f"{children[0]}.body")
        elif way in ("background", "wait"):
            self.tasks += (tasks := [asyncio.create_task(self.node(each)) for each in children])
            await (asyncio.wait(tasks) if way == "wait" else asyncio.sleep(0))
        elif way == "wait_for":
            await asyncio.wait_for(self.node(children[0]), 1e6)
        elif way == "inline":
            await self.node(children[0])


@pytest.mark.parametrize("how", ["cancel", "fail"])
def test_random_trees_of_tasks_that_name_no_sleep_stop_working_and_all_clean_up(how, monkeypatch):
    """As they are written, these trees show a bug: see tests/known/test_replay_loop.py."""

    async def after_a_turn(name, pass_a_turn=asyncio.sleep):
        await pass_a_turn(0)
        await echo(name)

    monkeypatch.setitem(globals(), "in_a_task", after_a_turn)
    check_trees(how)


@pytest.mark.parametrize("how", ["cancel", "fail"])
def test_random_trees_of_tasks_whose_tied_work_goes_on_all_clean_up(how):
    check_trees(how, work_may_go_on=True)


def check_trees(how, work_may_go_on=False):
    for seed in range(150):
        chance, tree = Random(seed), Tree(seed)

        d = tree.start()
        for _ in range(chance.randint(0, 5)):
            d.answer(chance.choice([n for name, n in out(d).items() if name != "fuse"]))
        d.stop() if how == "cancel" else d.fail(out(d)["fuse"])
        while d.out:
            assert work_may_go_on or all(name.startswith("tidy") for name in out(d)), seed
            index = chance.choice([n for n in d.out if n in d.cancels or n in out(d).values()])
            d.answer(index, status=Status.CANCELLED if index in d.cancels else Status.OK)
        assert sorted(tree.cleaned) == sorted(tree.begun), seed
        assert d.run.ended.status is (Status.CANCELLED if how == "cancel" else Status.FAILED)


@pytest.mark.parametrize("how", ["passed", "awaited", "a task"])
def test_what_clean_up_turns_to_first_is_not_cancelled(how):
    async def create():
        later = echo("create 2")
        await echo("create 1")
        return await later

    async def main():
        echo("unrelated")
        made = asyncio.create_task(create()) if how == "a task" else echo("create 2")
        try:
            await echo("use")
        finally:
            await echo(made if how == "passed" else await made)

    d = Driver(main)
    d.stop()
    d.confirm_cancels()
    assert sorted(out(d)) == ["create 1"] * (how == "a task") + ["create 2"]
    for index in out(d).values():
        d.answer(index, "destroy")
    assert finish(d) == ["destroy"] and d.run.ended.status is Status.CANCELLED


def end(how, background):
    """Start `background`, let the first call that is out go on running, and end the agent."""

    async def main():
        tasks = background()
        await echo("go")
        if how == "raise":
            raise ValueError(tasks)
        if how == "restart":
            stoker.restart()

    d = Driver(main)
    d.stop() if how == "cancel" else d.answer(out(d)["go"])
    return d


def emitted(d):
    return sum(kind is Kind.EMIT for _, kind, *_ in d.handed)


ENDS = pytest.mark.parametrize("how", ["cancel", "raise", "return", "restart"])


@ENDS
def test_tasks_that_queue_for_a_lock_get_no_turn_as_the_agent_ends(how):
    async def one(lock, number):
        async with lock:
            if number:
                stoker.emit(number)
            await echo(number)

    def background():
        lock = asyncio.Lock()
        return [asyncio.create_task(one(lock, number)) for number in range(5)]

    d = end(how, background)
    assert finish(d) == [] and not emitted(d) and d.run.ended


def test_a_lock_that_clean_up_releases_lets_no_task_in():
    async def enter(lock):
        async with lock:
            stoker.emit("entered")

    async def main():
        async with (lock := asyncio.Lock()):
            await asyncio.wait([asyncio.create_task(enter(lock))], timeout=1000)

    d = Driver(main)
    d.stop()
    d.confirm_cancels()
    assert not emitted(d) and d.run.ended.status is Status.CANCELLED


@ENDS
@pytest.mark.parametrize("job", [pipeline, careful])
@pytest.mark.parametrize(
    "wait", [asyncio.wait, lambda jobs: asyncio.gather(*jobs, return_exceptions=True)]
)
def test_a_task_is_not_woken_by_the_cancellation_of_those_that_it_waits_for(how, job, wait):
    async def report(jobs):
        await wait(jobs)
        stoker.emit("all finished")
        echo("publish")

    d = end(how, lambda: asyncio.create_task(report([asyncio.create_task(job())])))
    assert finish(d) == ["tidy 1", "tidy 2"] * (job is careful)
    assert not emitted(d) and d.run.ended


@ENDS
@pytest.mark.parametrize("once_cancelled", [False, True])
def test_a_task_that_handles_a_timeout_is_not_cleaning_up(how, once_cancelled):
    async def fall_back():
        if once_cancelled:
            asyncio.current_task().cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(0)
        try:
            await asyncio.wait_for(asyncio.Event().wait(), 0)
        except TimeoutError:
            await pipeline()

    d = end(how, lambda: asyncio.create_task(fall_back()))
    assert finish(d) == [] and d.run.ended


def test_clean_up_that_handles_a_timeout_is_still_clean_up():
    async def main():
        try:
            stoker.restart()
        finally:
            try:
                await asyncio.wait_for(asyncio.Event().wait(), 0)
            except TimeoutError:
                await pipeline()

    d = Driver(main)
    d.stop()
    assert finish(d) == ["build", "deploy"]


async def in_a_group(future):
    async def wait():
        await future

    async with asyncio.TaskGroup() as group:
        group.create_task(wait())


@pytest.mark.parametrize("what", ["a dependency", "a call", "a task"])
@pytest.mark.parametrize(
    "wait",
    [
        lambda future: asyncio.wait_for(future, 30),
        lambda future: asyncio.wait([future], timeout=30),
        asyncio.shield,
        in_a_group,
    ],
)
def test_clean_up_keeps_what_it_waits_for_however_it_waits(what, wait):
    async def main():
        echo("unrelated")
        made = asyncio.create_task(in_a_task("create")) if what == "a task" else echo("create")
        try:
            await echo("use")
        finally:
            await wait(echo(made) if what == "a dependency" else made)

    d = Driver(main)
    d.stop()
    assert list(out(d)) == ["create"]
    d.answer(out(d)["create"], "destroy")
    assert finish(d) == ["destroy"] * (what == "a dependency")
    assert d.run.ended.status is Status.CANCELLED


@pytest.mark.parametrize("carries_on", [False, True])
def test_a_queue_s_workers_go_on_for_clean_up_but_not_for_an_agent_that_carries_on(carries_on):
    async def work(queue):
        await echo(await queue.get())
        queue.task_done()

    async def main():
        queue = asyncio.Queue()
        queue.put_nowait("item")
        try:
            with contextlib.suppress(*[asyncio.CancelledError] * carries_on):
                await asyncio.wait([asyncio.create_task(work(queue))])
            await queue.join()
        except asyncio.CancelledError:
            await queue.join()
            raise

    d = Driver(main)
    d.stop()
    assert finish(d) == ["item"] * (not carries_on)
    if carries_on:
        assert "waited for something that can never happen" in d.failure.message
    else:
        assert d.run.ended.status is Status.CANCELLED


@pytest.mark.parametrize("at_the_end", [False, True])
def test_a_generator_that_is_left_early_closes_the_ones_that_it_holds_itself(at_the_end):
    @contextlib.asynccontextmanager
    async def lease():
        try:
            yield
        finally:
            await echo("release")

    async def pages():
        async with lease():
            try:
                yield
            finally:
                await echo("flush")

    async def main():
        await anext(kept := pages())
        if not at_the_end:
            del kept
            await stoker.receive()

    d = Driver(main)
    assert list(out(d)) == ["flush"]
    assert finish(d) == ["flush", "release"]
    assert d.run.ended.status is Status.OK if at_the_end else not d.run.ended


@pytest.mark.parametrize("passed", [False, True])
def test_a_task_does_not_take_with_it_a_call_that_clean_up_needs(passed):
    async def use(machine):
        stoker.emit(await machine)

    async def main():
        machine = echo("create")
        try:
            await asyncio.wait([asyncio.create_task(use(machine))])
        finally:
            await echo(machine if passed else await machine)

    d = Driver(main)
    d.stop()
    d.answer(out(d)["create"], "destroy")
    assert finish(d) == ["destroy"] and not emitted(d)
    assert d.run.ended.status is Status.CANCELLED


@pytest.mark.parametrize("shielded", [False, True])
def test_a_method_that_is_kept_keeps_the_methods_before_it(shielded):
    async def main():
        books = Box()
        _, _, commit, _ = (books.put(name) for name in ("debit", "credit", "commit", "later"))
        try:
            await (asyncio.shield(commit) if shielded else asyncio.sleep(1000))
        finally:
            await commit

    d, done = Driver(main), []
    d.stop()
    while methods := [n for n, call in d.out.items() if call.kind is not Kind.SLEEP]:
        assert methods[0] not in d.cancels
        done.append(d.args(methods[0])["value"])
        d.answer(methods[0])
    assert done == ["debit", "credit", "commit"]


@pytest.mark.parametrize(
    "wait", [lambda task: asyncio.wait_for(task, 30), lambda task: asyncio.wait([task])]
)
def test_clean_up_keeps_the_older_task_that_its_task_waits_for(wait):
    async def configure(machine):
        await machine
        await echo("configure")

    async def main():
        ready = asyncio.create_task(configure(asyncio.create_task(in_a_task("make"))))
        try:
            await asyncio.sleep(1000)
        finally:
            await wait(ready)
            await echo("destroy")

    d = Driver(main)
    d.stop()
    assert finish(d) == ["make", "configure", "destroy"]


def test_a_generator_s_clean_up_keeps_its_dependency():
    async def lines():
        machine = echo("make")
        try:
            yield
        finally:
            await echo(machine)

    async def main():
        async for _ in lines():
            await echo("show")

    d = Driver(main)
    d.stop()
    d.answer(out(d)["make"], "destroy")
    assert finish(d) == ["destroy"] and d.run.ended.status is Status.CANCELLED


def test_a_timer_does_not_ring_after_a_return():
    async def main():
        asyncio.get_running_loop().call_later(1, echo, "deploy")
        echo("audit")

    d = Driver(main)
    d.now += 3
    assert finish(d) == ["audit"] and d.run.ended.status is Status.OK


def test_a_task_that_had_timed_out_cleans_up_and_does_not_fall_back():
    async def timed():
        try:
            async with asyncio.timeout(0):
                await careful()
        except TimeoutError:
            stoker.emit("falling back")
            echo("deploy")

    async def main():
        try:
            await asyncio.wait([asyncio.create_task(timed())])
        finally:
            await asyncio.sleep(1000)

    d = Driver(main)
    d.stop()
    assert finish(d) == ["tidy 1", "tidy 2"] and not emitted(d)


@pytest.mark.parametrize("start", [lambda: echo("work"), lambda: asyncio.create_task(pipeline())])
@pytest.mark.parametrize("cancels_it", [False, True])
def test_carrying_on_with_cancelled_work_fails_and_says_why(start, cancels_it):
    async def main():
        work = start()
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(1000)
        await echo("save")
        if cancels_it:
            work.cancel()
        await work

    d = Driver(main)
    d.stop()
    assert finish(d) == ["save"]
    if cancels_it:
        assert d.run.ended.status is Status.CANCELLED
    else:
        assert "awaited a task or call that had been cancelled" in d.failure.message


@ENDS
def test_a_task_s_clean_up_keeps_an_older_task_that_it_waits_for(how):
    async def use(machine):
        try:
            await asyncio.sleep(1000)
        finally:
            await machine
            await echo("destroy")

    d = end(how, lambda: asyncio.create_task(use(asyncio.create_task(pipeline()))))
    assert finish(d) == ["build", "deploy", "destroy"] and d.run.ended
