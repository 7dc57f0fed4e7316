"""Ordinary uses of processes, signals and asyncio. Run as a program, it prints what each gives."""

import asyncio
import json
import logging
import multiprocessing.util
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress

import uvloop

import stoker

app = stoker.App("ordinary")
USES = {}


def use(function):
    USES[function.__name__] = function
    return function


def python(code):
    return subprocess.run([sys.executable, "-ISc", f"import os; {code}"], check=False).returncode


def leave_a_session(code):
    os.setsid()
    os._exit(code)


@use
def launchers():
    launchers = [[], ["setsid"], ["timeout", "60"], ["nice"], ["env", "-i"]]
    return [subprocess.call([*each, "/bin/sh", "-c", "exit 3"]) for each in launchers]


@use
def children_that_regroup():
    return [python(f"{how}; os._exit(3)") for how in ("os.setsid()", "os.setpgid(0, 0)")]


@use
def who_leads_a_group():
    options = [{}, {"start_new_session": True}, {"process_group": 0}, {"preexec_fn": os.setsid}]
    leads = []
    for each in [*options, {"preexec_fn": int}, {"process_group": None}]:
        with subprocess.Popen(["sleep", "600"], **each) as child:
            leads.append(os.getpgid(child.pid) == child.pid)
            child.kill()
    return leads


@use
def killing_a_group():
    child = subprocess.Popen("sleep 600 & wait", shell=True, start_new_session=True)
    os.killpg(child.pid, signal.SIGTERM)
    return child.wait()


@use
def signals_to_a_new_child():
    codes = []
    for number in (signal.SIGTERM, signal.SIGKILL, signal.SIGUSR1, signal.SIGPIPE):
        (child := subprocess.Popen(["sleep", "600"])).send_signal(number)
        codes.append(child.wait(20))
    return codes


@use
def a_timeout():
    with suppress(subprocess.TimeoutExpired):
        return subprocess.run(["sleep", "600"], timeout=0.05, check=False).returncode
    return "expired"


@use
def terminating_at_once():
    codes = set()
    for _ in range(20):
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(2,))
        child.start()
        child.terminate()
        child.join()
        codes.add(child.exitcode)
    return sorted(codes)


@use
def a_fork_keeps_the_handler():
    before = signal.signal(signal.SIGTERM, lambda *_: os._exit(5))
    try:
        if not (child := os.fork()):
            signal.raise_signal(signal.SIGTERM)
            os._exit(0)
    finally:
        signal.signal(signal.SIGTERM, before)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


@use
def a_status_that_is_asked_for_late():
    """The child is started as `multiprocessing` and libraries in C do, without `subprocess`."""
    subprocess.run(["true"], check=True)
    command = [b"/bin/sh", b"-c", b"exec setsid sh -c 'exit 3'"]
    child = multiprocessing.util.spawnv_passfds(command[0], command, [])
    time.sleep(1.6)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


@use
def waiting_for_any_child():
    """An orphan is no child, and is gone soon after its end."""
    orphan = int(subprocess.check_output("sleep 0.1 >/dev/null & echo $!", shell=True))
    with suppress(ChildProcessError):
        return os.wait()[0] == orphan
    return "no children"


@use
def a_pool():
    with ProcessPoolExecutor(2, multiprocessing.get_context("fork")) as pool:
        return list(pool.map(abs, [-1, -2]))


@use
def a_process_with_a_session():
    child = multiprocessing.get_context("fork").Process(target=leave_a_session, args=(3,))
    child.start()
    child.join()
    return child.exitcode


@use
def an_alarm():
    rung = []
    before = signal.signal(signal.SIGALRM, lambda *_: rung.append(True))
    signal.setitimer(signal.ITIMER_REAL, 0.01)
    while not rung:
        time.sleep(0.01)
    signal.signal(signal.SIGALRM, before)
    return rung


@use
def blocked_signals():
    blocked = subprocess.check_output(["grep", "SigBlk", "/proc/self/status"], text=True)
    return [blocked, sorted(signal.pthread_sigmask(signal.SIG_BLOCK, []))]


async def run_a_shell(**options):
    child = await asyncio.create_subprocess_shell("exec setsid -w sh -c 'exit 3'", **options)
    return await child.wait()


@use
async def subprocesses_of_asyncio():
    return await asyncio.gather(run_a_shell(), run_a_shell(start_new_session=True))


@use
async def a_loop_in_a_thread():
    return await asyncio.to_thread(uvloop.run, run_a_shell(start_new_session=True))


@use
async def a_signal_for_the_loop():
    loop, heard = asyncio.get_running_loop(), asyncio.Event()
    loop.add_signal_handler(signal.SIGUSR1, heard.set)
    os.kill(os.getpid(), signal.SIGUSR1)
    await heard.wait()
    return loop.remove_signal_handler(signal.SIGUSR1)


@use
async def cancelling_all_other_tasks():
    own = asyncio.create_task(asyncio.sleep(600))
    others = asyncio.all_tasks() - {asyncio.current_task()}
    for task in others:
        task.cancel()
    _, pending = await asyncio.wait(others, timeout=2)
    return [others == {own}, len(pending)]


async def perform(name: str) -> object:
    outcome = USES[name]()
    return await outcome if asyncio.iscoroutine(outcome) else outcome


def perform_plainly(name: str) -> object:
    outcome = USES[name]()
    return asyncio.run(outcome) if asyncio.iscoroutine(outcome) else outcome


app.tool(perform)
app.tool(perform_plainly)
app.tool(name="perform_shared", shared=True)(perform)


class _Performer:
    async def perform(self, name: str) -> object:
        return await perform(name)


@app.stateful
class Box(_Performer):
    pass


@app.stateful(shared=True)
class SharedBox(_Performer):
    pass


@app.tool(shared=True)
async def shell(command: str) -> int:
    return await (await asyncio.create_subprocess_shell(command)).wait()


@app.tool
def complain(set_up: bool) -> None:
    if set_up:
        logging.basicConfig(format="mine: %(message)s")
    try:
        raise OSError("no way to db://me:made-up-password@nowhere")
    except OSError:
        logging.getLogger("tool").exception("sent Bearer %s", "made-up-token")


if __name__ == "__main__":
    print(json.dumps({name: perform_plainly(name) for name in USES}))
