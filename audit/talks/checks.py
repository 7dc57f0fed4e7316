"""Checks the record of watched conversations. It uses nothing but that record."""

import math
from collections import Counter, defaultdict

from audit.record import digest, label_of
from audit.talks.app import SYSTEM
from audit.talks.model import words_of

GENTLE = ("calm", "deploy", "joining", "kills")
"""The phases in which no running step may start again."""
CLAIMS = {
    "nodes": "no node exits, or meets an error of its own",
    "events": "events never change, and no viewer skips or repeats one",
    "restarts": "each turn begins once, from what its restart carried",
    "versions": "a turn keeps its version, and the last has the new one",
    "replies": "a reply is what a model said, and whole unless it was stopped",
    "chats": "a model gets the chat as it was committed",
    "workspaces": "a workspace and its forks have the committed lines",
    "downloads": "a checkpoint reads from outside as it was made",
    "steps": "no step starts again for a deploy or a killed host",
    "pieces": "live text is what a model said to that session, in order",
    "once": "no word is sent twice",
    "whole": "a viewer has the whole reply before its event",
    "replaced": "a turn's events replace all its live text",
}


def _whole(text):
    """The reply that begins with this text, whose first two words determine it."""
    value, count, *_ = *text.split(" ", 2), ""
    return "".join(words_of(value, int(count))) if count.isdigit() else ""


def _turn_of(label):
    session, turn, *_ = label.split("/")
    return session, int(turn)


