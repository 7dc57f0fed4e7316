"""Every reply, a refusal too, rests on state that had committed and was current.

A session only moves forward. So each reply gives the least and the most that it can have moved,
and no reply's most may be below the least of one that came before its request was sent.
"""

from collections import defaultdict
from math import inf
from typing import NamedTuple

from audit.checks.clients import ENDED

NO_ANSWER = (0, 503)
ALLOWED = {"open": {200, 429}, "send": {200, 400, 404, 409}}


class Progress(NamedTuple):
    turns: float
    """0 until the session is open."""
    events: float
    ended: float


NONE, ANY = Progress(0, 0, 0), Progress(inf, inf, inf)


def _bounds(race):
    if shown := race["shown"]:
        exactly = Progress(shown["turns"], shown["events"], shown["state"] in ENDED)
        return exactly, exactly
    match race["status"], race.get("message"):
        case 404 | 429, _:
            return NONE, NONE
        case 409, _:
            return Progress(1, 0, 1), ANY
        case 400, str():  # the agent takes one number, and after that only text
            return Progress(1, 0, 0), Progress(inf, 0, 0)
        case 400, int():
            return Progress(2, 0, 0), Progress(inf, inf, 0)
    return NONE, ANY


def _tell(record, race):
    said = race["shown"] or race["status"]
    return f"{race['op']} at {race['host']}, {record.when(race)}, gave {said}"


def replies_agree(record):
    for session, races in record.by("race", "session").items():
        answered = [race for race in races if race["status"] not in NO_ANSWER]
        least = [(race, _bounds(race)[0]) for race in answered]
        for race in answered:
            most = _bounds(race)[1]
            for earlier, reached in least:
                if earlier["t"] > race["since"]:
                    break
                if any(then > now for then, now in zip(reached, most, strict=True)):
                    yield f"{session}: {_tell(record, race)}. Before it, {_tell(record, earlier)}"
                    break
        states = {race["shown"]["state"] for race in answered if race["shown"]}
        if len(states - {"working", "waiting"}) > 1 or states & {"done", "failed", "parked"}:
            yield f"{session} was shown as {sorted(states)}"


def refusals_are_final(record):
    """A message that was only ever refused is not heard, and one that was taken is not refused."""
    for session, races in record.by("race", "session").items():
        tries = defaultdict(list)
        for race in races:
            if race["status"] not in {*NO_ANSWER, *ALLOWED.get(race["op"], {200, 404})}:
                yield f"{session}: {_tell(record, race)}"
            if race["op"] == "close" and race["shown"] and race["shown"]["state"] not in ENDED:
                yield f"{session}: {_tell(record, race)}"
            if race["op"] == "send":
                tries[race["message"]].append(race)
        heard = [value for race in races for value in race.get("heard", ())]
        for message, sends in tries.items():
            taken_at = min((each["t"] for each in sends if each["status"] == 200), default=inf)
            refused = [each for each in sends if 400 <= each["status"] < 500]
            if heard.count(message) > (len(refused) < len(sends)):
                yield f"{session} heard {message!r} {heard.count(message)} times: {sends}"
            for late in (each for each in refused if each["since"] > taken_at):
                yield f"{session}: {message!r} had been taken, but {_tell(record, late)}"


CHECKS = [replies_agree, refusals_are_final]
