"""Servers and requests that hang, and slow ones that only look so, on a virtual clock."""

import asyncio
from contextlib import nullcontext
from math import inf

import msgspec
import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.engines.backoff import Backoff
from stoker.protocol.outcomes import OutcomeStatus, Result, Retry, Timing, failed
from stoker.protocol.signals import Instance

app = stoker.App("stalls")
model = app.model("model")


@app.agent
async def ask(text: str, retries: int = 0, limit_s: float | None = None) -> str:
    try:
        return await model.ask(text, retries=retries, timeout=limit_s)
    except stoker.CallFailed as error:
        return f"{error.kind}: {error.message}"


@app.agent
async def ask_at_once(text: str, count: int) -> list[str]:
    return await asyncio.gather(*(model.ask(text) for _ in range(count)))


def now():
    return asyncio.get_running_loop().time()


class Server:
    """`takes` gives a request's seconds, or its failure. By default the prompt is the seconds."""

    def __init__(self, config, fleet):
        self.config, self.fleet, self.backoff = config, fleet, Backoff()
        self.takes, self.sign_s, self.lane = float, 0.0, nullcontext()
        self.refuses, self.one_thread, self.unresponsive = None, False, False
        self.answering, self.says = False, fleet.says
        self.signs = self.running = self.canaries = self.context = 0
        self.ready, self.cache = True, ()
        self.lost = None
        """How many of its requests its scheduler lacks. None: it has no count."""

    async def describe(self):
        if self.answering:
            return None
        self.unresponsive = self.one_thread and self.running > 0
        if self.unresponsive:
            return await asyncio.sleep(5)
        name, slots = self.config.name, self.config.slots
        return Instance(name, "model", slots, *self.cache, context_tokens=self.context)

    async def complete(self, completion):
        if self.backoff.holds(completion.chat, now()):
            return self.backoff.refusal(now())
        text = msgspec.json.decode(completion.messages[-1])["content"]
        if completion.chat == "canary":
            text, self.canaries = "0.01", self.canaries + 1
        else:
            self.fleet.requests.append((self.config.name, text))
        if self.refuses:
            kind, words, _ = self.refuses
            if kind == "QuotaSpent":
                return failed(kind, words, Retry.COUNTED)
            self.backoff.refused(completion.chat, *self.refuses, now())
            return failed(kind, words, Retry.FREE)
        self.running += 1
        try:
            async with self.lane:
                if self.says and completion.on_text:
                    completion.on_text(self.says.pop())
                if (takes := self.takes(text)) is None:
                    return failed("BadRequest", "no")
                if isinstance(takes, Result):
                    return takes
                await self.generate(takes, completion.on_progress)
        finally:
            self.running -= 1
        value = msgspec.json.encode({"role": "assistant", "content": "ok"})
        return Result(OutcomeStatus.OK, value, Timing(), finish_reason="stop")

    async def generate(self, seconds, on_progress=None):
        while on_progress and 1 < seconds < inf:
            await asyncio.sleep(1)
            on_progress()
            seconds -= 1
        await (asyncio.Event().wait() if seconds == inf else asyncio.sleep(seconds))

    async def is_ready(self):
        return self.ready

    async def close(self):
        pass

    async def shows_work(self):
        self.signs += 1
        async with self.lane:
            await self.generate(self.sign_s)
        return True

    async def active_requests(self):
        if self.lost is not None:
            await asyncio.sleep(1)
            return self.running - self.lost

    def hang(self, sign_s=inf):
        self.takes, self.sign_s = lambda _: inf, sign_s

    def recover(self):
        self.takes, self.sign_s = float, 0.0

    def shunned(self, now):
        return now < self.backoff.shunned_until_s

    def trouble(self, now):
        return self.backoff.trouble(now)

    def order(self, orders):
        pass


class Fleet(list):
    def add(self, config):
        self.append(Server(config, self))
        return self[-1]

    async def ask(self, text=0.3, stream=False):
        """The result, and the seconds that it took."""
        session = await self.client.open("ask", {"text": str(text)}, stream=stream)
        began = now()
        return await session.result(), now() - began

    async def ask_many(self, count, text=0.3, gap_s=0.3):
        tasks = []
        for _ in range(count):
            tasks.append(asyncio.create_task(self.ask(text)))
            await asyncio.sleep(gap_s)
        results = await asyncio.gather(*tasks)
        assert {result for result, _ in results} == {"ok"}
        return [took for _, took in results]

    async def warnings(self, after_s=0.0):
        await asyncio.sleep(after_s)
        return " ".join((await self.client.overview()).warnings)


