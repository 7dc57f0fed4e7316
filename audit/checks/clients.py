"""What the HTTP API and the OpenAI-compatible routes promise to clients."""

import re
from collections import defaultdict

from audit.plan import UPGRADES
from audit.record import label_of, lineage
from audit.sessions import LIVE, awaits_resume

ENDED = {"done", "failed", "cancelled", "closed"}


def _statuses(replies):
    return [reply for reply in replies if reply["status"] == 200 and reply["op"] != "trespass"]


def _events(record):
    """For each session, its events by sequence number, as first read."""
    sessions = defaultdict(dict)
    for event in record.of("event"):
        sessions[event["session"]].setdefault(event["seq"], event)
    return sessions


def same_events(record):
    """Every read gives the same events, from the place asked for and with no gaps."""
    first = _events(record)
    for event in record.of("event"):
        known = first[event["session"]][event["seq"]]
        if event["seq"] != event["expected"]:
            yield f"{event['session']} gave event {event['seq']} in place of {event['expected']}"
        if (event["value"], event["at"]) != (known["value"], known["at"]):
            yield f"an event changed: {known}, then {event}"
    for reply in record.of("reply"):
        if reply["op"] == "end" and reply["last"] != reply["body"]["events"]:
            yield f"a stream of {reply['session']} ended at event {reply['last']}: {reply['body']}"
    for last in record.of("read_back"):
        if last["events"] < len(first[last["session"]]):
            yield f"{last['session']} kept {last['events']} of {len(first[last['session']])} events"


def events_in_order(record):
    for events in _events(record).values():
        counts = defaultdict(int)
        for _, event in sorted(events.items()):
            agent, number = event["value"]["from"], event["value"]["n"]
            if number != counts[agent] + 1 and not (
                number > counts[agent] and "farewell" in event["value"]
            ):
                yield f"event {number} of {agent} came after its event {counts[agent]}"
            counts[agent] = number


def real_tokens(record):
    """Provisional text is, at its offset, what a model was saying to that session."""
    said = defaultdict(list)
    for asked in record.of("asked"):
        said[asked["value"].partition("/")[0]].append(asked["value"])
    for piece in record.of("tokens"):
        if not any(
            each.startswith(piece["text"], piece["offset"]) for each in said[piece["session"]]
        ):
            yield f"no model said {piece}"


def agents_own_their_calls(record):
    """A helper returns without waiting for its last tool, or for the event that carries it."""
    events, finished = _events(record), record.by("read_back", "session")
    emitters = {event["value"]["from"] for each in events.values() for event in each.values()}
    for helper in record.by("given", "label"):
        if (
            helper.partition("/")[0] in finished
            and record.success(helper)
            and helper not in emitters
        ):
            yield f"{helper} returned, but its event was lost"


def families_end_in_order(record):
    """Each life of a child cleans up once, and nothing below a child acts after its outcome."""
    ended = {
        reply["session"]
        for reply in _statuses(record.of("reply"))
        if reply["op"] == "final" and reply["body"]["state"] in ("done", "cancelled")
    }
    for session, events in _events(record).items():
        alive, over = set(), set()
        for _, event in sorted(events.items()):
            value, agent = event["value"], event["value"]["from"]
            if late := lineage(agent) & over:
                yield f"{agent} emitted after the outcome of {late.pop()} had been seen"
            if ("born" in value and agent in alive) or ("left" in value and agent not in alive):
                yield f"{agent} began or cleaned up twice"
            alive ^= {agent} if "born" in value or "left" in value else set()
            over |= {label_of(v) for v in value.get("values", ()) if "#!Cancelled" not in v}
        if alive and session in ended:
            yield f"{session} ended, but {sorted(alive)} never cleaned up"


def each_message_once(record):
    """Messages are answered once and in order. A session that finished has heard them all."""
    events, replies = _events(record), record.by("reply", "session")
    for session, sendings in record.by("sending", "session").items():
        sent = [sending["text"] for sending in sendings]
        values = [event["value"] for _, event in sorted(events[session].items())]
        answered = [value["answer"] for value in values if "answer" in value]
        if answered != sent[: len(answered)]:
            yield f"{session} was sent {sent} and answered {answered}"
        for reply in _statuses(replies[session]):
            result = reply["body"]["result"]
            if reply["op"] == "final" and result and result["heard"] != len(answered) + 1:
                yield f"{session} heard {result['heard']} messages and answered {answered}"
            if result and result["heard"] != len(sent):
                yield f"{session} heard {result['heard']} messages of {len(sent)}"


def one_opening(record):
    events = _events(record)
    for session, replies in record.by("reply", "session").items():
        openings = [reply for reply in replies if reply["op"] == "open"]
        winners = {reply["rival"] for reply in openings if reply["status"] == 200}
        losers = {reply["rival"] for reply in openings if reply["status"] == 409}
        ran = {e["value"]["rival"] for e in events[session].values() if "rival" in e["value"]}
        births = {reply["body"]["created_at"] for reply in _statuses(replies)}
        if len(winners | ran) > 1 or (winners | ran) & losers or len(births) > 1:
            yield f"{session}: accepted {winners}, refused {losers}, ran {ran}, opened at {births}"


