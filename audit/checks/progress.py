"""Promise 5: admitted sessions keep going."""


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


def short_step_ratios(record):
    """Time from call to outcome over time in the tool, for tools of 0.25 to 2 s that wait for no
    other call. The docs give 3x at p99 as a measurement, so this is reported and not judged."""
    begins = {begin["value"]: begin for begin in record.of("begin") if not begin["object"]}
    finished = begins.keys() & record.made.keys()
    for saw in record.shown:
        if saw.get("since") and not saw["after"] and saw["value"] in finished:
            service_s = record.made[saw["value"]]["t"] - begins[saw["value"]]["t"]
            if 0.25 <= service_s <= 2:
                yield (saw["t"] - saw["since"]) / service_s


CHECKS = [all_finish, no_node_exits]