def on_fleet(size, main, slots=8):
    async def run():
        fleet = Fleet()
        fleet.requests, fleet.says = [], []
        servers = [[InstanceConfig(name=f"m{n}", pool="model", slots=slots)] for n in range(size)]
        # A stream shows progress, and these tests are about requests that are silent.
        config = sim.layout("stalls", servers, hosts=1, shards=1, stream_unwatched=False)
        async with sim.SimCluster(config, app, fleet.add, 0) as cluster, asyncio.timeout(20_000):
            fleet.client = cluster.client(timeout_s=600)
            await asyncio.sleep(3)
            await main(fleet)

    sim.run(run())


@pytest.mark.parametrize("sign_s", [inf, 0.0], ids=["silent", "gives signs"])
@pytest.mark.parametrize(("size", "hung"), [(2, 1), (4, 1), (3, 2)])
def test_a_hung_servers_work_goes_elsewhere_until_it_recovers(size, hung, sign_s):
    async def main(fleet):
        for server in fleet[:hung]:
            server.hang(sign_s)
        asking = asyncio.create_task(fleet.ask_many(60))
        assert "m0" in await fleet.warnings(after_s=28)
        assert 10 < max(await asking) < (30 if hung == 1 or sign_s else 75)
        await asyncio.sleep(5)
        assert not any(server.running for server in fleet)
        for server in fleet:
            server.recover()
        assert not await fleet.warnings(after_s=130)
        fleet.requests.clear()
        await fleet.ask_many(4 * size, text=3, gap_s=0.1)
        assert ("m0", "3") in fleet.requests

    on_fleet(size, main)


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(("hangs", "within_s"), [(1, 25), (2, 65), (3, 145)])
def test_a_request_that_hangs_in_a_working_server_is_sent_again(size, stream, hangs, within_s):
    async def main(fleet):
        for server in fleet:
            server.takes = lambda _: inf if len(fleet.requests) <= hangs else 0.3
        result, took = await fleet.ask(stream=stream)
        assert result == "ok" and took < within_s
        assert "hung" in await fleet.warnings(after_s=3)
        assert not any(server.running for server in fleet)
        assert not await fleet.warnings(after_s=130)

    on_fleet(size, main, slots=1 + size)


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("retry", [Retry.FREE, Retry.COUNTED])
@pytest.mark.parametrize("failures", [1, 2])
def test_a_copy_that_fails_is_soon_tried_again(size, retry, failures):
    async def main(fleet):
        answers = iter([inf, *(failed("EngineError", "busy", retry) for _ in range(failures))])
        for server in fleet:
            server.takes = lambda _: next(answers, 0.3)
        result, took = await fleet.ask()
        assert result == "ok" and took < 28

    on_fleet(size, main)


def test_a_lone_server_keeps_its_work_and_does_it_when_it_recovers():
    async def main(fleet):
        fleet[0].hang()
        asking = asyncio.create_task(fleet.ask_many(8))
        assert "may be hung" in await fleet.warnings(after_s=40)
        fleet[0].recover()
        assert max(await asking) < 55

    on_fleet(1, main)


def test_servers_that_all_hang_and_recover_lose_no_call():
    async def main(fleet):
        for server in fleet:
            server.hang()
        asking = asyncio.create_task(fleet.ask_many(12))
        await asyncio.sleep(100)
        for server in fleet:
            server.recover()
        assert max(await asking) < 200

    on_fleet(3, main)


def test_a_request_that_blocks_a_lone_server_is_aborted_at_last():
    async def main(fleet):
        fleet[0].lane = asyncio.Lock()
        fleet[0].takes = lambda _: inf if len(fleet.requests) == 1 else 0.3
        result, took = await fleet.ask()
        assert result == "ok" and took < 320

    on_fleet(1, main)


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("serial", [False, True])
@pytest.mark.parametrize("seconds", [15, 45, 280])
def test_a_long_request_is_not_delayed_and_is_copied_once_by_each_server_at_most(
    size, serial, seconds
):
    async def main(fleet):
        for server in fleet:
            server.lane = asyncio.Lock() if serial else nullcontext()
        await fleet.ask_many(5)
        copied = 0
        for _ in range(size + 2):
            fleet.requests.clear()
            result, took = await fleet.ask(seconds)
            assert result == "ok" and took < seconds + 3
            copied += len(fleet.requests) > 1
        assert copied <= size

    on_fleet(size, main)


def test_a_request_of_an_hour_on_a_server_that_does_nothing_else_ends():
    async def main(fleet):
        fleet[0].lane = asyncio.Lock()
        assert (await fleet.ask(3600))[0] == "ok"

    on_fleet(1, main)


