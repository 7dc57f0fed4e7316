"""A first start stores what each server lists, in few changes of the membership."""

import asyncio
from collections import Counter
from types import SimpleNamespace

from stoker import sim
from stoker.control.first_lists import FirstLists
from stoker.ledger.memory import MemoryLedger
from stoker.membership import EnrolledNode, Membership


class Server:
    def __init__(self, name):
        self.identity, self.first_list, self.held_to = name, [f"model of {name}"], None

    def hold_to(self, names):
        self.held_to = names


def test_a_node_stores_all_its_servers_lists_together():
    changes = Counter()

    async def node(ledger, name, servers):
        def on_change():
            changes[name] += 1
            lists.on_membership()

        membership = Membership(ledger, name, on_change)
        lists = FirstLists(SimpleNamespace(wall=lambda: 1.0), membership)
        enrolled = EnrolledNode(name, "instances", name, name)
        keeping = asyncio.create_task(membership.keep(lambda: enrolled))
        await asyncio.gather(*map(lists.keep, servers))
        keeping.cancel()

    async def story():
        ledger = MemoryLedger()
        fleet = {name: [Server(f"{name}{n}") for n in range(150)] for name in "abc"}
        await asyncio.gather(*(node(ledger, *each) for each in fleet.items()))
        return [server for servers in fleet.values() for server in servers]

    assert all(server.held_to == server.first_list for server in sim.run(story()))
    assert max(changes.values()) <= 10
