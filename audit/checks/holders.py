"""Promise 3, and what the docs say of stateful objects."""

from collections import defaultdict

from audit.record import label_of


def _effects(record, *more):
    return [entry for entry in record.of("begin", "tick", "made", *more) if entry.get("object")]


def moves(record):
    holders = {(entry["session"], entry["fence"]) for entry in _effects(record)}
    return len(holders) - len({session for session, _ in holders})


def overtaken(record, cut=False):
    """How many holders were paused or cut off in a method until another had begun."""
    effects = _effects(record)
    return sum(
        any(
            e["session"] == session and e["fence"] > fence and e["t"] < ambush["t"] for e in effects
        )
        for ambush in record.of("ambush")
        if ambush.get("cut", False) == cut
        for session, fence in set(map(tuple, ambush["holders"]))
    )


def one_holder(record):
    """Once a new holder has started a call, the old one has no effect."""
    newest = {}
    for entry in _effects(record, "leftover"):
        holder = newest.setdefault(entry["session"], entry)
        if entry["fence"] > holder["fence"]:
            newest[entry["session"]] = entry
            continue
        same = (entry["fence"], entry["instance"]) == (holder["fence"], holder["instance"])
        if not same and entry["t"] - holder["t"] >= record.skew_s:
            who = f"{'a subprocess of ' if entry.get('child') else ''}{entry['value']}"
            who = f"the {entry['how']} of {entry['value']}" if "how" in entry else who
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


def leftovers_end(record):
    """What an attempt left running is dead before its object's next call, unless the attempt
    succeeded and the object has stayed in its process. It is dead before a tool's retry."""
    begins = {begin["value"]: begin for begin in record.of("begin")}
    later = defaultdict(list)
    for begin in begins.values():
        later[begin["object"] or begin["key"]].append(begin)
    for value, effects in record.by("leftover", "value").items():
        mine, last = begins[value], effects[-1]
        kept = record.outcomes.get(label_of(value), (value,))[0] == value
        for begin in later[mine["object"] or mine["key"]]:
            # A tool that is sent elsewhere after a fault may run twice at once.
            judged = mine["object"] or begin["instance"] == mine["instance"]
            ends_it = not (kept and mine["object"] and begin["pid"] == mine["pid"])
            if judged and ends_it and mine["t"] < begin["t"] < last["t"] - record.skew_s:
                yield (
                    f"the {last['how']} of {value} acted at {record.when(last)}, "
                    f"after {begin['value']} began at {record.when(begin)}"
                )
                break


CHECKS = [one_holder, one_call_at_a_time, right_state, leftovers_end]
