"""A reply that goes on at another server is the reply that it would have been."""

import asyncio
import json

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.control.continuing import may_be_interrupted
from stoker.control.executors import ListedTokens
from stoker.engines.listing import noting_tokens
from stoker.policy.base import BaseDispatcher, BaseScheduler, Parts
from stoker.protocol.outcomes import failed
from stoker.protocol.requests import Provisional
from stoker.standins.engine import StandinEngine
from stoker.standins.spec import ModelSpec
from stoker.standins.text import Conversation, instruction
from stoker.standins.tiers import HostTier
from tests.host.rig import reach

TOKENS = 1000
ASKED = instruction(TOKENS)
SPEC = ModelSpec(engine="batched", block_tokens=16, frontend_ms=30, by_token=True)
TOOL = {"type": "function", "function": {"name": "write", "parameters": {}}}


class Restless(BaseScheduler):
    """Moves each reply after every `EVERY_S` of it."""

    EVERY_S = 1.0

    def __init__(self, instance, setting):
        super().__init__(instance, setting)
        self.due_s, self.leaving, self.peers = {}, [], {}

    def enqueue(self, job, now):
        if job.notes == "interrupted":
            job.notes = None
            self.leaving.append(job)
        else:
            super().enqueue(job, now)

    def next_job(self, now):
        if (job := super().next_job(now)) and job.chat:
            job.interruptible, self.due_s[job] = True, now + self.EVERY_S
        return job

    def finished(self, job, result, now):
        job.notes = "interrupted"
        self.due_s.pop(job, None)
        super().finished(job, result, now)

    def offers(self, peers, now):
        due = [job for job, due_s in self.due_s.items() if now > due_s]
        self.due_s |= dict.fromkeys(due, now + self.EVERY_S)
        leaving, self.leaving = self.leaving, []
        return [(job, next(iter(peers))) for job in due + leaving]


def on_two_servers(asked=ASKED, engine=StandinEngine, during=None, moves=True, **options):
    """Returns the reply with its counts, the pieces that its viewer got, and the counters."""
    app, store = stoker.App("moving"), HostTier(1 << 20)
    model = app.model("model")

    @app.agent
    async def write() -> dict:
        reply = await model.chat().reply(asked, **options)
        counts = reply.usage.prompt_tokens, reply.usage.output_tokens
        return reply.message | {"counts": counts, "finish_reason": reply.finish_reason}

    def make(config):
        return engine(config, SPEC, asyncio.get_running_loop().time, shared=store)

    async def play():
        servers = [[InstanceConfig(name=name, pool="model", url="http://unused")] for name in "ab"]
        config = sim.layout("moving", servers, hosts=2, shards=4)
        policy = Parts(BaseDispatcher, Restless if moves else BaseScheduler)
        async with sim.SimCluster(config, app, make, policy=policy) as cluster:
            await asyncio.sleep(2)
            session = await cluster.client(timeout_s=None).open("write", {}, stream=True)
            async with asyncio.timeout(200), asyncio.TaskGroup() as group:
                if during:
                    group.create_task(during(cluster))
                pieces = [each async for each in session.stream() if type(each) is Provisional]
                return await session.result(), pieces, cluster.counters()

    return sim.run(play())


def shown(pieces):
    """What the viewer ends with, and how often its text was taken back."""
    starts = [n for n, piece in enumerate(pieces) if not piece.offset]
    return "".join(piece.text for piece in pieces[starts[-1] :]), len(starts) - 1


def test_a_reply_that_moves_is_whole_and_its_viewer_sees_no_seam():
    reply, pieces, counters = on_two_servers()
    conversation = Conversation()
    conversation.add(ASKED)
    assert reply["counts"] == [conversation.tokens, TOKENS]
    assert reply["content"] == conversation.reply(TOKENS)
    assert shown(pieces) == (reply["content"], 0)
    assert counters["moves"] == counters["replies_interrupted"] >= 3
    assert not counters["replies_begun_anew"]


def test_it_moves_only_until_its_tool_call_begins():
    asked = instruction(TOKENS, tool=0)
    reply, pieces, counters = on_two_servers(asked, tools=[TOOL])
    assert reply == on_two_servers(asked, moves=False, tools=[TOOL])[0]
    assert shown(pieces) == (reply["content"], 0)
    arguments = "".join(piece.tool_call.arguments for piece in pieces if piece.tool_call)
    assert arguments == reply["tool_calls"][0]["function"]["arguments"]
    assert 0 < counters["replies_interrupted"] < 3


def test_its_limit_of_tokens_counts_for_all_its_requests():
    reply, _, counters = on_two_servers(max_tokens=700)
    assert reply == on_two_servers(moves=False, max_tokens=700)[0]
    assert reply["finish_reason"] == "length" and counters["replies_interrupted"]


@pytest.mark.parametrize("options", [{"seed": 1}, {"timeout": 100}, {"stop": "END"}])
def test_some_replies_stay(options):
    assert not on_two_servers(**options)[2]["replies_interrupted"]


@pytest.mark.parametrize(
    "options",
    [
        {"frequency_penalty": 0.5},
        {"response_format": {"type": "json_object"}},
        {"tools": [TOOL], "tool_choice": "required"},
        {"tools": [{"function": {"name": "write", "strict": True}}]},
        {"tools": "none"},
        {"n": 2},
        {"max_tokens": None},
        {"next_year_s_option": 1},
    ],
)
def test_only_options_that_are_known_to_be_free_allow_a_move(options):
    assert may_be_interrupted(json.dumps({"tools": [TOOL], "temperature": 1}).encode())
    assert not may_be_interrupted(json.dumps(options).encode())


