"""One attempt of a tool or method, in whichever process holds the objects."""

import asyncio
from collections.abc import Callable
from typing import Any

from xxhash import xxh3_64_hexdigest

from stoker.errors import BadRequest, NotFound
from stoker.protocol.outcomes import (
    Holds,
    OutcomeStatus,
    Result,
    Retry,
    Timing,
    failed,
    manifest_in,
)
from stoker.protocol.steps import Invoke, Run
from stoker.sandbox.jobs import Prepare
from stoker.workflow import keeping
from stoker.workflow.app import App
from stoker.workflow.calls import LOOP_RULES, Parked
from stoker.workflow.files import CALL_FILES, CallFiles
from stoker.workflow.objects.graph.layouts import ABSENT
from stoker.workflow.rules import current_rules, follow
from stoker.workflow.showing import SINK, Throttled
from stoker.workflow.tooling import Routine, Step, find_routine, result_of, run_as


def _step_of(run: Run, invoke: Invoke) -> Step:
    """A replay, or a restored session, can make another call in the same place, so the key also
    names the call. Before rules 3 it did not, and a call in flight must keep its key."""
    key, target = run.key, invoke.target
    if current_rules() >= 3:
        key += "-" + xxh3_64_hexdigest(target.init_args if target else b"", run.fingerprint)
    if target is None:
        return Step(key, run.instance, run.session, run.tries)
    # A restored cluster counts fences again from its backup, so its objects are other objects.
    # Before rules 3 they kept their ids, and may have named their files by those.
    is_renamed = invoke.lineage and current_rules() >= 3
    name = f"{target.object}-{invoke.lineage}" if is_renamed else target.object
    return Step(key, run.instance, run.session, run.tries, name, target.fence)


async def execute(
    app: App,
    objects: dict[str, Any],
    run: Run,
    prepare: Prepare,
    prepared: Callable[[str], None],
    saving: Callable[[], None] | None = None,
    saved: bytes | None = None,
    shown: Callable[[str], None] | None = None,
    directory: str = "",
) -> Result:
    """Needs a task of its own. Whatever the tool raises becomes the result, even `sys.exit`.

    `prepared` is given the id of an object that has just been constructed or restored, and
    `saving` is called when a body has returned within its timeout. The rest is as in `Job`.
    """
    invoke = run.work
    assert isinstance(invoke, Invoke)
    target = invoke.target
    follow(invoke.rules or LOOP_RULES)
    try:
        routine = find_routine(app, invoke.name, invoke.version)
    except NotFound as missing:  # Its host has the code, so a deploy is under way.
        return failed("NotFound", str(missing), Retry.FREE)
    CALL_FILES.set(files := CallFiles(invoke.contents))
    try:
        run_as(_step_of(run, invoke))
        if invoke.stream and shown:
            SINK.set(Throttled(shown, asyncio.get_running_loop().time))
        elif target:
            SINK.set(None)  # The object's context may have an earlier call's.
        returned = None if run.timeout_s is None else saving
        if target is None:
            value = await routine.call(invoke.args, None, returned)
            return Result(OutcomeStatus.OK, value, Timing(), files=(*files.saved,))
        timing, kept = Timing(), routine.keeping
        if kept and kept.directory:
            if not directory:
                return failed("NotFound", "this sandbox is still loading the app", Retry.FREE)
            keeping.CURRENT.set(directory)
        elif manifest_in(target.state_version):
            raise Parked("its object has files, so its class still needs `directory`")
        if prepare is not Prepare.REUSE:
            clock = asyncio.get_running_loop().time
            began_at = clock()
            state = target.state if prepare is Prepare.RESTORE else None
            objects[target.object] = await routine.open(
                target.init_args, saved or state, bool(manifest_in(target.state_version))
            )
            timing.recompute_s = 0.0 if state is None else clock() - began_at
            prepared(target.object)
        instance = objects[target.object]
        if returned and instance.instance is ABSENT:  # Loading `self` is no part of the timeout.
            returned()
            routine.lifecycle().load(instance)
            prepared(target.object)
        value = await routine.call(invoke.args, instance, returned)
        holds = Holds(kept.warm_s) if kept else None
        state = await routine.snapshot(instance)
        return Result(
            OutcomeStatus.OK, value, timing, state=state, holds=holds, files=(*files.saved,)
        )
    except BaseException as error:
        if type(error) is BadRequest and _is_for_other_code(routine, invoke, prepare):
            return failed("BadRequest", str(error), Retry.FREE)
        return result_of(error)
    finally:
        files.end()


def _is_for_other_code(routine: Routine, invoke: Invoke, prepare: Prepare) -> bool:
    """The host's code took these names, so a deploy is under way if this code does not."""
    if not routine.signature.fits_names(invoke.args):
        return True
    target, constructor = invoke.target, routine.constructor
    is_new = prepare not in (Prepare.REUSE, Prepare.RESTORE)
    return bool(is_new and target and constructor and not constructor.fits_names(target.init_args))
