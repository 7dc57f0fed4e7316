"""The relay and its agent on the virtual clock, with no HTTP."""

import asyncio
import json
from itertools import count

from stoker import sim
from stoker.config import InstanceConfig
from stoker.gateway import agent
from stoker.gateway.bodies import read_request
from stoker.gateway.ids import ClientIdentity
from stoker.gateway.relay import RequestRelay
from tests.host.rig import Parrot

_IDS = count()


def cluster(engine=Parrot, slots=8):
    instances = [[InstanceConfig(name="model", pool="model", slots=slots)]]
    return sim.SimCluster(sim.layout("gateway", instances, shards=2), agent.app, engine, 2)


def asker(running, relay=None):
    relay = relay or RequestRelay(running.sessions()[0], 1.0, running.config.shards)

    async def ask(body, key="", session="s", patience_s=None):
        """None: the client gave up."""
        chat = read_request(json.dumps({"model": "model"} | body).encode(), keyed=bool(key))
        who = ClientIdentity("default", session, "", key)
        try:
            async with asyncio.timeout(patience_s):
                return (await relay.call(who, f"new-{next(_IDS)}", chat, None, chat.shed)).notice
        except TimeoutError:
            await asyncio.sleep(0.5)
            return None

    return ask
