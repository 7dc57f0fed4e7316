"""Random agents receive in ordinary and in careless ways, under random timing, and then restart.

Messages are 1, 2, 3 and so on. What an agent has read, followed by what it hands on, must be just
what was delivered. Only a careless agent may park instead. A crash must change nothing.
"""

from collections import Counter
from random import Random

import pytest

from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import CallKind, Parked
from tests.workflow.driver import Driver
from tests.workflow.hosting import handed_on, replay
from tests.workflow.test_receives import agent

PRELUDE = """
async def relay(): return await create_task(ask())
def risky():
    (call := fails()).add_done_callback(lambda _: call.cancelled() or call.exception())
    return call
def note(value):
    if isinstance(value, list): note(value[0])
    if isinstance(value, int): got.append(value)
"""
BARE = ["receive(int)", "create_task(receive(int))"]
WRAPPED = [
    "create_task(ask())", "create_task(relay())", "create_task(wait_for(ask(), 1e6))",
    "gather(receive(int))", "gather(gather(ask()), sleep(1))", "shield(receive(int))",
    "shield(ask())", "gather(receive(int), risky(), return_exceptions=True)",
]  # fmt: skip
WHOLE = [
    "note(await receive(int))", "note(await ask())", "note(await relay())", "await risky()",
    "note(await wait_for(receive(int), 3))", "note(await wait_for(ask(), 3))", "await sleep(2)",
    "async with timeout(3): note(await receive(int))",
]  # fmt: skip
RACES = [
    "await wait([@], timeout=3)", "await wait([@, risky()], return_when=FIRST_COMPLETED)",
    "note(await gather(@, risky())); @ = None", "note(await wait_for(shield(@), 3)); @ = None",
    "note(await wait_for(@, 3)); @ = None", "await risky()",
]  # fmt: skip
TIDY = ["if @ and not (@.cancel() or @.cancelled() or @.exception()): note(@.result())"]
CARELESS = [
    "pass", "await risky()", "@ and @.cancel()", "await risky(); @ and @.cancel()",
    "if @ and @.done() and not @.cancelled() and not @.exception(): note(@.result())",
]  # fmt: skip


def draw_body(chance, tidy):
    blocks = [PRELUDE]
    for number in range(chance.randint(1, 5)):
        if chance.random() < 0.4:
            blocks.append(f"with calm:\n    {chance.choice(WHOLE)}")
            continue
        made = chance.choice(BARE if tidy else BARE * 2 + WRAPPED)
        race, end = chance.choice(RACES), chance.choice(TIDY if tidy else TIDY + CARELESS)
        block = f"@ = {made}\nwith calm:\n    {race}\nwith calm:\n    {end}"
        blocks.append(block.replace("@", f"r{number}"))
    return "\n".join([*blocks, "restart()"])


def play(seed, tidy, crash):
    """Returns what was delivered, read and handed on. The last is None if the agent parked."""
    chance, sent = Random(seed), []
    main, got = agent(draw_body(chance, tidy))
    try:
        d = Driver(main)
        while not d.run.ended:
            index = chance.choice([n for n, c in d.out.items() if c.at < 1e5 or n in d.cancels])
            if index in d.cancels and chance.random() < 0.8:
                d.answer(index, status=OutcomeStatus.CANCELLED)
            elif (kind := d.out[index].kind) is CallKind.RECEIVE:
                sent.append(len(sent) + 1)
                d.now += chance.choice([0, 0, 4])
                d.answer(index, sent[-1])
            elif kind is CallKind.TOOL and chance.random() < 0.4:
                d.fail(index)
            else:
                d.now += chance.choice([0, 0, 4])
                d.answer(index)
            if crash:
                (before := d).run.close()
                got.clear()
                d = replay(Driver(main, replaying=True), before.journal)
                d.now = before.now
    except Parked as reason:
        assert "was still open" in str(reason)
        return sent, list(got), None
    return sent, got, handed_on(d)


@pytest.mark.parametrize("tidy", [True, False])
def test_no_message_is_lost_repeated_or_reordered(tidy):
    parked = Counter()
    for seed in range(600):
        sent, got, left = outcome = play(seed, tidy, crash=False)
        assert got + (sent[len(got) :] if left is None else left) == sent, seed
        assert seed % 3 or play(seed, tidy, crash=True) == outcome, seed
        parked[left is None] += 1
    assert parked[True] == 0 if tidy else min(parked[True], parked[False]) > 150
