"""Promise 5: admitted sessions keep going."""

from math import inf

from audit.plan import CROWDS
from audit.record import label_of

SLOWDOWN_MAX = 3


def all_finish(record):
    phases = record.of("phase")
    if len(phases) < 2 or not record.outcomes:
        yield "the run did not finish, or did no work"
    for phase in phases:
        if phase["stuck"] or phase["errors"]:
            yield f"{phase['name']}: {phase['stuck']} users never finished; {phase['errors']}"


def no_node_exits(record):
    for entry in record.of("exit"):
        yield f"{entry['name']} exited by itself with {entry['code']} at {record.when(entry)}"
    for entry in record.of("internal_error"):
        yield f"{entry['name']} had an internal error at {record.when(entry)}: {entry['line']}"


def short_steps(record):
    """For the load and for the last reading, in order: each short step's time from call to outcome
    over its last attempt's time in the tool, and whether an earlier attempt had raised. These are
    tools of 0.25 to 2 s that wait for no other call."""
    blackout_at = min((entry["t"] for entry in record.of("blackout")), default=inf)
    phases = {"load": [], "read back": []}
    begins = {begin["value"]: begin for begin in record.of("begin") if not begin["object"]}
    finished = begins.keys() & record.made.keys()
    raised = {label_of(made["value"]) for made in record.of("made") if made["fail"]}
    for saw in record.shown:
        if saw.get("since") and not saw["after"] and saw["value"] in finished:
            service_s = record.made[saw["value"]]["t"] - begins[saw["value"]]["t"]
            if 0.25 <= service_s <= 2:
                phase = "load" if saw["since"] < blackout_at else "read back"
                ratio = (saw["t"] - saw["since"]) / service_s
                phases[phase].append((ratio, label_of(saw["value"]) in raised))
    return {phase: sorted(steps) for phase, steps in phases.items() if steps}


def _quantile(steps, share):
    return steps[int(len(steps) * share)][0]


def describe(steps):
    late = [retried for ratio, retried in steps if ratio > SLOWDOWN_MAX]
    return (
        f"{len(late)} of {len(steps)} short steps late ({sum(late)} after raising): "
        f"median {_quantile(steps, 0.5):.1f}x, p99 {_quantile(steps, 0.99):.1f}x"
    )


def short_steps_on_time(record):
    """Judged only under load alone: the faults of a storm touch far more than 1% of steps."""
    steps = short_steps(record).get("load")
    if record.of("run")[-1]["profile"] in CROWDS and _quantile(steps, 0.99) > SLOWDOWN_MAX:
        yield describe(steps)


CHECKS = [all_finish, no_node_exits, short_steps_on_time]
