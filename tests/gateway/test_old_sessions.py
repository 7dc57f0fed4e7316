"""`sessions-0.3.0.json` is a ledger that release 0.3.0 wrote through its own relay, with the
requests that had keys and their answers. They branch, edit, abort and fail, and the last was still
under way. Never record it again."""

import asyncio
import json
from pathlib import Path

from stoker import sim
from stoker.ledger.interface import Put
from tests.gateway.rig import asker, cluster
from tests.host.rig import Parrot

STORED = json.loads(Path(__file__).with_name("sessions-0.3.0.json").read_text())


async def carry_on():
    await asyncio.sleep(STORED["at_s"] + 5)
    running = cluster()
    for key, value in STORED["ledger"].items():
        running.ledgers[0].store.apply([], [Put(key.encode(), bytes.fromhex(value))])
    async with running, asyncio.timeout(250):
        ask = asker(running)
        for session, key, body, id in reversed(STORED["keyed"]):
            answer = await ask(body, key, session)
            assert answer.id == id
            assert (await ask(body | {"seed": -1}, key, session)).kind == "KeyReused"
            chat = [*body["messages"], answer.message, {"role": "user", "content": "more"}]
            later = await ask({"messages": chat}, session=session)
            assert later.message["content"] == f"{len(chat)}:more"
            assert (later.stop, later.reasoning_tokens) == ("END", 1)


def test_sessions_replay_and_their_keys_give_the_same_replies(monkeypatch):
    async def thinking(self, completion, complete=Parrot.complete):
        result = await complete(self, completion)
        result.stop, result.timing.reasoning_tokens = "END", 1
        return result

    monkeypatch.setattr(Parrot, "complete", thinking)
    sim.run(carry_on())
