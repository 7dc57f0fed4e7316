"""Promise 3, and what the docs say of stateful objects."""

from audit.record import label_of


def _effects(record):
    return [entry for entry in record.of("begin", "tick", "made") if entry.get("object")]


def moves(record):
    holders = {(entry["session"], entry["fence"]) for entry in _effects(record)}
    return len(holders) - len({session for session, _ in holders})


def one_holder(record):
    """Once a new holder has started a call, the old one has no effect."""
    newest = {}
    for entry in _effects(record):
        holder = newest.setdefault(entry["session"], entry)
        if entry["fence"] > holder["fence"]:
            newest[entry["session"]] = entry
            continue
        same = (entry["fence"], entry["instance"]) == (holder["fence"], holder["instance"])
        if not same and entry["t"] - holder["t"] >= record.skew_s:
            who = f"{'a subprocess of ' if entry.get('child') else ''}{entry['value']}"
            yield (
                f"{who} acted on {entry['instance']} with fence {entry['fence']} "
                f"after {holder['instance']} began with {holder['fence']} "
                f"at {record.when(holder)}"
            )


def one_call_at_a_time(record):
    current = {}
    for entry in _effects(record):
        if entry["kind"] == "begin":
            current[entry["object"]] = entry
        begin = current[entry["object"]]
        if begin["value"] != entry["value"] and begin["instance"] == entry["instance"]:
            yield f"{entry['value']} acted after {begin['value']} began at {record.when(begin)}"


def right_state(record):
    """A call sees what each earlier call that succeeded wrote, and nothing else."""
    for begin in record.of("begin"):
        if begin["object"] and (call := record.calls.get(label_of(begin["value"]))):
            expected = [*filter(None, map(record.success, call["earlier"]))]
            if begin["state"] != expected:
                yield f"{begin['value']} at {record.when(begin)}: {begin['state']}, not {expected}"


CHECKS = [one_holder, one_call_at_a_time, right_state]
