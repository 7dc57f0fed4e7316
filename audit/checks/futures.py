"""Promises 1, 2 and 4, and what the docs say of failures, keys and replay."""

from collections import defaultdict

from audit.record import failed, label_of, lineage


def one_value(record):
    for value, entry in record.sightings:
        first, witness = record.outcomes[label_of(value)]
        if value != first:
            yield (
                f"{first} at {record.when(witness)} ({witness['kind']}), "
                f"then {value} at {record.when(entry)} ({entry['kind']})"
            )


def real_value(record):
    """A value is seen only after an attempt has returned it, undamaged."""
    for value, entry in record.sightings:
        made = record.made.get(value)
        if not failed(value) and (
            not made or made["fail"] or made["t"] > entry["t"] + record.skew_s
        ):
            yield f"{value} was seen ({entry['kind']}), but no attempt had returned it"


def majority_first(record):
    """With no majority, no new result is shown and no new message is acknowledged.
    Only a gateway request with no idempotency key needs no ledger."""
    for value, entry in record.outcomes.values():
        made = record.made.get(value)
        stored = made and not made.get("own") and entry.get("keyed", True)
        if stored and record.without_majority(made["t"], entry["t"]):
            yield f"{value} was made and seen at {record.when(entry)}, with no majority"
    sent = {(s["session"], int(s["text"].split()[1])): s["t"] for s in record.of("sending")}
    for reply in record.of("reply"):
        if reply["op"] == "send" and reply["status"] == 200:
            key = reply["session"], reply["number"]
            if record.without_majority(sent[key], reply["t"]):
                yield f"{key} was acknowledged at {record.when(reply)}, with no majority"


def same_replay(record):
    """Each run of an agent sees each outcome once, and all runs see them in one order."""
    runs = defaultdict(lambda: defaultdict(list))
    for saw in record.shown:
        if "#!Cancelled" not in saw["value"]:
            runs[saw["agent"]][saw["run"]].append(saw["value"])
    for agent, seen in runs.items():
        longest = max(seen.values(), key=len)
        if len(set(map(label_of, longest))) < len(longest):
            yield f"one run of {agent} saw an outcome twice"
        for values in seen.values():
            if pairs := [(a, b) for a, b in zip(values, longest, strict=False) if a != b]:
                yield f"runs of {agent} differ: {pairs[0]}"


def not_made_again(record):
    """No late copy outlives the blackout, so nothing that had resolved may run after it."""
    for blackout in record.of("blackout"):
        for entry in record.of("begin", "asked"):
            _, seen = record.outcomes.get(label_of(entry["value"]), (None, blackout))
            if seen["t"] < blackout["t"] < entry["t"]:
                yield f"{entry['value']} ran after the blackout, though its future had resolved"


def dependencies_first(record):
    """With `real_value` and `one_value`, which say that each input was the committed one."""
    for entry in record.of("begin", "asked", "given"):
        label = entry.get("label") or label_of(entry["value"])
        for needed in record.calls.get(label, {"after": []})["after"]:
            if record.success(needed) not in entry["inputs"]:
                yield f"{label} started at {record.when(entry)} without a value of {needed}"


def no_stray_failure(record):
    """A fault uses none of a call's retries, so a call fails only as it was told to."""
    ended = {entry["session"] for entry in record.of("ending")}
    doomed = {label for label, call in record.calls.items() if "Cancelled" in call["may"]}
    for saw in record.shown:
        label, _, kind = saw["value"].partition("#!")
        kind, ancestors = kind.partition("_")[0], lineage(label) - {label}
        excused = kind == "Cancelled" and ancestors & (ended | doomed)
        if kind and kind not in saw["may"] and not excused:
            yield f"{saw['value']} at {record.when(saw)}"


def stable_keys(record):
    keys, labels = {}, {}
    for begin in record.of("begin"):
        label, key = label_of(begin["value"]), begin["key"]
        if keys.setdefault(label, key) != key:
            yield f"{label} had the keys {keys[label]} and {key}"
        if labels.setdefault(key, label) != label:
            yield f"{labels[key]} and {label} share the key {key}"


def same_prompt(record):
    """An engine gets exactly the chat that its caller built, on every attempt."""
    expected = {prompt["label"]: prompt["digest"] for prompt in record.of("prompt")}
    for asked in record.of("asked"):
        wanted = expected.setdefault(label_of(asked["value"]), asked["digest"])
        if (asked["digest"], asked["heat"]) != (wanted, 0.5):
            yield f"{asked['value']} at {record.when(asked)} had another prompt: {asked['inputs']}"


CHECKS = [
    one_value,
    real_value,
    majority_first,
    same_replay,
    not_made_again,
    dependencies_first,
    no_stray_failure,
    stable_keys,
    same_prompt,
]
