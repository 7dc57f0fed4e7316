"""No call fails or waits because of an unsound server, and no request makes a server unsound."""

import asyncio
from math import inf

import msgspec
import pytest

from stoker.protocol.outcomes import OK, Result, Retry, Suspicion, Timing, failed
from tests.control.test_stalls import now, on_fleet

FAILURES = [
    ("EngineError", Retry.COUNTED),
    ("Unauthorized", Retry.COUNTED),
    ("QuotaSpent", Retry.COUNTED),
    ("EmptyReply", Retry.COUNTED),
    ("BadRequest", Retry.NEVER),
]
CANARY = "0.01"


def fails(kind, retry, only=None):
    return lambda text: failed(kind, "broken", retry) if not only or text in only else float(text)


async def servers_used(fleet):
    """By a burst of calls that have no retries, and must all be answered."""
    fleet.requests.clear()
    answers = await asyncio.gather(*(fleet.ask() for _ in range(4 * len(fleet))))
    assert {result for result, _ in answers} == {"ok"}
    return {name for name, _ in fleet.requests}


@pytest.mark.parametrize(("kind", "retry"), [*FAILURES, ("BrokenStream", Retry.FREE)])
@pytest.mark.parametrize(("size", "bad"), [(2, 1), (4, 3)])
def test_a_server_that_fails_every_request_loses_its_work_until_it_recovers(size, bad, kind, retry):
    async def main(fleet):
        for server in fleet[:bad]:
            server.takes = fails(kind, retry)
        assert len(await servers_used(fleet)) == size
        assert "m0 fails every request (broken)" in await fleet.warnings(after_s=3)
        assert await servers_used(fleet) == {f"m{bad}"}
        assert max(await fleet.ask_many(80, gap_s=1)) < 0.5
        for server in fleet:
            server.recover()
        assert not await fleet.warnings(after_s=5)
        assert len(await servers_used(fleet)) == size

    on_fleet(size, main)


def test_the_one_sound_server_of_a_large_pool_is_found():
    async def main(fleet):
        for server in fleet[1:]:
            server.takes = fails(*FAILURES[0])
        assert max(await fleet.ask_many(20)) < 1

    on_fleet(24, main)


@pytest.mark.parametrize("size", [1, 4])
@pytest.mark.parametrize(("kind", "retry"), [FAILURES[2], FAILURES[4]])
def test_calls_fail_promptly_when_every_server_refuses_them(size, kind, retry):
    async def main(fleet):
        for server in fleet:
            server.takes = fails(kind, retry)
        for _ in range(8):
            result, took = await fleet.ask()
            assert result == f"{kind}: broken" and took < 2
        assert "m0 fails every request" in await fleet.warnings(after_s=3)

    on_fleet(size, main)


def broke_off(_):
    result = failed("EngineDown", "broken", Retry.FREE)
    result.suspicion = Suspicion(crashes=1)
    return result


@pytest.mark.parametrize("size", [1, 4])
@pytest.mark.parametrize("outage", [fails(*FAILURES[0]), fails(*FAILURES[1]), broke_off])
def test_calls_wait_while_every_server_fails_everything(size, outage):
    async def main(fleet):
        await servers_used(fleet)
        for server in fleet:
            server.takes = outage
        asking = asyncio.create_task(fleet.ask_many(4, gap_s=5))
        assert "m0 fails every request" in await fleet.warnings(after_s=90)
        for server in fleet:
            server.recover()
        assert max(await asking) < 100

    on_fleet(size, main)


def test_a_calls_timeout_ends_its_wait_for_a_sound_server():
    async def main(fleet):
        fleet[0].takes, began = fails(*FAILURES[0]), now()
        session = await fleet.client.open("ask", {"text": "1", "limit_s": 5})
        assert (await session.result()).startswith("Timeout: no server could take this call")
        assert 5 < now() - began < 8

    on_fleet(1, main)


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("outage", [fails(*FAILURES[0]), broke_off])
def test_a_request_that_crashes_engines_behind_proxies_fails(size, outage):
    def crashing():
        def takes(text):
            nonlocal back_s
            if text == "bad" and now() >= back_s:
                back_s = now() + 7
            return outage(text) if now() < back_s else float(text)

        back_s = 0
        return takes

    async def main(fleet):
        await servers_used(fleet)
        for server in fleet:
            server.takes = crashing()
        others = asyncio.create_task(fleet.ask_many(10, gap_s=3))
        result, took = await fleet.ask("bad")
        assert result.startswith("CrashesEngine") and 14 < took < 200
        await others

    on_fleet(size, main)


@pytest.mark.parametrize("kind", ["NoPrivateCache", "UnknownEngine", "ContextTooLong"])
def test_one_servers_refusal_sends_a_call_to_another_even_if_that_is_busy(kind):
    async def main(fleet):
        fleet[0].takes = fails(kind, Retry.NEVER)
        assert len(await servers_used(fleet)) == 2
        fleet[1].refuses = "Overloaded", "later", 10
        asking = asyncio.create_task(fleet.ask_many(4, gap_s=1))
        await asyncio.sleep(5)
        fleet[1].refuses = None
        await asking

    on_fleet(2, main)


