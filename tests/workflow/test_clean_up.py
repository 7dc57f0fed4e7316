"""After a cancel, clean-up keeps the earlier work that is tied to it, and no other goes on."""

import asyncio
import contextlib
import textwrap
from random import Random

import pytest

import stoker
from stoker.protocol.outcomes import Status
from stoker.workflow.calls import LOOP_RULES, Kind
from tests.workflow.driver import Box, Driver, echo, model
from tests.workflow.test_receives import ring, send, waiting
from tests.workflow.test_wind_down import careful, finish, in_a_task, out, pipeline


async def steps(name):
    await echo(f"{name} 1")
    await echo(f"{name} 2")
    return name


async def timed(name):
    await asyncio.wait_for(echo(f"{name} 1"), 1e6)
    return await asyncio.wait_for(steps(f"{name} more"), 1e6)


async def grouped(name):
    async with asyncio.TaskGroup() as group:
        group.create_task(steps(f"{name} left"))
        group.create_task(steps(f"{name} right"))
    return name


async def serve(name, queue):
    while True:
        await steps(f"{name} {await queue.get()}")
        queue.task_done()


async def announce(name, event):
    await steps(name)
    event.set()


async def in_turn(*futures):
    await echo("tidy first")
    for each in futures:
        await each


def queue_of(*items):
    queue = asyncio.Queue()
    for item in items:
        queue.put_nowait(item)
    return queue


class Holder:
    async def save(self):
        await echo("tidy save")


BEGINNINGS = [
    "{x} = echo('{n} 1')",
    "{x} = echo(['{n} 2', echo('{n} 1')])",
    "{x} = asyncio.create_task(steps('{n}'))",
    "{x} = asyncio.create_task(timed('{n}'))",
    "{x} = asyncio.create_task(grouped('{n}'))",
    "{x} = asyncio.gather(steps('{n} left'), echo('{n} right'))",
]
WAITS = [
    "await {x}",
    "await asyncio.wait_for({x}, 1e6)",
    "await asyncio.wait([{x}])",
    "await in_turn({x})",
    "await asyncio.create_task(in_turn({x}))",
    "await (lambda: {x})()",
    "while not {x}.done(): await asyncio.sleep(1)",
    "while not {x}.done(): await echo('tidy poll')",
]
UNTRACED = [
    (
        "{x} = queue_of(1, 2); asyncio.create_task(serve('{n}', {x}))",
        "await asyncio.wait_for({x}.join(), 1e6)",
    ),
    ("{x} = asyncio.Event(); asyncio.create_task(announce('{n}', {x}))", "await {x}.wait()"),
]
BODIES = [
    "await asyncio.Event().wait()",
    "await stoker.receive()",
    "await asyncio.gather(careful(), careful('tidy too'))",
    "await asyncio.wait_for(careful(), 1e6)",
    "async with asyncio.TaskGroup() as group: group.create_task(careful())",
]


