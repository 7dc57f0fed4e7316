"""Long calls that open just as their session's short ones do."""

import asyncio
from random import Random

from stoker.policy.aware.records import Records
from stoker.policy.interface import AgentInfo, StepInfo, TurnInfo
from stoker.protocol.signals import Record
from tests.policy.office import in_office


@in_office(slots=8)
async def test_short_commands_stay_prompt_beside_long_ones_with_the_same_first_word(office):
    for n, session in enumerate(await office.admitted("team", 12)):
        await office.work([session], "terminal", [0.5] * 6 + [20 + 1.7 * n])
    await asyncio.sleep(90)
    office.steps.clear()
    await asyncio.sleep(100)
    ratios = office.ratios("team", 0.5)
    assert len(ratios) > 80 and ratios[-1] <= 3


def call(command, session="session", tenant="tenant"):
    turn = TurnInfo(session, tenant, "root", 0.0, True, 0.0)
    step = StepInfo(AgentInfo(turn, None, "root"), "sandbox", "shell", 0.0, False)
    step.args = f'{{"command":"cd repo && {command}"}}'.encode()
    return step


def test_a_tenants_sessions_learn_from_each_other_and_not_from_another_tenants():
    records = Records()
    for n in range(2000):
        records.ran(*((call("cat a.py"), 0.1) if n % 50 else (call("pytest a.py"), 30)))
    assert records.of(call("pytest b.py")) is records.of(call("pytest", "new")) is Record.LONG
    assert records.of(call("cat b.py", "new")) is Record.BRIEF
    assert records.of(call("make", "new")) is Record.NONE
    assert records.of(call("pytest", "new", "other")) is Record.NONE


def test_words_that_are_noise_do_not_overrule_a_sessions_own_record():
    records, rng, wrong = Records(), Random(0), 0
    words = ["".join(rng.choices("abcdefgh", k=4)) for _ in range(3000)]
    for n in range(4000):
        step = call(" ".join(rng.sample(words, 8)), "slow" if n % 2 else "quick")
        wrong += records.of(step) is not (Record.LONG if n % 2 else Record.BRIEF)
        records.ran(step, 30 if n % 2 else 0.1)
    assert wrong < 20


def test_a_session_whose_own_runs_belie_a_word_is_judged_by_those():
    records = Records()
    for n in range(100):
        records.ran(*((call("cat a.py"), 0.1) if n % 5 else (call("pytest a.py"), 30)))
    for seconds, record in [(0.3, Record.BRIEF), (30, Record.LONG)]:
        records.ran(call("pytest b.py", "small"), seconds)
        assert records.of(call("pytest c.py", "small")) is record