class Findings:
    """`wrong` has the cases that break each of the `CLAIMS`. `counts` says how much was checked,
    and how often a limit of live text excused a case."""

    def __init__(self, record):
        self.wrong, self.counts = {claim: [] for claim in CLAIMS}, Counter()
        self._of, self._turn_ends, self._last_shown = defaultdict(list), {}, {}
        views, events = defaultdict(list), defaultdict(dict)
        for entry in record:
            self._of[entry["kind"]].append(entry)
            if "viewer" in entry:
                views[entry["viewer"]].append(entry)
        self._asked = {entry["value"]: entry for entry in self._of["asked"]}
        for seen in self._of["seen"]:
            first = events[seen["session"]].setdefault(seen["seq"], seen)
            self._expect("events", first["value"] == seen["value"], first, seen)
        self.wrong["nodes"] += self._of["exit"] + self._of["internal_error"]
        for session, known in events.items():
            self._expect("events", sorted(known) == [*range(1, len(known) + 1)], session)
            in_order = [known[seq] for seq in sorted(known)]
            self._check_turns(session, in_order)
            self._check_chats(in_order)
            self._check_workspaces(session, in_order)
        self._check_steps()
        for viewer, items in views.items():
            self._check_view(viewer, items)

    def _expect(self, claim, holds, *about):
        if not holds:
            self.wrong[claim].append(about)

    def _phase(self, entry):
        begun = (each["name"] for each in reversed(self._of["phase"]) if each["t"] <= entry["t"])
        return next(begun, "calm")

    def _check_turns(self, session, events):
        turn, seal, began = 0, "", {}
        for event in events:
            if "began" in (it := event["value"]):
                self.counts["abandoned turns"] += bool(began)
                self._expect("restarts", (it["began"], it["seal"]) == (turn + 1, seal), event, seal)
                is_last = self._phase(event) == "blackout"
                self._expect("versions", it["version"] == "2" or not is_last, event)
                turn, began = it["began"], it
            elif "ended" in it:
                self.counts["turns"] += 1
                self._expect("restarts", it["seal"].split()[0] == began.get("own"), event, began)
                self._expect("versions", it["version"] == began.get("version"), event, began)
                seal, began, self._turn_ends[session, turn] = it["seal"], {}, event["at"]

    def _check_chats(self, events):
        chats, carried = defaultdict(lambda: [{"role": "system", "content": SYSTEM}]), None
        for it in (event["value"] for event in events):
            if "began" in it and carried:  # If the turn before was abandoned, this undoes it.
                chats["lead"] = [*carried]
            elif "ended" in it:
                carried = [*chats["lead"]]
            elif "chat" in it:
                chat, stopped = chats[it["chat"]], "stopped" in it
                text = it["stopped" if stopped else "reply"]
                self.counts["stops" if stopped else "replies"] += 1
                chat.append({"role": "user", "content": it["question"]})
                call = self._asked.get(text.partition(" ")[0])
                is_said = _whole(text).startswith(text) if stopped else _whole(text) == text
                self._expect("replies", (call and is_said) or (stopped and not text), it)
                self._expect("chats", not call or call["digest"] == digest(chat), it["question"])
                chat.append({"role": "assistant", "content": text + " [stopped]" * stopped})

    def _check_workspaces(self, session, events):
        desks, kept = {"lead": []}, {}
        for event in events:
            if "desk" in (it := event["value"]):
                self.counts["workspace calls"] += 1
                before = desks.get(it["desk"], desks["lead"])  # A fork begins as the lead's is.
                self._expect("workspaces", it["lines"] == [*before, it["wrote"]], it, before[-3:])
                desks[it["desk"]] = it["lines"]
            kept[event["seq"]] = desks["lead"]
        for each in self._of["download"]:
            if each["session"] == session:
                self._expect("downloads", each["lines"] == kept.get(each["after"]), each)

    def _check_steps(self):
        begun = set()
        for attempt in self._of["asked"] + self._of["begin"]:
            if (label := label_of(attempt["value"])) in begun:
                self.counts["steps that ran again"] += 1
                self._expect("steps", self._phase(attempt) not in GENTLE, attempt)
            begun.add(label)

    def _check_view(self, viewer, items):
        """Keeps a screen by the rules of docs/reference.md#live-text."""
        screen, seq = {}, None
        for item in items:
            if item["kind"] == "piece":
                screen[item["future"]] = self._check_piece(item, screen.get(item["future"], ""))
                continue
            self._expect("events", seq in (None, item["seq"] - 1), item, seq)
            seq, it = item["seq"], item["value"]
            texts = [screen.pop(future) for future in item["covers"] if future in screen]
            if "reply" in it and (texts or "late" not in viewer):
                self._check_reply(item, texts)
            if "ended" in it:  # A viewer who is behind can already have text of the next turn.
                this = item["session"], it["ended"]
                left = [text for text in screen.values() if _whole(text) and _turn_of(text) == this]
                self._expect("replaced", not left, item, left)

    def _check_piece(self, piece, before):
        self.counts["pieces"] += 1
        text = (before if piece["offset"] else "") + piece["text"]
        if not text:  # An empty piece at offset 0 only clears the screen.
            return text
        value, key = text.partition(" ")[0], (piece["viewer"], piece["future"])
        is_said = value in self._asked and _whole(text).startswith(text)
        is_own = value.startswith(f"{piece['session']}/")
        follows = piece["offset"] in (0, len(before))
        self._expect("pieces", is_said and is_own and follows, piece, len(before))
        if not piece["offset"] and self._last_shown.get(key) == value:
            # A second attempt can clear the screen, and the first one's reply still commit.
            attempts = sum(label_of(each) == label_of(value) for each in self._asked)
            self._expect("once", attempts > 1 and not before, piece, len(before))
        self._last_shown[key] = value
        return text

    def _check_reply(self, seen, texts):
        self.counts["views of a reply"] += 1
        if texts != [reply := seen["value"]["reply"]]:
            # The reference's limit: its host changed, and the turn ended before it was back.
            ended_at = self._turn_ends.get(_turn_of(reply)) or math.inf
            was_away = self._phase(seen) != "calm" and ended_at < seen["t"]
            is_excused = was_away and reply.startswith("".join(texts))
            self.counts["views that lacked text after their turn"] += is_excused
            self._expect("whole", is_excused, seen, texts)