@pytest.mark.parametrize("size", [1, 2])
def test_a_server_that_answers_no_probe_while_it_generates_gets_to_finish(size):
    async def main(fleet):
        for server in fleet:
            server.one_thread, server.lane = True, asyncio.Lock()
        for _ in range(3):
            result, took = await fleet.ask(90)
            assert result == "ok" and took < 120

    on_fleet(size, main)


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("blocks", [False, True], ids=["alone", "with its server"])
def test_a_request_that_hangs_on_every_attempt_fails_at_last(size, blocks, monkeypatch):
    monkeypatch.setattr("stoker.control.stalls.HUNG_S", 600)

    async def main(fleet):
        for server in fleet if blocks else ():
            server.lane = asyncio.Lock()
        result, took = await fleet.ask(inf)
        assert result.startswith("Timeout") and 600 <= took < 3000
        assert max(await fleet.ask_many(3)) < 65

    on_fleet(size, main)


def test_requests_that_always_hang_do_not_keep_the_slots():
    async def main(fleet):
        for _ in range(2):
            await fleet.client.open("ask", {"text": "inf"})
        assert max(await fleet.ask_many(3)) < 65
        assert "silent on 2 of its requests" in await fleet.warnings(after_s=600)

    on_fleet(1, main, slots=2)


def test_a_long_queue_and_a_long_stream_raise_no_alarm():
    async def main(fleet):
        fleet[0].lane = asyncio.Lock()
        assert (await fleet.ask(600, stream=True))[0] == "ok"
        assert max(await fleet.ask_many(30, text=4, gap_s=0.1)) > 60
        assert (len(fleet.requests), fleet[0].signs, await fleet.warnings()) == (31, 0, "")

    on_fleet(1, main, slots=32)


@pytest.mark.parametrize(
    ("seconds", "lost", "requests", "within_s"),
    [(400, 0, 1, 402), (inf, 1, 2, 26), (inf, 0, 2, 602)],
)
def test_a_request_is_left_alone_while_its_engine_accounts_for_it(
    seconds, lost, requests, within_s
):
    async def main(fleet):
        fleet[0].lost = lost
        fleet[0].takes = lambda _: seconds if len(fleet.requests) == 1 else 0.3
        asking = asyncio.create_task(fleet.ask())
        assert bool(await fleet.warnings(after_s=50)) == bool(lost)
        result, took = await asking
        assert (result, len(fleet.requests)) == ("ok", requests) and took < within_s

    on_fleet(1, main)


def test_a_burst_of_long_requests_is_not_doubled():
    async def main(fleet):
        assert max(await fleet.ask_many(32, text=50, gap_s=0.01)) < 55
        assert len(fleet.requests) <= 32 + 16

    on_fleet(2, main, slots=32)


@pytest.mark.parametrize("size", [1, 2])
def test_a_copy_that_fails_does_not_fail_its_step(size):
    async def main(fleet):
        for server in fleet:
            server.takes = lambda _: 100 if len(fleet.requests) == 1 else None
        assert (await fleet.ask())[0] == "ok" and len(fleet.requests) > 1

    on_fleet(size, main)


@pytest.mark.parametrize("refusal", [("Overloaded", "slow down", 600), ("QuotaSpent", "pay", None)])
def test_a_server_that_refuses_keeps_its_running_steps_and_gets_no_new_ones(refusal):
    async def main(fleet):
        running = asyncio.create_task(fleet.ask_many(4, text=15, gap_s=0.1))
        await asyncio.sleep(1)
        assert fleet[0].running
        fleet[0].refuses = refusal
        assert max(await fleet.ask_many(20, gap_s=0.1)) < 3
        assert refusal[1] in await fleet.warnings(after_s=1)
        await running
        assert sum(text == "15" for _, text in fleet.requests) == 4

    on_fleet(2, main)


@pytest.mark.parametrize("size", [1, 2, 4])
def test_a_call_fails_with_the_servers_words_when_every_quota_is_spent(size):
    async def main(fleet):
        for server in fleet:
            server.refuses = ("QuotaSpent", "no credit left", None)
        for _ in range(5):
            result, took = await fleet.ask()
            assert result == "QuotaSpent: no credit left" and took < 10

    on_fleet(size, main)


@pytest.mark.parametrize(("aborts", "expected"), [(10, "ok"), (inf, "EngineError: aborted")])
def test_aborts_use_no_retry_until_they_prove_endless(aborts, expected):
    async def main(fleet):
        def takes(text):
            ends = len(fleet.requests) > aborts
            return 0.3 if ends else failed("EngineError", "aborted", Retry.FREE)

        for server in fleet:
            server.takes = takes
        assert (await fleet.ask())[0] == expected

    on_fleet(2, main)