def test_a_long_prompt_is_tried_on_few_servers_that_list_no_length():
    async def main(fleet):
        for server in fleet:
            server.takes = too_long
        assert (await fleet.ask())[0] == "ContextTooLong: no room" and len(fleet.requests) == 3

    on_fleet(8, main)


@pytest.mark.parametrize("sign_s", [inf, 0.0], ids=["the server", "the request"])
def test_a_call_that_hangs_on_a_draining_server_goes_elsewhere(sign_s):
    async def main(fleet):
        fleet[0].hang(sign_s)
        asking = asyncio.create_task(fleet.ask_many(6, gap_s=0))
        await asyncio.sleep(1)
        assert fleet[0].running
        await fleet.client.drain("m0")
        assert max(await asking) < 30

    on_fleet(2, main)


def test_a_server_that_keeps_answering_is_still_probed():
    async def main(fleet):
        asking = asyncio.create_task(fleet.ask_many(200, gap_s=0.05))
        await asyncio.sleep(1)
        fleet[0].context, fleet[1].context = 1000, 8000
        assert "a shorter one on m0" in await fleet.warnings(after_s=8)
        await asking

    on_fleet(2, main, slots=4)


@pytest.mark.parametrize(("kind", "retry"), FAILURES)
def test_bad_requests_fail_at_once_and_eject_no_server(kind, retry):
    tries = 1 if kind in ("BadRequest", "QuotaSpent") else 3  # Those may be one server's fault.

    async def main(fleet):
        for server in fleet:
            server.takes = fails(kind, retry, only=["bad"])
        for _ in range(10):
            answers = await asyncio.gather(*(fleet.ask("bad") for _ in range(12)))
            assert {result for result, _ in answers} == {f"{kind}: broken"}
            assert max(took for _, took in answers) < 0.5 * tries
        assert len(fleet.requests) == 120 * tries
        assert sum(server.canaries for server in fleet) <= 120
        assert "model server" not in await fleet.warnings()
        assert len(await servers_used(fleet)) == 3

    on_fleet(3, main)


@pytest.mark.parametrize(("size", "bad"), [(2, 1), (3, 2), (8, 2)])
def test_a_server_that_passes_canaries_and_fails_real_requests_fails_no_call(size, bad):
    async def main(fleet):
        for server in fleet[:bad]:
            server.takes = fails(*FAILURES[0], only=["0.3"])
        assert len(await servers_used(fleet)) == size

    on_fleet(size, main)


def test_a_bad_request_is_tried_on_few_servers():
    async def main(fleet):
        for server in fleet:
            server.takes = fails(*FAILURES[0], only=["bad"])
        assert (await fleet.ask("bad"))[0] == "EngineError: broken"
        assert len({*fleet.requests}) == len(fleet.requests) == 3

    on_fleet(8, main)


def test_retries_go_to_servers_that_have_not_failed_the_call():
    async def main(fleet):
        for server in fleet[1:]:
            server.takes = fails(*FAILURES[0], only=["2"])
        args = {"text": "2", "retries": 3}
        sessions = [await fleet.client.open("ask", args) for _ in range(8)]
        assert {await session.result() for session in sessions} == {"ok"}

    on_fleet(4, main)


def test_a_server_that_refuses_only_canaries_gets_its_work_back_and_keeps_it():
    async def main(fleet):
        fleet[0].takes = fails("BadRequest", Retry.NEVER, only=["bad", CANARY])
        fleet[1].takes = fails("BadRequest", Retry.NEVER, only=["bad"])
        for wait_s in (32, 3):
            await asyncio.gather(*(fleet.ask("bad") for _ in range(8)))
            await asyncio.sleep(wait_s)
            assert len(await servers_used(fleet)) == 2

    on_fleet(2, main)


def test_a_server_that_is_shutting_down_finishes_its_requests_and_gets_no_more():
    async def main(fleet):
        running = asyncio.create_task(fleet.ask_many(4, 12, gap_s=0))
        await asyncio.sleep(1)
        fleet[0].ready = False
        assert "m0 says at /health" in await fleet.warnings(after_s=4)
        assert await servers_used(fleet) == {"m1"}
        assert max(await running) < 13
        fleet[0].ready = True
        assert not await fleet.warnings(after_s=4)
        assert len(await servers_used(fleet)) == 2

    on_fleet(2, main)


def test_a_server_that_has_restarted_gets_no_work_until_it_is_ready():
    async def main(fleet):
        fleet[0].answering = True
        await asyncio.sleep(8)
        fleet[0].answering = fleet[0].ready = False
        asking = asyncio.create_task(fleet.ask())
        assert "m0 says at /health" in await fleet.warnings(after_s=10) and not fleet.requests
        fleet[0].ready = True
        assert (await asking)[0] == "ok"

    on_fleet(1, main)


