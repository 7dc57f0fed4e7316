"""Runs the class `It` of a test's program. As a module, it forks a process for each line of input.

A call's answer is what `It.use` returned, or its error as text.
"""

import asyncio
import importlib
import inspect
import json
import os
import subprocess
import sys
import textwrap
from contextlib import ExitStack, contextmanager
from pathlib import Path

import stoker
from stoker.testing import Rehearsal
from stoker.testing.clock import living_children
from stoker.workflow.calls import LOOP_RULES
from stoker.workflow.objects.lifecycle import Lifecycle, claim_process
from stoker.workflow.rules import follow

HEAD = """\
import asyncio, collections, dataclasses, datetime, functools, itertools, os, queue, random
import threading
"""


class Node:
    """Its processes hash text in their own way."""

    def __init__(self, process):
        self._process = process

    def _ask(self, how, folder, *args, module="main", rules=LOOP_RULES, env=None):
        job = [how.__name__, str(folder), module, rules, env or {}, args]
        print(json.dumps(job), file=self._process.stdin, flush=True)
        return json.loads(self._process.stdout.readline())

    def run(self, folder, calls, state=None, given=None, **options):
        """Makes each call in a new process. Returns their answers and the last snapshot."""
        answers, state = [], state and state.hex()
        for x in calls:
            answer, state = self._ask(_call, folder, x, state, given or {}, **options)
            answers.append(answer)
        return answers, state and bytes.fromhex(state)

    def plainly(self, folder, calls):
        """In one process, with no Stoker."""
        return self._ask(_plainly, folder, list(calls))

    def rehearse(self, folder, calls):
        return self._ask(_rehearse, folder, list(calls))

    def why_parked(self, folder, state, **options):
        return self._ask(_why_parked, folder, state.hex(), **options)


@contextmanager
def nodes(count):
    with ExitStack() as stack:
        started = [
            subprocess.Popen(
                [sys.executable, "-B", "-m", __name__],
                cwd=Path(__file__).parents[2],
                env=os.environ | {"PYTHONHASHSEED": str(seed + 1), "OPENBLAS_NUM_THREADS": "1"},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            for seed in range(count)
        ]
        try:
            yield [Node(stack.enter_context(process)) for process in started]
        finally:
            for process in started:
                process.stdin.close()


def source(top="", body="", use="", bases="", kind="def"):
    def indent(text, depth):
        return "".join(f"{'    ' * depth}{line}\n" for line in text.split("\n"))

    method = f"    {kind} use(self, x):\n{indent(use, 2)}"
    return f"{top}\nclass It({bases}):\n{indent(body, 1)}{method}"


def write(folder, **modules):
    for name, text in modules.items():
        Path(folder, f"{name}.py").write_text(HEAD + textwrap.dedent(text))


def _lifecycle(module):
    return Lifecycle(module.It, getattr(module, "adopt", None))


def _call(module, x, state, given):
    async def call(lifecycle):
        held = await lifecycle.open(state and bytes.fromhex(state), lambda: given)
        answer = json.loads(json.dumps(await lifecycle.call(held, module.It.use, {"x": x})))
        return answer, (await lifecycle.snapshot(held)).hex()

    claim_process(living_children)
    try:
        return asyncio.new_event_loop().run_until_complete(call(_lifecycle(module)))
    except Exception as error:
        return f"{type(error).__name__}: {error}", state


def _plainly(module, calls):
    def settled(value):
        return json.loads(json.dumps(asyncio.run(value) if inspect.iscoroutine(value) else value))

    it = module.It()
    return [settled(it.use(x)) for x in calls]


def _rehearse(module, calls):
    app = stoker.App("rehearsed")
    app.stateful(module.It)

    @app.agent
    async def drive() -> None:
        it = module.It()
        for x in calls:
            try:
                stoker.emit(await it.use(x))
            except stoker.CallFailed as error:
                stoker.emit(f"{error.kind}: {error.message}")

    # These processes make no check of what the import left open, so the rehearsal makes none.
    return Rehearsal(app, drive, may_remember=["main.DB"]).events


def _why_parked(module, state):
    return _lifecycle(module).why_parked(bytes.fromhex(state))


def _serve(how, folder, module, rules, env, args):
    os.setpgid(0, 0)
    os.chdir(folder)
    os.environ.update(env, TMPDIR=folder)
    sys.path.insert(0, folder)
    follow(rules)
    return globals()[how](importlib.import_module(module), *args)


if __name__ == "__main__":
    import gc
    import signal
    from contextlib import suppress

    import pydantic

    pydantic.create_model("Warm", a=(int, 0))
    gc.freeze()
    out = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)  # An object may print.
    for line in sys.stdin:
        if (child := os.fork()) == 0:
            print(json.dumps(_serve(*json.loads(line))), file=out, flush=True)
            os._exit(0)
        if os.waitpid(child, 0)[1]:
            print(json.dumps(["its process died", None]), file=out, flush=True)
        with suppress(ProcessLookupError):
            os.killpg(child, signal.SIGKILL)
