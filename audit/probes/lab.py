"""A running cluster, and the few things that every probe does to it."""

import asyncio
import contextlib
import dataclasses
import itertools
import json
import secrets
import subprocess
import time
import tomllib

import tomli_w

from audit import sabotage
from audit.plan import STOKER
from audit.processes import environment


class Lab:
    def __init__(self, plan, wire, machine):
        self.plan, self.wire, self.machine = plan, wire, machine
        self.held, self.last_output = [], ""
        self._entries, self._read_bytes = [], 0
        self._numbers = itertools.count()

    def expect(self, claim, got, wanted):
        self.held.append(got == wanted)
        detail = "" if got == wanted else f": {str(got)[-2000:]}, not {str(wanted)[:300]}"
        print(f"  {'holds ' if got == wanted else 'BROKEN'} {claim}{detail}", flush=True)

    def name(self):
        return f"p{next(self._numbers)}"

    def nodes(self, *roles):
        return [self.machine.nodes[name] for name in self.plan.names(*roles)]

    async def call(self, method, path, body=None, tenant="red", headers=None):
        """As a plain client does, it names a generation only once it is told to."""
        reply = await self.wire.insist(method, path, tenant, body, headers, limit_s=20)
        if reply.status != 428:
            return reply
        query = await self.generation("/".join(path.partition("?")[0].split("/")[:4]), tenant)
        return await self.call(method, f"{path}{'?&'['?' in path]}{query}", body, tenant, headers)

    async def generation(self, session_path, tenant="red"):
        reply = await self.call("GET", f"{session_path}/generation?opening=1", tenant=tenant)
        return f"generation={reply.body['generation']}"

    async def open(self, agent, id=None, **args):
        id = id or self.name()
        body = {"agent": agent, "args": args}
        while (reply := await self.call("PUT", f"/v1/sessions/{id}", body)).status == 429:  # noqa: ASYNC110
            await asyncio.sleep(0.5)
        assert reply.status == 200, reply
        return id

    async def send(self, id, value, message_id=None):
        path = f"/v1/sessions/{id}/messages/{message_id or self.name()}"
        return (await self.call("PUT", path, value)).status

    async def status(self, id):
        return (await self.call("GET", f"/v1/sessions/{id}")).body

    async def stopped(self, id):
        while True:
            reply = await self.call("GET", f"/v1/sessions/{id}?wait_s=5")
            assert reply.status == 200, reply
            if reply.body["state"] not in ("working", "waiting"):
                return reply.body

    async def result(self, id):
        status = await self.stopped(id)
        return status["result"] if status["state"] == "done" else (status["state"], status["error"])

    async def run(self, agent, **args):
        return await self.result(await self.open(agent, **args))

    async def events(self, id, count=0):
        """Waits for `count` of them."""
        values = []
        while True:
            wait_s = 5 * (len(values) < count)
            path = f"/v1/sessions/{id}/events?after={len(values)}&wait_s={wait_s}"
            page = (await self.call("GET", path)).body
            assert "events" in page, page
            values += [event["value"] for event in page["events"]]
            if len(values) >= max(count, page["status"]["events"]):
                return values

    def record(self):
        """The record so far. Only what is new is read."""
        (path,) = (self.plan.folder / "records").glob("*.jsonl")
        with path.open("rb") as file:
            file.seek(self._read_bytes)
            lines = [line for line in file if line.endswith(b"\n")]
        self._read_bytes += sum(map(len, lines))
        self._entries += map(json.loads, lines)
        return self._entries

    def noted(self, label, *kinds):
        mine = [e for e in self.record() if e["kind"] in (kinds or ("begin", "asked"))]
        return [entry for entry in mine if entry["value"].startswith(label)]

    async def until(self, check, limit_s=60):
        """Whether it came true in time."""
        deadline = time.time() + limit_s
        while time.time() < deadline:
            value = check()
            if await value if asyncio.iscoroutine(value) else value:
                return True
            await asyncio.sleep(0.2)
        return False

    async def members_running(self):
        async def running():
            _, text = await self.command("ledger", "members", self.plan.config)
            return text.count("; running") == len(self.plan.of("ledger"))

        return await self.until(running)

    async def restart(self, *roles):
        roles = roles or ("ledger", "host", "global", "sandbox", "models")
        async with self.machine.down(self.nodes(*roles)):
            pass

    def setting(self, key):
        return tomllib.loads(self.plan.config.read_text())[key]

    def rewrite(self, **settings):
        config = self.plan.config
        config.write_text(tomli_w.dumps(tomllib.loads(config.read_text()) | settings))

    @contextlib.asynccontextmanager
    async def configured(self, **settings):
        before = self.plan.config.read_text()
        self.rewrite(**settings)
        await self.restart()
        try:
            yield
        finally:
            self.plan.config.write_text(before)
            await self.restart()

    @contextlib.asynccontextmanager
    async def hosts_with(self, attribute, value):
        async def restart(value):
            for host in self.nodes("host"):
                setattr(host, attribute, value)
            await self.restart("host")
            await self.wire.ready()

        await restart(value)
        try:
            yield
        finally:
            await restart("")

    def hurried(self):
        """Hosts fold, evict and expire every few seconds."""
        copy = sabotage.changed(sabotage.HURRY, self.plan.folder / self.name())
        return self.hosts_with("source", copy)

    @contextlib.asynccontextmanager
    async def storm(self, seconds, profile="storm"):
        """Gives a task that ends with the last fault."""
        seed = self.plan.seed or secrets.randbelow(10**9)
        print(f"  seed {seed}, profile {profile}", flush=True)
        plan = dataclasses.replace(self.plan, seed=seed, seconds=seconds, profile=profile)
        await self.wire.ready()
        harm = asyncio.create_task(self.machine.harm(time.time(), plan))
        asyncio.get_running_loop().call_later(seconds + 5, self.machine.mend)
        try:
            yield harm
        finally:
            await harm

    async def command(self, *arguments, prefix=(), source=""):
        """Returns the exit code and the output."""
        process = await asyncio.create_subprocess_exec(
            *prefix,
            *STOKER,
            *map(str, arguments),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=environment(source),
        )
        output, _ = await process.communicate()
        self.last_output = output.decode()
        return process.returncode, self.last_output