def too_long(_):
    return failed("ContextTooLong", "no room")


def cut(_):
    value = msgspec.json.encode({"role": "assistant", "content": "o"})
    return Result(OK, value, Timing(prompt_tokens=990, output_tokens=10), finish_reason="length")


@pytest.mark.parametrize("outcome", [too_long, cut])
def test_a_call_that_outgrows_a_context_goes_to_a_longer_one(outcome):
    async def main(fleet):
        for server in fleet[1:]:
            server.context, server.takes = 1000, outcome
        fleet[0].context = 8000
        assert "a shorter one on m1, m2, m3." in await fleet.warnings(after_s=10)
        assert len(await servers_used(fleet)) == 4 and len(fleet.requests) < 2 * 16
        fleet[0].takes = too_long
        fleet.requests.clear()
        assert (await fleet.ask())[0] == "ContextTooLong: no room" and len(fleet.requests) <= 2

    on_fleet(4, main)


@pytest.mark.parametrize("goes_on", [True, False], ids=["its own", "another client's"])
def test_only_a_server_that_abandoned_requests_fill_is_passed_over(goes_on):
    async def main(fleet):
        # One session fills every slot. Of four, the last might not be admitted in time.
        session = await fleet.client.open("ask_at_once", {"text": "15", "count": 4})
        await asyncio.sleep(1)
        assert [server.running for server in fleet] == [2, 2]
        fleet[0].lost = -2
        if goes_on:
            fleet[0].lane = asyncio.Semaphore(0)
        await session.cancel()
        assert max(await fleet.ask_many(20, gap_s=0.2)) < 4
        assert ("m0 is still busy" in await fleet.warnings(after_s=60)) is goes_on
        assert ("m0" in await servers_used(fleet)) is not goes_on
        if goes_on:
            fleet[0].lost = 0
            fleet[0].lane.release()
            assert "busy" not in await fleet.warnings(after_s=4)
            assert len(await servers_used(fleet)) == 2

    on_fleet(2, main, slots=2)


@pytest.mark.parametrize("busy_s", [2, 100])
@pytest.mark.parametrize("size", [1, 2])
def test_a_request_that_leaves_servers_refusing_all_work_fails(size, busy_s):
    def cooling():
        def takes(text):
            nonlocal back_s
            if now() < back_s:
                return failed("Overloaded", "later", Retry.FREE)
            if text != "bad":
                return float(text)
            back_s = now() + busy_s
            return failed("EngineError", "broken", Retry.COUNTED)

        back_s = 0
        return takes

    async def main(fleet):
        for server in fleet:
            server.takes = cooling()
        result, _ = await asyncio.wait_for(fleet.ask("bad"), 60 + 8 * busy_s)
        assert result.startswith("CrashesEngine")

    on_fleet(size, main)


def test_a_calls_timeout_ends_its_wait_for_a_server_that_is_down():
    async def main(fleet):
        fleet[0].answering = True
        await asyncio.sleep(8)
        session = await fleet.client.open("ask", {"text": "1", "limit_s": 6, "retries": 1})
        began = now()
        result = await asyncio.wait_for(session.result(), 15)
        assert result.startswith("Timeout: no server could take") and now() - began > 11

    on_fleet(1, main)


@pytest.mark.parametrize("is_busy", [True, False], ids=["busy", "unsound"])
def test_a_long_prompt_waits_only_for_a_sound_server_and_is_refused_once(is_busy):
    async def main(fleet):
        fleet[0].context, fleet[1].context = 1000, 8000
        fleet[0].takes = fails("ContextTooLong", Retry.NEVER, only=["2"])
        await asyncio.sleep(8)
        if is_busy:
            fleet[1].refuses = "Overloaded", "later", 20
        else:
            fleet[1].takes = fails(*FAILURES[0])
        await servers_used(fleet)
        fleet[1].refuses = None
        result, _ = await asyncio.wait_for(fleet.ask("2"), 40 if is_busy else 5)
        assert result == ("ok" if is_busy else "ContextTooLong: broken")
        assert fleet.requests.count(("m0", "2")) == 1

    on_fleet(2, main)


@pytest.mark.parametrize(("failures", "ending"), [(3, "ok"), (inf, "CrashesEngine")])
def test_a_suspect_is_tried_though_each_canary_spends_the_rate_limit(failures, ending):
    def takes(text):
        nonlocal next_s, failures
        if now() < next_s:
            return failed("Overloaded", "later", Retry.FREE)
        next_s, failures = now() + 2, failures - (text != CANARY)
        is_answered = text == CANARY or failures < 0
        return float(text) if is_answered else failed("EngineError", "broken", Retry.COUNTED)

    async def main(fleet):
        fleet[0].takes = takes
        assert (await asyncio.wait_for(fleet.ask(), 300))[0].startswith(ending)

    next_s = 0
    on_fleet(1, main)