class Program:
    """Each job is `wanted` by the clean-up, `dropped` by it, or `unnamed` in it."""

    def __init__(self, seed):
        chance, before, after = Random(seed), ["it = Holder()"], ["await it.save()"]
        self.is_traced = True
        for number in range(chance.randint(1, 5)):
            fate = chance.choice(["wanted", "dropped", "unnamed"])
            begin, wait = chance.choice(BEGINNINGS), chance.choice(WAITS)
            if fate == "wanted" and chance.random() < 0.2:
                begin, wait = chance.choice(UNTRACED)
            names = {"n": f"{fate}{number}", "x": chance.choice(["", "it."]) + f"job{number}"}
            before.append(begin.format(**names))
            if fate == "wanted":
                self.is_traced &= wait in WAITS[:6]
                after += wait.format(**names), f"await echo('tidy after {number}')"
            elif fate == "dropped":
                after += f"{names['x']}.cancel()", f"await echo('tidy after {number}')"
        lines = [*before, "try:", f"    {chance.choice(BODIES)}", "finally:"]
        lines += [f"    {line}" for line in after]
        self.source = "async def main():\n" + textwrap.indent("\n".join(lines), "    ")
        exec(self.source, scope := dict(globals()))
        self.main = scope["main"]

    def run(self, rules, chance):
        """The calls that were begun after the cancel, and those that were seen through."""
        d, finished = Driver(self.main, rules=rules), []
        earlier = set(d.out)
        d.stop()
        begun = set()
        while d.confirm_cancels() or d.out:
            names = {n: str(d.args(n)["value"]).strip("['") for n in waiting(d, Kind.TOOL)}
            begun |= {name for index, name in names.items() if index not in earlier}
            assert not any(name.startswith("unnamed") for name in names.values()) or rules == 2
            over = tuple(f"dropped{name[-1]}" for name in begun if name.startswith("tidy after"))
            assert not any(name.startswith(over) and name[-1] == "2" for name in names.values())
            naps = [n for n in waiting(d, Kind.SLEEP) if d.out[n].at < d.now + 2]
            index = chance.choice([*names, *naps])
            d.now = max(d.now, d.out[index].at)
            finished.append(names.get(index, ""))
            d.answer(index)
            assert len(finished) < 2000, "it hangs"
        assert d.run.ended.status is Status.CANCELLED, d.run.ended
        again = Driver(self.main, rules=rules, replaying=True)
        for entry in d.journal:
            again.feed(entry, replaying=True)
        assert (again.handed, again.cancels) == (d.handed, d.cancels)
        return begun, {n for n in finished if n.startswith(("wanted", "tidy after", "tidy save"))}


@pytest.mark.parametrize("first", [0, 200])
def test_random_clean_ups_finish_as_under_rules_2_and_nothing_else_begins(first):
    for seed in range(first, first + 200):
        program = Program(seed)
        try:
            begun, finished = program.run(LOOP_RULES, Random(seed))
            assert finished == program.run(2, Random(seed))[1]
            allowed = "tidy", "wanted", "dropped"
            assert [name for name in begun if not name.startswith(allowed)] == []
        except Exception as error:
            error.add_note(f"seed {seed}:\n{program.source}")
            raise


def test_a_variable_that_is_assigned_before_it_is_read_keeps_nothing():
    async def main():
        while True:
            job = asyncio.create_task(pipeline())
            try:
                await asyncio.wait([job])
            except asyncio.CancelledError:
                await echo("stopped")

    d = Driver(main)
    d.stop()
    assert list(out(d)) == ["stopped"]


def test_an_object_s_clean_up_keeps_only_what_its_methods_name():
    class Desk:
        def __init__(self):
            self.writer, self.other = asyncio.create_task(pipeline()), echo("other")

        async def __aenter__(self):
            return self

        async def __aexit__(self, *_):
            await echo("log")
            await self.drain()

        async def drain(self):
            await self.writer

    async def main():
        async with Desk():
            await stoker.receive()

    d = Driver(main)
    d.stop()
    assert finish(d) == ["build", "log", "deploy"] and d.run.ended.status is Status.CANCELLED


def test_a_later_call_on_an_object_keeps_those_before_it():
    async def main():
        books = Box()
        try:
            books.put("debit"), books.put("credit")
            await stoker.receive()
        finally:
            await echo("log")
            await books.put("commit")

    d, done = Driver(main), []
    d.stop()
    while d.confirm_cancels() or d.out:
        done.append(d.args(index := min(d.out))["value"])
        d.answer(index)
    assert done == ["debit", "credit", "log", "commit"]


@pytest.mark.parametrize("wait", ["timeout", "wait_for"])
@pytest.mark.parametrize("wanted", [False, True])
def test_a_task_s_timeout_rings_while_it_is_kept(wait, wanted):
    async def timed_out():
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(1 if wait == "timeout" else None):
                await asyncio.wait_for(echo("slow"), 1 if wait == "wait_for" else None)
        await echo("fall back")

    async def main():
        task = asyncio.create_task(timed_out())
        try:
            await stoker.receive()
        finally:
            await echo("save")
            if wanted:
                await task

    d = Driver(main)
    d.stop()
    ring(d)
    assert sorted(out(d)) == ["fall back", "save"]
    d.answer(out(d)["save"])
    assert finish(d) == ["fall back"] * wanted and d.run.ended.status is Status.CANCELLED


