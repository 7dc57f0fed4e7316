"""Ids that are deleted and used again, while copies of earlier requests are still on their way."""

import asyncio
import contextlib
import itertools
import json
import random
import ssl

import stoker

STORM_S = 60
_OLD = {"agent": "life", "args": {"label": "old"}}
_COPIES = {
    "open": ("PUT", "", _OLD),
    "send": ("PUT", "/messages/late", "late"),
    "cancel": ("POST", "/cancel", None),
    "close": ("POST", "/close", None),
    "delete": ("DELETE", "", None),
}
_WAYS = {
    "were hung up on": (False, True),
    "name no generation": (False, False),
    "name a generation": (True, False),
}


def _trust(lab):
    return ssl.create_default_context(cafile=lab.plan.folder / "tls" / "ca.crt")


class Straggler:
    """One id, and a request for its first session that a paused host has not yet read."""

    def __init__(self, lab, kind, named, hangs_up):
        self.lab, self.kind, self.named, self.id = lab, kind, named, lab.name()
        self.path, self.hangs_up = f"/v1/sessions/{self.id}", hangs_up

    async def prepare(self, place):
        """Its connection is one that the host has already served."""
        reply = await self.lab.call("GET", f"{self.path}/generation?opening=1")
        self._query = f"?generation={reply.body['generation']}" * self.named
        await self._open(_OLD, self._query)
        reader, self._writer = await asyncio.open_connection(
            place.ip, place.ports[0], ssl=_trust(self.lab)
        )
        self._write("GET", self.path, None)
        await reader.readuntil(b"}")

    def _write(self, method, path, body):
        data, token = "" if body is None else json.dumps(body), self.lab.plan.tokens["red"]
        self._writer.write(
            f"{method} {path} HTTP/1.1\r\nHost: audit\r\nAuthorization: Bearer {token}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(data)}\r\n\r\n{data}".encode()
        )

    async def _open(self, body, query=""):
        while (reply := await self.lab.call("PUT", self.path + query, body)).status == 429:  # noqa: ASYNC110
            await asyncio.sleep(0.3)
        assert reply.status == 200, reply

    async def overtake(self):
        """It stays connected, as behind a proxy, unless it `hangs_up`."""
        method, path, body = _COPIES[self.kind]
        self._write(method, self.path + path + self._query, body)
        await asyncio.sleep(0.1)
        if self.hangs_up:
            self._writer.transport.abort()
        await self.lab.call("DELETE", self.path)
        if self.kind != "open":
            await self._open({"agent": "life", "args": {"label": "new"}})

    async def unharmed(self):
        self._writer.transport.abort()
        if self.kind == "open":
            return (await self.lab.call("GET", self.path)).status == 404
        sent = await self.lab.send(self.id, "bye")
        return sent == 200 and await self.lab.result(self.id) == ["new", []]


async def late_copies(lab):
    hosts = dict(lab.wire.hosts)
    for place, (how, way) in itertools.product(lab.plan.of("host"), _WAYS.items()):
        stragglers = [Straggler(lab, kind, *way) for kind in _COPIES for _ in range(12)]
        await asyncio.gather(*(each.prepare(place) for each in stragglers))
        async with lab.machine.nodes[place.name].paused():
            lab.wire.hosts = {name: url for name, url in hosts.items() if name != place.name}
            await asyncio.gather(*(each.overtake() for each in stragglers))
        lab.wire.hosts = hosts
        await lab.wire.ready()
        await asyncio.sleep(6)
        harmful = [each.kind for each in stragglers if not await each.unharmed()]
        lab.expect(f"copies that {how} do nothing when {place.name} wakes", harmful, [])


async def _by_client(client, id, label, words):
    session = await client.open("life", {"label": label}, id=id)
    for word in [*words, "bye"]:
        await session.send(word)
    result = await session.result()
    await session.delete()
    return result


async def _by_http(lab, named, id, label, words):
    """Most tries are abandoned. A session's last requests are those that would harm the next."""

    async def ask(method, path="", body=None):
        while (reply := await lab.wire.insist(method, where(path), "red", body)).status == 429:  # noqa: ASYNC110
            await asyncio.sleep(0.3)
        return reply

    def where(path):
        return f"/v1/sessions/{id}{path}{query}"

    query, opening = "", {"agent": "life", "args": {"label": label}}
    if named or (await ask("PUT", "", opening)).status == 428:
        query = f"?generation={(await ask('GET', '/generation?opening=1')).body['generation']}"
    replies = [await ask("PUT", "", opening)]
    replies += [await ask("PUT", f"/messages/{label}-{w}", w) for w in [*words, "bye"]]
    if refusals := [reply for reply in replies if reply.status != 200]:
        return refusals
    while (status := (await ask("GET")).body).get("state") in ("working", "waiting"):  # noqa: ASYNC110
        await asyncio.sleep(0.05)
    await ask("POST", random.choice(["/cancel", "/close"]))
    await ask("DELETE")
    return status.get("result") or status


async def reuse_in_a_storm(lab):
    prefix, lives, wrongs = f"{lab.name()}-", [], []

    async def use(storm, live):
        id = lab.name()
        while not storm.done():
            lives.append(label := f"{prefix}{len(lives)}")
            words = [f"{label}-{n}" for n in range(random.randint(0, 3))]
            try:
                result = await live(id, label, words)
            except stoker.StokerError as error:
                result = error
            if result != [label, words]:
                wrongs.append((id, label, result))
                return

    hosts, token = [*lab.wire.hosts.values()], lab.plan.tokens["red"]
    async with contextlib.AsyncExitStack() as stack:
        client = stoker.AsyncClient(hosts, token=token, ssl=_trust(lab), timeout_s=None)
        await stack.enter_async_context(client)
        ways = [
            lambda *life: _by_client(client, *life),
            lambda *life: _by_http(lab, True, *life),
            lambda *life: _by_http(lab, False, *life),
        ]
        storm = await stack.enter_async_context(lab.storm(STORM_S, "hosts"))
        await asyncio.wait_for(asyncio.gather(*(use(storm, way) for way in ways * 8)), 300)
    lab.expect(f"{len(lives)} sessions on 24 ids hear only their own requests", wrongs, [])
    runs = {(each["value"].partition("#")[0], each["key"]) for each in lab.noted(prefix, "begin")}
    lab.expect("  and each is opened once", len(runs), len({label for label, _ in runs}))


async def stale_handles(lab):
    hosts, token, id = [*lab.wire.hosts.values()], lab.plan.tokens["red"], lab.name()
    async with stoker.AsyncClient(hosts, token=token, ssl=_trust(lab)) as client:
        opener, reader = await client.open("echo", id=id), client.session(id)
        await opener.send("old")
        await reader.next_event()
        await client.session(id).delete()
        successor = await client.open("echo", id=id)
        for word in ("new", "newer"):
            await successor.send(word)
        for name, handle in (("opened", opener), ("read", reader)):
            (outcome,) = await asyncio.gather(handle.next_event(), return_exceptions=True)
            claim = f"a handle that {name} a session does not follow its successor"
            lab.expect(claim, type(outcome), stoker.NotFound)
    path = f"/v1/sessions/{lab.name()}?generation="
    bad = ["zz", "0", "f" * 400, "5be1c0a7d3%0A"]
    statuses = [(await lab.call("PUT", path + each, {"agent": "echo"})).status for each in bad]
    lab.expect("a malformed generation is refused", statuses, [400] * len(bad))


PROBES = [late_copies, reuse_in_a_storm, stale_handles]
