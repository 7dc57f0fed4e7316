"""The checker of watched conversations passes a sound record, and catches each damage to it."""

import pytest

from audit.record import digest
from audit.talks.app import SYSTEM
from audit.talks.checks import CLAIMS, Findings
from audit.talks.model import words_of


def two_turns():
    """As one viewer saw them. Every node is killed between the two."""
    record, chat, lines, seal = [], [{"role": "system", "content": SYSTEM}], [], ""

    def note(kind, **fields):
        record.append({"kind": kind, "t": len(record), **fields})

    def see(covers=(), **value):
        seq = sum(entry["kind"] == "seen" for entry in record) + 1
        note("seen", session="s", viewer="v", seq=seq, at=len(record), value=value, covers=covers)
        return seq

    for turn in 1, 2:
        see(began=turn, version=str(turn), seal=seal, own=(seal := f"seal{turn}"))
        chat.append({"role": "user", "content": (question := f"ask s/{turn}/plan 3 0")})
        note("asked", value=(value := f"s/{turn}/plan#a"), digest=digest(chat))
        reply = ""
        for word in words_of(value, 3):
            note("piece", session="s", viewer="v", future=f"0.{turn}", offset=len(reply), text=word)
            reply += word
        chat.append({"role": "assistant", "content": reply})
        see([f"0.{turn}"], chat="lead", question=question, reply=reply)
        note("begin", value=(value := f"s/{turn}/w#a"))
        see(desk="lead", wrote=value, lines=(lines := [*lines, value]))
        after = see(ended=turn, version=str(turn), seal=seal)
        note("download", session="s", after=after, lines=[*lines])
        if turn == 1:
            note("phase", name="blackout")
    return record


def of(record, kind, key=None):
    return [it for it in record if it["kind"] == kind and (not key or key in it["value"])]


def send_again(record):
    pieces = of(record, "piece")[5:]
    at = record.index(pieces[-1]) + 1
    record[at:at] = [pieces[0] | {"text": ""}, *pieces]


def stay_on_the_old_version(record):
    for key in "began", "ended":
        of(record, "seen", key)[1]["value"]["version"] = "1"


DAMAGES = [
    ("nodes", lambda it: it.append({"kind": "exit", "t": 99})),
    ("events", lambda it: it.remove(of(it, "seen", "desk")[0])),
    ("events", lambda it: it.append(of(it, "seen")[-1])),
    ("events", lambda it: it.append(of(it, "seen")[0] | {"viewer": "w", "value": {}})),
    ("restarts", lambda it: of(it, "seen", "began")[1]["value"].update(seal="")),
    ("restarts", lambda it: of(it, "seen", "began")[1]["value"].update(own="another")),
    ("versions", lambda it: of(it, "seen", "ended")[0]["value"].update(version="2")),
    ("versions", stay_on_the_old_version),
    ("replies", lambda it: of(it, "seen", "reply")[0]["value"].update(reply="s/1/plan#a 3 ")),
    ("chats", lambda it: of(it, "asked")[1].update(digest="another")),
    ("workspaces", lambda it: of(it, "seen", "desk")[1]["value"]["lines"].pop(0)),
    ("downloads", lambda it: of(it, "download")[1]["lines"].pop()),
    ("steps", lambda it: it.append(of(it, "begin")[0])),
    ("pieces", lambda it: it.remove(of(it, "piece")[2])),
    ("pieces", lambda it: of(it, "piece")[4].update(text="!")),
    ("pieces", lambda it: of(it, "piece")[0].update(session="another")),
    ("once", send_again),
    ("whole", lambda it: it.remove(of(it, "piece")[4])),
    ("whole", lambda it: it.remove(of(it, "piece")[9])),
    ("replaced", lambda it: of(it, "seen", "reply")[0].update(covers=[])),
]


def test_a_sound_record_breaks_no_claim_and_each_claim_has_a_damage():
    findings = Findings(two_turns())
    assert not any(findings.wrong.values())
    assert findings.counts["views of a reply"] == 2
    assert {claim for claim, _ in DAMAGES} == CLAIMS.keys()


@pytest.mark.parametrize(("claim", "damage"), DAMAGES)
def test_a_damage_is_caught(claim, damage):
    damage(record := two_turns())
    assert Findings(record).wrong[claim]
