"""Bugs of the model adapters that are still open."""

import asyncio
import json
from math import inf

import pytest

from stoker import sim
from stoker.control.stalls import Silence, StallDetector
from stoker.engines.backoff import Backoff
from stoker.protocol.outcomes import Retry
from tests.control.test_blame import fleet as fragile_fleet
from tests.control.test_soundness import CANARY, fails, servers_used
from tests.control.test_stalls import on_fleet
from tests.engines.mock import DONE, ask, delta, engine_on, said, streamed
from tests.engines.test_evidence import TOOLS, counting, pages_of
from tests.gateway.test_gateway import CALL


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hang looks like a very long reply")
def test_a_request_that_always_hangs_fails_within_half_an_hour():
    async def main(fleet):
        asking = asyncio.create_task(fleet.ask(inf))
        ended, _ = await asyncio.wait([asking], timeout=1800)
        asking.cancel()
        await asyncio.wait([asking])
        assert ended

    on_fleet(1, main)


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("the spoilt stream is, byte for byte, a sound stream of another reply")
async def test_a_trusted_stream_that_lost_a_piece_is_not_committed():
    async with engine_on(counting("103", lambda pieces: pieces[::2])) as (engine, _):
        assert json.loads((await ask(engine, on_text=[].append)).value)["content"] == "103"


@known("the reply is, byte for byte, another server's whole reply")
async def test_an_aborted_tool_call_of_an_old_vllm_that_is_set_as_openai_is_not_committed():
    async with engine_on(said(None, "tool_calls", tool_calls=[CALL])) as (engine, _):
        assert (await ask(engine, TOOLS)).finish_reason != "tool_calls"


@known("no engine says whether an external cache honours salts")
async def test_a_private_prompt_does_not_go_to_a_cache_that_ignores_salts():
    hit = said()
    hit["usage"]["prompt_tokens_details"] = {"cached_tokens": 8}
    async with engine_on(hit, kind="vllm", pages=pages_of("vllm")) as (engine, _):
        assert (await ask(engine, cache_salt="never used before")).timing.cached_tokens != 8


@known("tokens that are in no piece look like a lost last piece")
async def test_a_llamacpp_stream_that_ends_inside_a_character_is_not_generated_again():
    pieces = delta(content="a") | {"timings": {"predicted_n": 1}}, delta("length")
    cut = streamed(*pieces, {"choices": [], "usage": {"completion_tokens": 2}}, DONE)
    config = {"kind": "llamacpp", "pages": pages_of("llamacpp"), "stream": "checked"}
    async with engine_on(cut, said("a", "length"), **config) as (engine, mock):
        await ask(engine, on_text=[].append)
        assert len(mock.chats) == 1


@known("refusals are counted for the server, whoever caused them")
def test_one_chats_refusals_do_not_make_others_pass_a_server_over():
    backoff = Backoff()
    for _ in range(3):
        backoff.refused("one chat", "Overloaded", "too large for now", None, 0.0)
    assert backoff.shunned_until_s < 0


@known("a server is known to refuse only canaries once it has answered after one")
def test_a_bad_request_does_not_take_out_a_server_that_refuses_canaries():
    async def main(fleet):
        fleet[0].takes = fails("BadRequest", Retry.NEVER, only=["bad", CANARY])
        fleet[1].takes = fails("BadRequest", Retry.NEVER, only=["bad"])
        await asyncio.gather(*(fleet.ask("bad") for _ in range(8)))
        await asyncio.sleep(3)
        assert len(await servers_used(fleet)) == 2

    on_fleet(2, main)


@known("waits are learned for each server, and not for each kind of request")
def test_one_long_reply_does_not_delay_the_copy_of_a_hung_request():
    stalls = StallDetector()
    stalls.on_output(Silence(0.0), False, 300.0)
    assert stalls.late_after_s(301.0) < 60


@known("a few crashes cannot be told from restarts that a sound request was unlucky to meet")
def test_a_request_crashes_no_more_than_three_servers():
    async def play():
        async with fragile_fleet(8) as (engines, answer, _):
            await answer(0.3, poison=True)
        assert sum(engine.crashes for engine in engines) <= 3

    sim.run(play())
