"""What a test does to a `Driver` in its host's place."""

import msgspec

from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import UNREAD, CallKind


def waiting(d, kind):
    return [index for index, call in d.out.items() if call.kind is kind and index not in d.cancels]


def out(d):
    """What the tool calls that are out, and still wanted, were given."""
    return {d.args(index)["value"]: index for index in waiting(d, CallKind.TOOL)}


def finish(d):
    """Answer every tool call. Returns the ones that the agent saw through."""
    seen = []
    d.confirm_cancels()
    while calls := out(d):
        name, index = next(iter(calls.items()))
        seen.append(name)
        assert len(seen) < 1000, "it never ends"
        d.answer(index)
        d.confirm_cancels()
    return seen


def send(d, *messages):
    for message in messages:
        d.confirm_cancels()
        d.answer(waiting(d, CallKind.RECEIVE)[0], message)


def ring(d):
    d.now += 100
    d.answer(waiting(d, CallKind.SLEEP)[0])


def handed_on(d):
    """The messages that its restart gives to the next run."""
    d.confirm_cancels()
    assert d.run.ended.status is OutcomeStatus.RESTARTED, d.run.ended
    return msgspec.json.decode(d.run.ended.value).get(UNREAD, [])


def replay(d, journal):
    for entry in journal:
        d.feed(entry, replaying=True)
    return d
