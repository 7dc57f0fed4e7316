"""One attempt of a tool or method, in whichever process holds the objects."""

import asyncio
from collections.abc import Callable
from typing import Any

from stoker.protocol.outcomes import Result, Status, Timing
from stoker.protocol.steps import Invoke, Run
from stoker.sandbox.jobs import Prepare
from stoker.workflow.app import App
from stoker.workflow.calls import LOOP_RULES
from stoker.workflow.rules import follow
from stoker.workflow.tooling import Step, find_routine, result_of, run_as


async def execute(
    app: App, objects: dict[str, Any], run: Run, prepare: Prepare, prepared: Callable[[str], None]
) -> Result:
    """Needs a task of its own. Whatever the tool raises becomes the result, even `sys.exit`.

    `prepared` is given the id of an object that has just been constructed or restored.
    """
    invoke = run.work
    assert isinstance(invoke, Invoke)
    target = invoke.target
    follow(invoke.rules or LOOP_RULES)
    try:
        routine = find_routine(app, invoke.name, invoke.version)
        if target is None:
            run_as(Step(run.key, run.instance, run.session, run.tries))
            return Result(Status.OK, await routine.call(invoke.args), Timing())
        run_as(Step(run.key, run.instance, run.session, run.tries, target.object, target.fence))
        timing = Timing()
        if prepare is not Prepare.REUSE:
            clock = asyncio.get_running_loop().time
            began_at = clock()
            state = target.state if prepare is Prepare.RESTORE else None
            objects[target.object] = await routine.open(target.init_args, state)
            timing.recompute_s = 0.0 if state is None else clock() - began_at
            prepared(target.object)
        instance = objects[target.object]
        value = await routine.call(invoke.args, instance)
        return Result(Status.OK, value, timing, state=await routine.snapshot(instance))
    except BaseException as error:
        return result_of(error)