class OtherTokens(StandinEngine):
    async def tokenize(self, completion):
        *tokens, last = await super().tokenize(completion)
        return [*tokens, last + 1]


def test_a_reply_stays_if_its_text_would_not_give_the_same_tokens():
    reply, pieces, counters = on_two_servers(engine=OtherTokens)
    assert shown(pieces) == (reply["content"], 0)
    assert counters["replies_inexact"] and not counters["replies_interrupted"]


class Spoils(StandinEngine):
    """It spoils the first reply that it is asked to go on with, and then interrupts no more."""

    spoilt = False

    def can_interrupt(self, options):
        return not self.spoilt

    async def complete(self, completion):
        if b"continue_final_message" not in completion.options:
            return await super().complete(completion)
        self.spoilt = True
        return await self.spoil(completion)

    async def tokenize(self, completion):
        return None if self.spoilt else await super().tokenize(completion)

    async def changed(self, completion, change):
        result = await super().complete(completion)
        result.value = json.dumps(change(json.loads(result.value))).encode()
        return result


class Refuses(Spoils):
    async def spoil(self, completion):
        return failed("BadRequest", "its template cannot go on with a message")


class Trims(Spoils):
    async def spoil(self, completion):
        return await self.changed(completion, lambda it: it | {"content": it["content"][1:]})


class Swallows(Spoils):
    """As a parser does that takes any output which begins with a bracket for tool calls."""

    async def spoil(self, completion):
        return await self.changed(completion, lambda it: it | {"content": ""})


class LosesItsEnd(Spoils):
    async def spoil(self, completion):
        return await self.changed(completion, lambda it: it | {"content": it["content"][:-40]})


class MakesUpACall(Spoils):
    async def spoil(self, completion):
        call = {"id": "1", "type": "function", "function": {"name": "write", "arguments": "{}"}}
        return await self.changed(completion, lambda it: it | {"content": "", "tool_calls": [call]})


class Reasons(Spoils):
    async def spoil(self, completion):
        return await self.changed(completion, lambda it: it | {"reasoning": "So."})


class CountsOtherwise(Spoils):
    async def spoil(self, completion):
        result = await self.changed(completion, dict)
        result.timing.prompt_tokens += 1
        return result


class AsksUnstreamed(Spoils):
    async def spoil(self, completion):
        completion.on_reset()
        return await self.changed(completion, dict)


@pytest.mark.parametrize(
    "engine",
    [Refuses, Trims, Swallows, LosesItsEnd, MakesUpACall, Reasons, CountsOtherwise, AsksUnstreamed],
)
def test_it_begins_anew_if_the_rest_is_in_doubt(engine):
    reply, pieces, counters = on_two_servers(engine=engine)
    assert reply == on_two_servers(moves=False)[0]
    assert shown(pieces)[0] == reply["content"]
    assert counters["replies_begun_anew"] == 1


@pytest.mark.parametrize("victim", ["instances-0", "instances-1", "host-0", "host-1"])
def test_a_node_may_be_lost_after_a_move(victim):
    async def kill(cluster):
        await reach(lambda: cluster.counters()["moves"], within_s=20)
        cluster.kill(victim)

    reply, pieces, _ = on_two_servers(during=kill)
    assert reply == on_two_servers(moves=False)[0]
    assert shown(pieces)[0] == reply["content"]


def test_a_streams_ids_are_found_however_it_is_cut():
    events = [
        {"prompt_token_ids": [7, 8], "usage": {"prompt_tokens": 2}},
        {"choices": [{"delta": {"content": '"token_ids":[5]'}, "token_ids": [11, 12]}]},
        {"choices": [{"token_ids": [13]}]},
    ]
    stream = b"".join(b"data: %b\n\n" % json.dumps(event).encode() for event in events)
    for cut in range(len(stream)):
        feed = noting_tokens(listed := ListedTokens())
        feed(stream[:cut]), feed(stream[cut:])
        assert listed == ListedTokens([11, 12, 13], 2)


class ChecksSlowly(StandinEngine):
    """A reply can be asked to move while the joined text of its last request is checked."""

    async def detokenize(self, tokens):
        await asyncio.sleep(3 * Restless.EVERY_S)
        return await super().detokenize(tokens)


def test_a_reply_that_has_ended_does_not_move_while_it_is_checked():
    reply, pieces, counters = on_two_servers(engine=ChecksSlowly)
    usual, _, usual_counters = on_two_servers()
    assert reply == usual and shown(pieces) == (usual["content"], 0)
    assert counters["replies_interrupted"] == usual_counters["replies_interrupted"]


class EndsLate(StandinEngine):
    """As a real engine does, it says that a reply has ended only after all of its text."""

    async def complete(self, completion):
        result = await super().complete(completion)
        if json.loads(result.value)["content"]:
            await asyncio.sleep(3 * Restless.EVERY_S)
        return result


def test_a_reply_that_moves_just_before_its_end_gains_no_text():
    reply, pieces, _ = on_two_servers(engine=EndsLate)
    assert reply["content"] == shown(pieces)[0] == on_two_servers(moves=False)[0]["content"]


def test_a_stream_that_has_given_its_finish_reason_is_known_to_have_ended():
    feed = noting_tokens(listed := ListedTokens())
    for reason in None, "stop":
        choice = {"delta": {"content": '"finish_reason": "stop"'}, "finish_reason": reason}
        feed(b"data: %b\n\n" % json.dumps({"choices": [choice]}).encode())
        assert listed.ended == bool(reason)