def test_a_listener_that_is_kept_keeps_its_place():
    heard = []

    async def listen():
        heard.append(("listener", await stoker.receive(str)))

    async def main():
        listener = asyncio.create_task(listen())
        try:
            await asyncio.Event().wait()
        finally:
            heard.append(("clean-up", await stoker.receive(str)))
            await listener

    d = Driver(main)
    d.stop()
    send(d, "a", "b")
    assert heard == [("listener", "a"), ("clean-up", "b")]


@pytest.mark.parametrize("ending", ["cancel", "raise"])
def test_a_leftover_task_s_clean_up_may_await_its_calls_in_turn(ending):
    async def worker():
        first, second, _ = echo("first"), echo(["second", echo("before")]), echo("unnamed")
        try:
            await asyncio.Event().wait()
        finally:
            await first
            await second
            await echo("release")

    async def main():
        task = asyncio.create_task(worker())
        await stoker.receive()
        raise ValueError(task)

    d = Driver(main)
    d.stop() if ending == "cancel" else send(d, "go")
    assert sorted(out(d)) == ["before", "first"]
    d.answer(out(d)["before"])
    first, second = waiting(d, Kind.TOOL)
    d.answer(first)
    assert waiting(d, Kind.TOOL) == [second]
    d.answer(second)
    assert finish(d) == ["release"] and d.run.ended


def test_a_child_s_clean_up_leaves_what_its_parent_s_needs():
    async def main():
        machine = echo("make")
        try:
            await asyncio.gather(careful())
        finally:
            await echo(machine)

    d = Driver(main)
    d.stop()
    d.answer(out(d)["make"], "destroy")
    assert finish(d) == ["tidy 1", "tidy 2", "destroy"]


def cancelled(source):
    """The calls that are seen through after `main` is cancelled, and how it ends."""
    exec(textwrap.dedent(source), scope := dict(globals()))
    d, done = Driver(scope["main"]), []
    d.stop()
    while d.confirm_cancels() or d.out:
        call = d.out[index := min(d.out, key=lambda n: (max(d.out[n].at, d.now), n))]
        d.now = max(d.now, call.at)
        done += [d.args(index)["value"]] if call.kind is Kind.TOOL else []
        d.answer(index, "made")
        assert len(d.journal) < 2000, "it hangs"
    return done, d.run.ended.status


@pytest.mark.parametrize(
    "loop",
    [
        "for _ in range(150): await echo('tidy')",
        "for _ in range(150): await echo('tidy'); await asyncio.sleep(1)",
        "while left: await echo(left.pop()); await asyncio.sleep(1)",
    ],
)
def test_a_loop_of_calls_in_a_clean_up_lets_no_unrelated_work_go_on(loop):
    done, status = cancelled(f"""
        async def main():
            task, left = asyncio.create_task(pipeline()), ['tidy'] * 5
            try:
                await stoker.receive()
            finally:
                {loop}
    """)
    assert set(done) == {"tidy"} and status is Status.CANCELLED


@pytest.mark.parametrize("pause", ["asyncio.sleep(1)", "echo('report')"])
def test_a_clean_up_that_polls_a_flag_does_not_hang(pause):
    done, status = cancelled(f"""
        async def main():
            tasks = {{task := asyncio.create_task(pipeline())}}
            task.add_done_callback(tasks.discard)
            try:
                await stoker.receive()
            finally:
                while tasks: await {pause}
    """)
    assert "deploy" in done and status is Status.CANCELLED


@pytest.mark.parametrize("handler", ["return", "pass", "await echo('stopped')"])
@pytest.mark.parametrize(
    ("opening", "closing"),
    [
        ("try:", "finally: await in_turn(task)"),
        ("async with stack:", ""),
    ],
)
def test_clean_up_after_a_cancellation_that_was_caught_keeps_its_work(handler, opening, closing):
    done, status = cancelled(f"""
        async def main():
            task, stack = asyncio.create_task(pipeline()), contextlib.AsyncExitStack()
            stack.push_async_callback(in_turn, task)
            {opening}
                try:
                    await stoker.receive()
                except asyncio.CancelledError:
                    {handler}
            {closing}
    """)
    assert sorted(done[-2:]) == ["deploy", "tidy first"] and status is Status.OK