def never_back_in_time(record):
    """A reply is at least as new as each that had come before its request was sent."""
    for session, replies in record.by("reply", "session").items():
        statuses = _statuses(replies)
        for reply in statuses:
            now = reply["body"]
            for earlier in statuses:
                then = earlier["body"]
                if earlier["t"] > reply["since"]:
                    break
                undone = then["state"] in ENDED and any(
                    now[key] != then[key] for key in ("state", "result", "error", "events")
                )
                if undone or now["events"] < then["events"] or now["version"] < then["version"]:
                    yield (
                        f"{session}: {reply['op']} at {reply['host']}, {record.when(reply)}, gave "
                        f"{now['state']} with {now['events']} events. {earlier['op']} at "
                        f"{record.when(earlier)} gave {then['state']} with {then['events']}"
                    )
                    break


def expected_replies(record):
    """An admitted session is never refused or unknown, and any request is safe to repeat."""
    upgraded = record.of("run")[-1]["profile"] in UPGRADES
    for session, replies in record.by("reply", "session").items():
        admitted = min((reply["t"] for reply in _statuses(replies)), default=float("inf"))
        for reply in replies:
            allowed = {200}
            if reply["op"] == "open":
                allowed = {200, 409} | ({429} if reply["since"] < admitted else set())
            if reply["op"] == "impostor":  # an earlier release ignores the other body
                allowed = {200, 409} if upgraded else {409}
            if reply["op"] != "trespass" and reply["status"] not in allowed:
                yield f"{session}: {reply['op']} at {record.when(reply)} got {reply['body']}"


def right_ending(record):
    asked = {entry["session"]: entry["how"] for entry in record.of("ending")}
    upgraded = record.of("run")[-1]["profile"] in UPGRADES
    for reply in _statuses(record.of("reply")):
        session, status = reply["session"], reply["body"]
        wanted = {"cancel": "cancelled", "close": "closed", None: "done"}[asked.get(session)]
        stopped = status["state"] not in LIVE and not (upgraded and awaits_resume(status))
        if (stopped or reply["op"] in ("final", "close")) and status["state"] != wanted:
            yield f"{session} is {status['state']}, not {wanted}: {status['error']}"
    yield from _needless_parks(record)


def right_version(record):
    """A session moves only forwards, only as it restarts, and just when its status says so."""
    replies = record.by("reply", "session")
    for session, events in _events(record).items():
        lives = {}
        for seq, event in events.items():
            version, life = re.search(r"/v(\d+)\.(\d+)", event["value"]["from"]).groups()
            if lives.setdefault(life, version) != version:
                yield f"{session} ran two versions in its life {life}"
            for status in (reply["body"] for reply in _statuses(replies[session])):
                said = status["version"]
                if version > said if seq <= status["events"] else version < said:
                    yield f"{session}'s event {seq} is of version {version}, though {status}"


def _needless_parks(record):
    """An upgrade parks only sessions that began before it, and each once for each reason."""
    upgraded_at = max((each["t"] for each in record.of("upgraded")), default=0)
    resumed = {(e["session"], e["reason"]): e["t"] for e in reversed(record.of("resumed"))}
    for reply in _statuses(record.of("reply")):
        if reason := awaits_resume(reply["body"]):
            again = reply["since"] > resumed.get((reply["session"], reason), float("inf"))
            if again or reply["body"]["created_at"] > upgraded_at:
                yield f"{reply['session']} parked {'again' if again else 'though new'}: {reason}"


def tenants_apart(record):
    for reply in record.of("reply"):
        if reply["op"] == "trespass" and reply["status"] != 404:
            yield f"another tenant got {reply['status']} from {reply['session']}: {reply['body']}"
    for page in record.of("list"):
        if strangers := [id for id, owner in page["listed"].items() if owner != page["tenant"]]:
            yield f"{page['tenant']} was shown {strangers}"


def complete_lists(record):
    opened = {}
    for reply in _statuses(record.of("reply")):
        opened.setdefault(reply["session"], (reply["t"], reply["body"]["tenant"]))
    for page in record.of("list"):
        mine = {
            id for id, (t, owner) in opened.items() if t < page["since"] and owner == page["tenant"]
        }
        if page["complete"] and (missing := mine - set(page["listed"])):
            yield f"a complete list at {record.when(page)} lacks {sorted(missing)}"


def idempotent_chats(record):
    """`one_value` checks that a key always gets the same reply."""
    admitted = {}
    for chat in record.of("chat"):
        scope = chat["session"] if chat["named"] else chat["label"]
        allowed = {422} if chat["misuse"] else {200}
        if chat["since"] < admitted.get(scope, float("inf")):
            allowed.add(429)
        if chat["status"] not in allowed:
            yield f"{chat['label']} at {record.when(chat)} got {chat['status']}: {chat['body']}"
        if chat["value"]:
            admitted.setdefault(scope, chat["t"])
            if not chat["value"].startswith(f"{chat['label']}#"):
                yield f"{chat['label']} got the reply {chat['value']}"


CHECKS = [
    same_events,
    events_in_order,
    real_tokens,
    agents_own_their_calls,
    families_end_in_order,
    each_message_once,
    one_opening,
    never_back_in_time,
    expected_replies,
    right_ending,
    right_version,
    tenants_apart,
    complete_lists,
    idempotent_chats,
]
