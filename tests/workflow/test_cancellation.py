"""A cancel is asyncio's own. Once the agent's function has ended, its leftovers are cancelled."""

import asyncio
import contextlib
from random import Random

import pytest

import stoker
from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import KNOWN_LOOP_RULES, CallKind
from tests.workflow.driver import Box, Driver, echo
from tests.workflow.hosting import finish, out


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
    assert d.run.ended.status is OutcomeStatus.CANCELLED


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
    assert finish(d)[-1] == "deploy" and d.run.ended.status is OutcomeStatus.CANCELLED


def test_an_agent_that_catches_a_cancellation_goes_on_with_its_old_tasks():
    async def main():
        old = asyncio.create_task(pipeline())
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(1000)
        await old
        return "carried on"

    d = Driver(main)
    d.stop()
    assert finish(d) == ["build", "deploy"] and d.result == "carried on"


def test_a_task_that_has_called_uncancel_is_a_leftover_again():
    async def worker():
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(1000)
        asyncio.current_task().uncancel()
        await careful()

    async def main():
        task = asyncio.create_task(worker())
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.sleep(1000)

    d = Driver(main)
    d.stop()
    assert finish(d) == ["tidy 1", "tidy 2"] and d.run.ended.status is OutcomeStatus.CANCELLED


def test_a_task_that_clean_up_leaves_behind_is_cancelled_in_its_turn():
    async def main():
        try:
            await asyncio.sleep(1000)
        finally:
            await asyncio.wait([asyncio.create_task(careful())], timeout=0)

    d = Driver(main)
    d.stop()
    assert finish(d) == ["tidy 1", "tidy 2"] and d.run.ended.status is OutcomeStatus.CANCELLED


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
def test_every_clean_up_in_a_random_tree_of_tasks_runs_to_its_end(how):
    for seed in range(150):
        chance, tree = Random(seed), Tree(seed)

        d = tree.start()
        for _ in range(chance.randint(0, 5)):
            d.answer(chance.choice([n for name, n in out(d).items() if name != "fuse"]))
        d.stop() if how == "cancel" else d.fail(out(d)["fuse"])
        while d.out:
            index = chance.choice([n for n in d.out if n in d.cancels or n in out(d).values()])
            d.answer(
                index, status=OutcomeStatus.CANCELLED if index in d.cancels else OutcomeStatus.OK
            )
        assert sorted(tree.cleaned) == sorted(tree.begun), seed
        assert d.run.ended.status is (
            OutcomeStatus.CANCELLED if how == "cancel" else OutcomeStatus.FAILED
        )


@pytest.mark.parametrize("how", ["passed", "awaited", "a task"])
def test_what_clean_up_turns_to_first_is_not_cancelled(how):
    async def create():
        later = echo("create 2")
        await echo("create 1")
        return await later

    async def main():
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
    assert finish(d) == ["destroy"] and d.run.ended.status is OutcomeStatus.CANCELLED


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
    return sum(kind is CallKind.EMIT for _, kind, *_ in d.handed)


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
def test_a_task_that_handles_a_timeout_is_not_cleaning_up(how):
    async def fall_back():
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
    assert d.run.ended.status is OutcomeStatus.CANCELLED


def test_unfinished_generators_are_closed_oldest_first():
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
        await anext(pages())

    d = Driver(main)
    assert list(out(d)) == ["flush"]
    assert finish(d) == ["flush", "release"]
    assert d.run.ended.status is OutcomeStatus.OK


@pytest.mark.parametrize("shielded", [False, True])
def test_a_clean_up_can_await_a_method_that_has_others_before_it(shielded):
    async def main():
        books = Box()
        _, _, commit, _ = (books.put(name) for name in ("debit", "credit", "commit", "later"))
        try:
            await (asyncio.shield(commit) if shielded else asyncio.sleep(1000))
        finally:
            await commit

    d, done = Driver(main), []
    d.stop()
    while methods := [n for n, call in d.out.items() if call.kind is not CallKind.SLEEP]:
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
    assert finish(d) == ["destroy"] and d.run.ended.status is OutcomeStatus.CANCELLED


def test_a_timer_does_not_ring_after_a_return():
    async def main():
        asyncio.get_running_loop().call_later(1, echo, "deploy")
        echo("audit")

    d = Driver(main)
    d.now += 3
    assert finish(d) == ["audit"] and d.run.ended.status is OutcomeStatus.OK