def test_a_probe_that_is_answered_with_an_error_aborts_no_request():
    async def main(fleet):
        asking = asyncio.create_task(fleet.ask(8))
        await asyncio.sleep(2)
        fleet[0].answering = True
        result, took = await asyncio.wait_for(asking, 60)
        assert (result, len(fleet.requests)) == ("ok", 1) and took < 9

    on_fleet(1, main)


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("first", [inf, failed("BrokenStream", "cut", Retry.FREE)])
def test_an_attempts_text_is_withdrawn_though_the_one_that_wins_streams_none(first, size):
    async def main(fleet):
        for server in fleet:
            server.takes = lambda _: first if len(fleet.requests) == 1 else 0.3
        fleet.says.append("thrown away")
        session = await fleet.client.open("ask", {"text": "0"}, stream=True)
        pieces = [(piece.offset, piece.text) async for piece in session.stream()]
        assert (pieces[-1], await session.result()) == ((0, "ok"), "ok")

    on_fleet(size, main)


@pytest.mark.parametrize("sign_s", [inf, 0.0], ids=["the server", "the slice"])
def test_a_slice_that_hangs_delays_its_call_no_longer_than_a_request_would(sign_s, monkeypatch):
    async def complete(self, completion, complete=Server.complete):
        if completion.warming and not hung:
            hung.append(self)
            if sign_s:
                self.hang()
            await asyncio.sleep(completion.timeout_s)
            return failed("Timeout", "")
        return await complete(self, completion)

    async def main(fleet):
        for server in fleet:
            server.cache, server.takes = (1_000_000, 16), lambda _: 0.3
        await asyncio.sleep(10)
        result, took = await fleet.ask("word " * 40_000)
        assert hung and result == "ok" and took < (18 if sign_s else 25)

    hung = []
    monkeypatch.setattr(Server, "complete", complete)
    on_fleet(2, main)


def stream_slowly(monkeypatch, first_s, pieces, last_s=0.0, unstreamed_s=0.0):
    """Returns a list of the streams that were allowed to end."""

    async def slowly(self, completion, complete=Server.complete):
        if completion.on_text:
            await asyncio.sleep(first_s)
            for _ in range(pieces):
                completion.on_text("x")
                await asyncio.sleep(1)
            await asyncio.sleep(last_s)
            ended.append(completion)
        elif completion.chat != "canary":
            await asyncio.sleep(unstreamed_s)
        return await complete(self, completion)

    ended = []
    monkeypatch.setattr(Server, "complete", slowly)
    return ended


@pytest.mark.parametrize("falls_silent", [False, True])
def test_a_server_that_fails_its_probes_may_finish_a_flowing_stream(falls_silent, monkeypatch):
    async def main(fleet):
        old = asyncio.create_task(fleet.ask(stream=True))
        await asyncio.sleep(3)
        fleet[0].describe = lambda: asyncio.sleep(0)
        await asyncio.sleep(7)
        new = asyncio.create_task(fleet.ask(0.1))
        await asyncio.sleep(40)
        assert bool(ended) == old.done() == (not falls_silent)
        assert ("m0", "0.1") not in fleet.requests
        del fleet[0].describe
        assert (await old)[0] == (await new)[0] == "ok"

    ended = stream_slowly(monkeypatch, 0, 30, last_s=12 * falls_silent)
    on_fleet(1, main)


def test_a_copy_does_not_end_a_healthy_stream(monkeypatch):
    ended = stream_slowly(monkeypatch, 25, 40, unstreamed_s=25)
    on_fleet(1, lambda fleet: fleet.ask(stream=True))
    assert ended


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("stalls", [False, True])
def test_a_copy_ends_a_stream_only_if_that_has_stalled(monkeypatch, size, stalls):
    async def late(self, completion, complete=Server.complete):
        if completion.chat != "canary":
            await asyncio.sleep(25)
        if completion.on_text:
            for _ in range(40):
                completion.on_text("x")
                await asyncio.sleep(1)
            await asyncio.sleep(1e6 * stalls)
            ended.append(completion)
        return await complete(self, completion)

    async def main(fleet):
        result, took_s = await fleet.ask(stream=True)
        assert result == "ok" and 65 < took_s < 200 and bool(ended) is not stalls

    ended = []
    monkeypatch.setattr(Server, "complete", late)
    on_fleet(size, main)