def test_an_agent_that_carries_on_in_a_loop_s_condition_is_not_cleaning_up():
    done, _ = cancelled("""
        async def main():
            task = asyncio.create_task(pipeline())
            with contextlib.suppress(asyncio.CancelledError):
                await stoker.receive()
            while await echo('next') != 'made':
                task.get_name()
    """)
    assert done == ["next"]


JOBS = """
    async def in_order():
        first, second = asyncio.create_task(steps('a')), asyncio.create_task(steps('b'))
        try:
            await asyncio.Event().wait()
        finally:
            await in_turn(first, second)
            await echo('destroy')

    async def queued():
        asyncio.create_task(serve('w', queue := queue_of(1, 2)))
        try:
            await asyncio.Event().wait()
        finally:
            await queue.join()
            await echo('destroy')

    async def chained():
        asyncio.create_task(announce('producer', event := asyncio.Event()))
        consumer = asyncio.create_task(event.wait())
        try:
            await asyncio.Event().wait()
        finally:
            await in_turn(consumer)
            await echo('destroy')

    async def pages():
        task = asyncio.create_task(steps('a'))
        try:
            yield
        finally:
            await in_turn(task)
            await echo('destroy')

    async def paged():
        async for _ in pages():
            await asyncio.Event().wait()
"""


@pytest.mark.parametrize("job", ["in_order()", "queued()", "chained()", "paged()"])
@pytest.mark.parametrize(
    "wait",
    ["{}", "asyncio.gather({}, asyncio.sleep(1e6))", "asyncio.wait([asyncio.create_task({})])"],
)
def test_a_clean_up_keeps_its_tasks_wherever_it_runs(job, wait):
    done, status = cancelled(f"{JOBS}\n    async def main(): await {wait.format(job)}")
    assert done[-1:] == ["destroy"] and status is Status.CANCELLED


def test_leftover_workers_that_share_a_queue_clean_up_together():
    async def worker(name, queue):
        try:
            await queue.get()
        finally:
            await echo(name)
            queue.put_nowait(name)

    async def main():
        queue = asyncio.Queue()
        await asyncio.wait([asyncio.create_task(worker(name, queue)) for name in "abc"])

    d = Driver(main)
    d.stop()
    assert sorted(out(d)) == ["a", "b", "c"]


def test_a_call_that_was_kept_is_cancelled_although_the_agent_then_returns():
    async def main():
        deploy = echo(echo("build"))
        try:
            await stoker.receive()
        except asyncio.CancelledError:
            await echo("log")
            return deploy.id

    d = Driver(main)
    d.stop()
    assert sorted(out(d)) == ["build", "log"]
    d.answer(out(d)["log"])
    assert finish(d) == [] and d.run.ended.status is Status.OK


def test_after_a_return_a_call_that_a_leftover_task_s_clean_up_names_runs_to_its_end():
    async def worker(deploy):
        try:
            await asyncio.Event().wait()
        finally:
            await echo("log")
            deploy.done()

    async def main():
        task = asyncio.create_task(worker(echo(echo("build"))))
        asyncio.create_task(asyncio.Event().wait())  # noqa: RUF006
        await asyncio.sleep(0)
        task.cancel()

    d = Driver(main)
    d.answer(out(d)["build"], "deploy")
    assert sorted(finish(d)) == ["deploy", "log"] and d.result is None


def test_a_copy_of_a_chat_in_a_clean_up_keeps_what_the_chat_s_edits_wait_for():
    async def main():
        chat = model.chat("rules")
        chat.add(echo(echo("fetch")))
        try:
            await stoker.receive()
        finally:
            await chat.copy().ask("sum up")

    d = Driver(main)
    d.stop()
    d.answer(out(d)["fetch"], "parse")
    d.answer(out(d)["parse"], "text")
    assert d.prompt(*waiting(d, Kind.MODEL)) == ["rules", "text", "sum up"]


