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


CHECKS = [all_finish, no_node_exits]
