"""The less direct ways in which work is tied to a clean-up, and when such ties end."""

import asyncio
import textwrap

import pytest

from stoker.protocol.outcomes import Status
from stoker.workflow.replay import watchdog
from tests.workflow.driver import Driver, echo
from tests.workflow.test_clean_up import cancelled
from tests.workflow.test_wind_down import finish

PRELUDE = """
import contextvars, weakref
spawn, LOG = asyncio.create_task, contextvars.ContextVar('log')

class Service:
    def __init__(self): self.task = spawn(pipeline())
    def __len__(self): return int(not self.task.done())
    async def aclose(self): await self.task

def back_off(): return asyncio.sleep(1)

async def empty(items):
    await pipeline()
    items.clear()

async def write():
    await echo(await LOG.get().get())

async def hold(lock, live):
    async with lock:
        try: await asyncio.Event().wait()
        finally: live.clear()
"""


def stop(source):
    done, status = cancelled(PRELUDE + textwrap.dedent(source))
    assert status is Status.CANCELLED
    return done


@pytest.mark.parametrize(
    ("begin", "clean_up"),
    [
        ("it = contextlib.aclosing(Service())", "async with it: pass"),
        ("it = Service()", "await getattr(it, 'aclose')()"),
        ("it = Service()", "while len(it): await echo('poll')"),
        ("spawn(empty(it := [1]))", "while it: await back_off()"),
        ("LOG.set(asyncio.Queue()); spawn(write())", "LOG.get().put_nowait('deploy')"),
        ("it = weakref.WeakSet([spawn(pipeline())])", "await asyncio.gather(*it)"),
        ("spawn(pipeline())", "await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})"),
        ("(it := spawn(steps('a'))).add_done_callback(lambda _: spawn(pipeline()))", "await it"),
        ("(it := echo('a')).add_done_callback(lambda _: echo('deploy'))", "await it"),
        (
            "(it := asyncio.gather(steps(1))).add_done_callback(lambda _: echo('deploy'))",
            "await it",
        ),
        ("echo('deploy').add_done_callback((it := asyncio.Queue()).put_nowait)", "await it.get()"),
        (
            "asyncio.gather(pipeline()).add_done_callback((it := asyncio.Queue()).put_nowait)",
            "await it.get()",
        ),
    ],
)
def test_work_that_is_tied_indirectly_goes_on(begin, clean_up):
    assert "deploy" in stop(f"""
        async def main():
            {begin}
            try:
                await stoker.receive()
            finally:
                await echo('log')
                {clean_up}
                await steps('tidy'); await steps('tidy')
    """)


@pytest.mark.parametrize(
    "work",
    ["await asyncio.Event().wait()", "async with asyncio.TaskGroup() as g: g.create_task(leaf())"],
)
def test_a_kept_task_that_the_clean_up_cancels_is_not_cancelled_again(work):
    assert "release 2" in stop(f"""
        async def leaf():
            try: await asyncio.Event().wait()
            finally: await steps('leaf')
        async def child():
            try:
                {work}
            except asyncio.CancelledError: pass
            finally: await steps('release')
        async def main():
            task = spawn(child())
            try: await stoker.receive()
            finally: await echo('log'); task.cancel()
    """)


LEFTOVER = "asyncio.wait([spawn(supervise())])"
GATHERED = "asyncio.gather(supervise(), stoker.receive())"
LOCKING, POLLING = "async with lock: pass", "while live: await asyncio.sleep(1)"


@pytest.mark.parametrize(
    ("wait", "body"), [(LOCKING, LEFTOVER), (LOCKING, GATHERED), (POLLING, LEFTOVER)]
)
@pytest.mark.parametrize("last", ["pass", "await echo('log')"])
def test_a_clean_up_that_outlives_the_agent_s_function_sees_its_child_cancelled(wait, body, last):
    check_child_is_cancelled(wait, body, last)


def check_child_is_cancelled(wait, body, last):
    assert "last" in stop(f"""
        async def supervise():
            spawn(hold(lock := asyncio.Lock(), live := [1]))
            try:
                await stoker.receive()
            finally:
                {wait}
                await echo('last')
        async def main():
            try: await {body}
            finally: {last}
    """)


def test_thousands_of_tied_tasks_that_share_much_data_do_not_block_their_agent(monkeypatch):
    async def fetch(pages, client):
        await asyncio.sleep(1e6)

    async def main():
        pages, client = [{"links": []} for _ in range(20_000)], [[[[asyncio.Lock()]]]]
        try:
            await asyncio.wait([asyncio.create_task(fetch(pages, client)) for _ in range(2000)])
        finally:
            async with client[0][0][0][0]:
                await echo("save")

    d = Driver(main)
    with monkeypatch.context() as patch:
        patch.setattr(watchdog, "BLOCKING_S_MAX", 0.25)
        patch.setattr(watchdog, "VALUES_TIMES_MAX", 40)
        d.stop()
    assert finish(d) == ["save"] and d.run.ended.status is Status.CANCELLED


def test_a_gathered_clean_up_that_polls_keeps_its_task_after_the_agent_s_function_has_ended():
    assert "deploy" in stop("""
        async def upload():
            spawn(empty(pending := [1]))
            try: await asyncio.Event().wait()
            finally:
                while pending: await asyncio.sleep(1)
        async def main(): await asyncio.gather(upload(), stoker.receive())
    """)
