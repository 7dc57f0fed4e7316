"""Judges a replay whose outcome a deploy may have changed, before anything acts on it.

A journal shows only the calls that have ended. So a replay can match all of it, and then fail
where the earlier code went on. Hosts, `stoker status` and `stoker upgrade check` all ask here.
"""

from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import FROM_THE_USER, CallKind, Trial
from stoker.workflow.failures import located
from stoker.workflow.replay.futures import describe_call
from stoker.workflow.replay.run import WorkflowRun
from stoker.workflow.rules import CONTRACT_RULES

_WORK = CallKind.MODEL, CallKind.TOOL, CallKind.METHOD, CallKind.EMIT
_ADVICE = "Deploy code that replays it as before, or resume the session to accept this outcome"


def why_changed(run: WorkflowRun, trial: Trial) -> str:
    """Empty if the run, which has reached the end of its journal, may go on."""
    if not (outcome := _changed_outcome(run, trial)):
        return ""
    before = "is waiting" if trial.at_rest or trial.has_moved else "last ran on other code"
    name = run.origin.name
    return f"the agent {name} {before}, but as soon as it woke it would {outcome}. {_ADVICE}"


def _changed_outcome(run: WorkflowRun, trial: Trial) -> str:
    waited_at = trial.waited_at if trial.is_new_code else -1
    has_returned = run.ended.status is OutcomeStatus.OK if run.ended else run.ending.has_result
    if has_returned and (trial.has_moved or run.ending.settled_at <= waited_at):
        return "end"
    if (ended := run.ended) is not None:
        if ended.status is OutcomeStatus.FAILED:
            return f"fail with {located(ended.value)}"
        return "end" if trial.at_rest and ended.status is not OutcomeStatus.RESTARTED else ""
    if run.ending.failure and (trial.is_new_code or trial.has_moved):
        return f"fail with {located(run.ending.failure)}"
    for doubt in run.doubts if trial.is_new_code else ():
        if not doubt.is_confirmed:
            return f"drop a value that it may once have accepted, since {doubt.why}"
    errors, run.new_errors = run.new_errors, []
    is_winding_down = not run.lacks_records() and any(t.is_being_cancelled() for t in run.tasks)
    for each in errors:
        work = getattr(each.future, "_work", None)
        is_for_the_user = work is not None and work.call.kind in FROM_THE_USER
        if not is_for_the_user and each.may_fail_the_agent(is_winding_down):
            return f"go on with a new error, {located(each.failure)}"
    # Earlier rules put off some calls of their own.
    if trial.is_new_code and run.rules >= CONTRACT_RULES:
        for work in run.pending.open.values():
            # Past `waited_at` it may have gone on, and that step's events may not all be stored.
            is_new = work.started <= waited_at and work.call.kind is not CallKind.EMIT
            if work.started >= 0 and work.call.kind in _WORK and (trial.at_rest or is_new):
                return f"start {describe_call(work.call.kind, work.call.name)}"
    return ""