@pytest.mark.parametrize(
    "body",
    [
        "await echo('tidy'); it.done = it.done + 1",
        "await grouped('tidy'); await asyncio.sleep(1)",
        "await asyncio.gather(echo('tidy'), dots())",
        "while await echo('tidy') == 'made' and left.pop(): await asyncio.sleep(1)",
        "await asyncio.gather(limited(), limited())",
    ],
)
def test_a_clean_up_that_shares_nothing_with_earlier_work_lets_none_go_on(body):
    done, _ = cancelled(f"""
        async def main():
            async def dots():
                for _ in range(3): await asyncio.sleep(1)
            async def limited(limit=asyncio.Semaphore()):
                async with limit: await echo('tidy')
            task, it = asyncio.create_task(pipeline()), Holder()
            it.done, left = 0, [0, 1, 1] * 3
            try:
                await stoker.receive()
            finally:
                for _ in range(3):
                    {body}
    """)
    assert len(done) >= 3 and all(name.startswith("tidy") for name in done)


@pytest.mark.parametrize("is_over", ["finished()", "not tasks", "flag", "it.over"])
def test_a_clean_up_that_polls_for_a_while_and_reports_lets_its_task_finish(is_over):
    done, _ = cancelled(f"""
        async def main():
            async def work():
                nonlocal flag
                await pipeline()
                flag = it.over = True
            flag, it, tasks = False, Holder(), {{task := asyncio.create_task(work())}}
            it.over, finished = False, lambda: task.done()
            task.add_done_callback(tasks.discard)
            try:
                await stoker.receive()
            finally:
                for _ in range(20):
                    if {is_over}: break
                    await echo('report'); await asyncio.sleep(1)
                task.cancel()
    """)
    assert "deploy" in done and done.count("report") < 5


def test_a_clean_up_that_follows_a_caught_cancellation_and_an_error_keeps_its_work():
    done, status = cancelled("""
        async def main():
            task = asyncio.create_task(pipeline())
            try:
                with contextlib.suppress(asyncio.CancelledError):
                    await stoker.receive()
                raise ValueError
            finally:
                await in_turn(task)
    """)
    assert done[-1] == "deploy" and status is Status.FAILED


def test_a_call_of_the_clean_up_s_own_task_runs_to_its_end_after_a_return():
    done, status = cancelled("""
        async def main():
            async def tell():
                echo(['notify', echo(echo('report'))])
                await asyncio.sleep(1e6)
            draft = echo('draft')
            try:
                await stoker.receive()
            except asyncio.CancelledError:
                asyncio.create_task(tell())
                await echo('log')
                return draft.id
    """)
    assert done[-1] == ["notify", "made"] and status is Status.OK


@pytest.mark.parametrize(
    ("first", "clean_up"),
    [
        ("pass", "async with lock: pass"),
        ("pass", "while not all(t.done() for t in [task]) and left.pop(): await echo('report')"),
        ("pass", "await asyncio.sleep(3)"),
        ("await stop.wait()", "stop.set(); await steps('tidy'); await steps('tidy')"),
        ("await queue.get()", "await queue.put(1); await steps('tidy'); await steps('tidy')"),
    ],
)
def test_work_that_a_clean_up_wakes_or_gives_time_goes_on(first, clean_up):
    done, status = cancelled(f"""
        async def main():
            async def work():
                {first}
                await pipeline()
            stop, queue, lock = asyncio.Event(), asyncio.Queue(), asyncio.Semaphore(0)
            task, left = asyncio.gather(work()), [*range(9)]
            task.add_done_callback(lambda _: lock.release())
            try:
                await stoker.receive()
            finally:
                {clean_up}
                task.cancel()
    """)
    assert "deploy" in done and status is Status.CANCELLED


def test_a_task_s_restart_does_not_cut_a_cancelled_agent_s_clean_up_short():
    done, _ = cancelled("""
        async def main():
            async def rotate():
                await echo('summarize'); stoker.restart()
            task = asyncio.create_task(rotate())
            try:
                await stoker.receive()
            finally:
                await asyncio.sleep(0.1); await steps('tidy'); task.cancel()
    """)
    assert "tidy 2" in done


