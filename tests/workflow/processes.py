"""Stateful objects in real new processes. Run as a module, it forks one for each line of input."""

import asyncio
import importlib
import json
import os
import subprocess
import sys
import textwrap
from contextlib import ExitStack, contextmanager
from pathlib import Path

from stoker.workflow.objects.lifecycle import Lifecycle
from stoker.workflow.rules import following
from tests.workflow.objects import HEAD


class Node:
    """Its processes hash text in their own way."""

    def __init__(self, process):
        self._process = process

    def run(self, folder, calls, state=None, *, module="main", rules=3, env=None, **arguments):
        """Makes the calls of `It.use` in one new process. Returns their answers and the last
        snapshot. A call that fails ends the process, and its answer is the error."""
        job = [str(folder), module, calls, state and state.hex(), rules, env or {}, arguments]
        self._process.stdin.write(json.dumps(job) + "\n")
        self._process.stdin.flush()
        answers, last = json.loads(self._process.stdout.readline())
        return answers, last and bytes.fromhex(last)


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


def write(folder, **modules):
    for name, source in modules.items():
        Path(folder, f"{name}.py").write_text(HEAD + "import os\n" + textwrap.dedent(source))


async def _serve(folder, module, calls, state, rules, env, arguments):
    os.chdir(folder)
    os.environ.update(env)
    sys.path.insert(0, folder)
    answers = []
    try:
        with following(rules):
            lifecycle = Lifecycle(importlib.import_module(module).It, alone=True)
            given = json.dumps(arguments)
            it = await lifecycle.open(state and bytes.fromhex(state), lambda: json.loads(given))
            KEPT.append(it)
            for call in calls:
                answer = json.loads(json.dumps(await lifecycle.run(it.use, x=call)))
                state = (await lifecycle.snapshot(it)).hex()
                answers.append(answer)
    except Exception as error:
        answers.append(f"{type(error).__name__}: {error}")
    return answers, state


KEPT = []

if __name__ == "__main__":
    import pydantic

    pydantic.create_model("Warm", a=(int, 0))
    answers = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)  # An object may print.
    for line in sys.stdin:
        if (child := os.fork()) == 0:
            print(json.dumps(asyncio.run(_serve(*json.loads(line)))), file=answers, flush=True)
            os._exit(0)
        if os.waitpid(child, 0)[1]:
            print(json.dumps([["its process died"], None]), file=answers, flush=True)
