"""What the simulated network must not let two nodes share."""

import asyncio

from stoker.policy.default.dispatcher import HostDispatcher
from stoker.protocol.signals import Length
from tests.policy.office import in_office


@in_office(slots=1)
async def test_a_hint_that_is_revised_after_it_was_sent_leaves_the_queue_whole(office, monkeypatch):
    hints, make_hint = [], HostDispatcher.hint

    def keep_hint(*arguments):
        hints.append(make_hint(*arguments))
        return hints[-1]

    monkeypatch.setattr(HostDispatcher, "hint", keep_hint)
    await office.work(await office.admitted("user"), "shell", 1, agents=3, steps=1)
    await asyncio.sleep(0.5)
    assert len(hints) == 3
    for hint in hints:
        hint.length = Length.SHORT
    await asyncio.sleep(4)
    assert office.done("user") == 3