@pytest.mark.parametrize(
    ("then", "ending"),
    [("raise ValueError", "FAILED"), ("await task", "CANCELLED"), ("pass", "CANCELLED")],
)
def test_a_task_s_restart_does_not_decide_how_a_cancelled_agent_ends(then, ending):
    _, status = cancelled(f"""
        async def main():
            async def rotate():
                await echo('summarize'); stoker.restart()
            task = asyncio.create_task(rotate())
            try:
                await stoker.receive()
            finally:
                await asyncio.wait([task]); {then}
    """)
    assert status.name == ending


def test_a_task_that_a_clean_up_wakes_before_its_first_wait_goes_on():
    done, _ = cancelled("""
        async def main():
            queue = asyncio.Queue()
            task = asyncio.create_task(serve('write', queue))
            try:
                await stoker.receive()
            finally:
                await queue.put('audit'); await steps('tidy')
    """)
    assert "write audit 1" in done


@pytest.mark.parametrize(
    "wait", ["await asyncio.wait_for(queue.get(), 1e6)", "await echo('busy'); await queue.get()"]
)
def test_a_writer_gets_what_the_clean_up_puts_in_its_queue(wait):
    done, _ = cancelled(f"""
        async def main():
            async def writer():
                {wait}
                await echo('audit')
            queue, task = asyncio.Queue(), asyncio.create_task(writer())
            try:
                await stoker.receive()
            finally:
                await queue.put(1); await steps('tidy'); await steps('tidy'); task.cancel()
    """)
    assert "audit" in done


def test_a_sleep_in_a_shielded_clean_up_gives_work_time():
    done, _ = cancelled("""
        async def main():
            async def grace():
                if not task.done(): await asyncio.sleep(5)
                task.cancel()
            task = asyncio.create_task(pipeline())
            try:
                await stoker.receive()
            finally:
                await asyncio.shield(grace())
    """)
    assert "deploy" in done


def test_work_that_went_on_stops_when_its_clean_up_is_over():
    done, _ = cancelled("""
        async def main():
            async def later():
                await asyncio.sleep(3); await echo('deploy')
            async def watcher():
                try: await asyncio.Event().wait()
                finally: await asyncio.sleep(5)
            task, other = asyncio.create_task(later()), asyncio.create_task(watcher())
            try:
                await stoker.receive()
            finally:
                await asyncio.sleep(0.1); await echo(task.done())
    """)
    assert "deploy" not in done


def test_a_task_that_shares_only_a_variable_with_a_clean_up_that_sleeps_goes_on():
    done, _ = cancelled("""
        async def main():
            async def work():
                while not stop: await asyncio.sleep(1)
                await echo('flush')
            stop, task = False, asyncio.create_task(work())
            try:
                await stoker.receive()
            finally:
                stop = True; await asyncio.sleep(3)
    """)
    assert done == ["flush"]


def test_kept_work_stops_when_an_agent_leaves_its_clean_up_and_carries_on():
    done, status = cancelled("""
        async def main():
            async def later():
                await asyncio.sleep(3); await echo('deploy')
            async def work():
                await asyncio.sleep(0.5); asyncio.create_task(later()); await later()
            task = asyncio.create_task(work())
            try:
                await stoker.receive()
            except asyncio.CancelledError:
                await asyncio.wait([task], timeout=1)
            await asyncio.sleep(10); await echo('next')
    """)
    assert done == ["next"] and status is Status.OK


@pytest.mark.parametrize("by_a_task", [False, True])
def test_a_listener_that_is_kept_takes_no_message_from_the_next_run(by_a_task):
    async def listen(queue):
        while True:
            queue.put_nowait(await stoker.receive(str))

    async def worker():
        listener = asyncio.create_task(listen(queue := asyncio.Queue()))
        writer = by_a_task and asyncio.create_task(in_a_task("log"))
        try:
            await queue.get()
        finally:
            await (writer or echo("log"))
            listener.cancel()

    async def main():
        await asyncio.wait(
            [asyncio.create_task(worker()), echo("go")], return_when="FIRST_COMPLETED"
        )
        stoker.restart()

    d = Driver(main)
    d.answer(out(d)["go"])
    assert list(out(d)) == ["log"] and not waiting(d, Kind.RECEIVE)