@pytest.mark.parametrize("grouped", [False, True])
def test_background_work_goes_on_during_a_clean_up_unless_it_is_in_a_task_group(grouped):
    async def main():
        try:
            async with asyncio.TaskGroup() as group:
                spawn = group.create_task if grouped else asyncio.create_task
                spawn(pipeline()), spawn(echo("a bare call"))
                await stoker.receive()
        finally:
            await echo("tidy 1")
            await echo("tidy 2")

    d = Driver(main)
    d.stop()
    background = [] if grouped else ["a bare call", "build", "deploy"]
    assert sorted(finish(d)) == [*background, "tidy 1", "tidy 2"]
    assert d.run.ended.status is OutcomeStatus.CANCELLED


@ENDS
def test_calls_run_to_their_end_only_after_a_return_or_a_restart(how):
    d = end(how, lambda: (asyncio.create_task(careful()), echo(echo("build"))))
    d.answer(out(d)["build"], "deploy")
    assert sorted(finish(d)) == ["deploy"] * (how in ("return", "restart")) + ["tidy 1", "tidy 2"]
    assert d.run.unhandled() is None


@ENDS
def test_a_leftover_whose_clean_up_awaits_another_leftover_is_listed_as_cut_short(how):
    async def use(machine):
        try:
            await asyncio.sleep(1000)
        finally:
            await machine
            await echo("destroy")

    d = end(how, lambda: asyncio.create_task(use(asyncio.create_task(pipeline()))))
    assert finish(d) == [] and d.run.ended
    (failure,) = d.run.unhandled()
    assert failure.kind == "CleanUpCutShort"
    assert f"{__file__}:{use.__code__.co_firstlineno + 4}" in failure.message


async def in_a_timeout(work):
    async with asyncio.timeout(1000):
        await work


@pytest.mark.parametrize(
    "wrap",
    [
        in_a_group,
        in_a_timeout,
        asyncio.gather,
        asyncio.shield,
        lambda work: asyncio.wait_for(work, 1000),
    ],
)
def test_a_cancellation_that_is_only_passed_on_is_not_listed(wrap):
    async def outer():
        await wrap(in_a_group(asyncio.gather(careful())))

    d = end("return", lambda: asyncio.create_task(outer()))
    assert finish(d) == ["tidy 1", "tidy 2"] and d.result is None and d.run.unhandled() is None


@ENDS
def test_a_task_that_has_outlived_a_failed_task_group_is_still_cancelled(how):
    """Before Python 3.13 the group cancels that task, and never takes that back."""

    async def poll():
        with contextlib.suppress(ExceptionGroup):
            await in_a_group(asyncio.wait_for(asyncio.Event().wait(), 0))
        while True:
            await echo("poll")

    d = end(how, lambda: asyncio.create_task(poll()))
    assert finish(d) == [] and d.run.ended


@ENDS
def test_a_leftover_may_wait_for_its_endless_child_to_be_cancelled(how):
    async def tick():
        while True:
            await echo("tick")

    async def supervise():
        child = asyncio.create_task(tick())
        try:
            await asyncio.Event().wait()
        finally:
            await asyncio.wait([child])
            await echo("last")

    d = end(how, lambda: asyncio.create_task(supervise()))
    assert finish(d) == ["last"] and d.run.ended


def test_a_clean_up_may_poll_for_a_task_s_work_by_making_calls():
    async def main():
        async def flush():
            await pipeline()
            pending.clear()

        pending = [asyncio.create_task(flush())]
        try:
            await stoker.receive()
        finally:
            while pending:
                await echo("poll")

    d = Driver(main)
    d.stop()
    assert "deploy" in finish(d) and d.run.ended.status is OutcomeStatus.CANCELLED


def test_a_clean_up_that_outlasts_the_function_gets_the_lock_of_an_idle_leftover():
    async def hold(lock):
        async with lock:
            await asyncio.Event().wait()

    async def supervise():
        holder = asyncio.create_task(hold(lock := asyncio.Lock()))
        try:
            await asyncio.wait([holder])
        finally:
            async with lock:
                await echo("last")

    async def main():
        await asyncio.gather(supervise(), stoker.receive())

    d = Driver(main)
    d.stop()
    assert finish(d) == ["last"] and d.run.ended.status is OutcomeStatus.CANCELLED
