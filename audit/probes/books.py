"""Usage, budgets, named prompts, versions, workspaces and timelines, against what was served."""

import asyncio
import contextlib
import hashlib
import os
import random
import time
from collections import Counter, defaultdict

from audit import chats, sabotage
from audit.model import tokens_of
from audit.probes.clerks import TURNS_A_LIFE
from audit.probes.founding import blob_files, cell, founded, second_cell
from audit.record import label_of

CLERKS, CALLERS = 10, 3
WORDS = ("ask", "say")
STORM_S, FINISH_S = 80, 180
SPENT = "token-of-a-tenant-that-has-used-its-budget"


class Clerk:
    def __init__(self, lab):
        self.lab, self.id = lab, f"books{lab.name()}"
        self.path, self.events, self.query = f"/v1/sessions/{self.id}", [], ""

    async def open(self):
        self.query = await self.lab.generation(self.path)
        body = {"agent": "clerk", "args": {"label": self.id}}
        while (reply := await self._ask("PUT", "?", body)).status == 429:  # noqa: ASYNC110
            await asyncio.sleep(0.3)
        assert reply.status == 200, reply
        return self

    async def _ask(self, method, path, body=None):
        return await self.lab.wire.insist(method, f"{self.path}{path}{self.query}", "red", body)

    async def talk(self, turns):
        """It sends them all first, so that some are unread at a restart."""
        last = len(self.events) + turns
        for turn in range(len(self.events) + 1, last + 1):
            assert (await self._ask("PUT", f"/messages/m{turn}?", f"say {turn}")).status == 200
        while len(self.events) < last:
            page = (await self._ask("GET", f"/events?after={len(self.events)}&wait_s=1&")).body
            assert page["status"]["state"] in ("working", "waiting"), page
            self.events += [event["value"] for event in page["events"]]

    async def delete(self):
        assert (await self._ask("DELETE", "?")).status in (200, 404)

    def lives(self):
        return [self.events[n : n + TURNS_A_LIFE] for n in range(0, len(self.events), TURNS_A_LIFE)]

    def wrong_answers(self):
        heard = [event["message"] for event in self.events]
        versions = [{event["version"] for event in life} for life in self.lives()]
        if heard != [f"say {n + 1}" for n in range(len(heard))]:
            yield f"{self.id} heard {heard}"
        if versions != sorted(versions, key=min) or {"1", "2"} in versions:
            yield f"{self.id} had the versions {versions}"

    def wrong_workspaces(self):
        for life in self.lives():
            lines, seen = [], []
            for shell in (event["shell"] for event in life):
                lines.append(shell["value"])
                seen = [*([] if shell["restarted"] else seen), shell["value"]]
                if shell["text"].splitlines() != [" ".join(seen), *lines]:
                    yield f"{shell} came after {lines[:-1]}"

    def wrong_prompts(self, asked):
        for life in self.lives():
            replies = [event["reply"] for event in life]
            for at, reply in enumerate(replies):
                for each in asked[label_of(reply)]:
                    if each["inputs"] != replies[:at] or len(set(each["words"])) != 1:
                        yield f"{each} came after {replies[:at]}"

    async def wrong_timelines(self):
        for turn in range(2, len(self.events) + 2):
            page = (await self._ask("GET", f"/timeline?turn={turn}&")).body
            kinds = Counter(future["kind"] for future in page["turn"]["futures"])
            kinds = {kind: kinds[kind] for kind in ("model", "tool", "method")}
            if kinds != {"model": 1, "tool": 1, "method": 1}:
                yield f"turn {turn} of {self.id} has {kinds}: {page['turn']['why']}"


class Office:
    """Red runs workflows. Blue calls the gateway with keys, green without, and one is refused."""

    def __init__(self, lab):
        self.lab, self.live, self.deleted, self.ticks = lab, [], [], []
        self.keyed, self.unkeyed, self.past_budget, self.refusals = {}, [], [], 0

    @contextlib.asynccontextmanager
    async def open(self):
        lab, loop = self.lab, asyncio.get_running_loop()
        os.mkfifo(path := lab.plan.folder / "records" / "ticks.pipe")
        pipe = os.open(path, os.O_RDWR)
        loop.add_reader(pipe, lambda: self.ticks.extend(os.read(pipe, 1 << 20).splitlines()))
        self.reword(*lab.nodes("host"))
        try:
            async with founded(lab, sabotage.HURRY + sabotage.ERASE, "audit.probes.clerks:app"):
                await self._spend()
                self.live = [await Clerk(lab).open() for _ in range(CLERKS)]
                yield self
        finally:
            loop.remove_reader(pipe)
            os.close(pipe)
            path.unlink()

    def reword(self, *hosts, word=""):
        """From each host's next start."""
        for host in hosts:
            host.variables["AUDIT_WORD"] = word or random.choice(WORDS)

    async def _spend(self):
        tenant = {"token_sha256": hashlib.sha256(SPENT.encode()).hexdigest(), "tokens_per_day": 9}
        assert (await self.lab.call("PATCH", "/v1/tenants/spent", tenant, "operator")).status == 200
        await self.lab.until(lambda: self._is_refused_everywhere(SPENT))
        await asyncio.sleep(5)

    async def _is_refused_everywhere(self, tenant):
        replies = [await self._direct(tenant, host, 5) for host in self.lab.wire.hosts]
        return {reply.status for reply in replies} == {402}

    async def _direct(self, tenant, host=None, limit_s=None):
        body = _request(f"books{self.lab.name()}")
        return await self.lab.wire.once("POST", chats.PATH, tenant, body, None, limit_s, host)

    async def work(self, done):
        users = [self._use(place, done) for place in range(CLERKS)]
        users += [each(done) for each in (self._keyed, self._unkeyed) for _ in range(CALLERS)]
        await asyncio.gather(*users, self._overspend(done))

    async def _use(self, place, done):
        while not done():
            await self.live[place].talk(random.choice([1, 1, 3]))
            self.reword(random.choice(self.lab.nodes("host")))
            if random.random() < 0.1:
                await self.live[place].delete()
                self.deleted.append(self.live[place])
                self.live[place] = await Clerk(self.lab).open()
            await asyncio.sleep(random.choice([0, 0, 0.3, 2]))

    async def _keyed(self, done):
        session = random.choice([{}, {"X-Session-ID": self.lab.name()}])
        while not done():
            label = f"books{self.lab.name()}"
            headers = session | {"Idempotency-Key": label}
            while not self.keyed.get(label):
                reply = await self.lab.call("POST", chats.PATH, _request(label), "blue", headers)
                self.keyed[label] = reply.status == 200 and chats.content(reply.body)
                await asyncio.sleep(0.3)

    async def _unkeyed(self, done):
        while not done():
            if (reply := await self._direct("green")).status == 200:
                self.unkeyed += filter(None, [chats.content(reply.body)])
            await asyncio.sleep(0.2)

    async def _overspend(self, done):
        """The docs excuse a host that has had no totals since its start, so check that by hand."""
        refused_at = defaultdict(float)
        while not done():
            reply = await self._direct(SPENT)
            if reply.status == 402:
                self.refusals += 1
                refused_at[reply.host] = time.time()
            elif reply.status == 200:
                last = f"which last refused at {refused_at[reply.host]:.0f}"
                self.past_budget.append(f"{reply.host} at {reply.since:.0f}, {last}")
            await asyncio.sleep(0.3)

    async def used(self, tenant):
        async with asyncio.timeout(FINISH_S / 2):
            rows = (await self.lab.call("GET", "/v1/usage", tenant=tenant)).body["rows"]
        return {
            row["pool"]: [row[key] for key in ("steps", "prompt_tokens", "output_tokens")]
            for row in rows
        }

    async def check(self):
        """Every node is killed first."""
        lab = self.lab
        self.reword(*lab.nodes("host"), word="last")
        await lab.restart()
        since = time.time()
        await asyncio.gather(*(clerk.talk(TURNS_A_LIFE + 1) for clerk in self.live))
        words = {w for e in lab.noted("books", "asked") if e["t"] > since for w in e["words"]}
        lab.expect("every prompt has the last wording", words, {"last"})
        await self._check_sessions()
        for clerk in self.live:
            await clerk.delete()
        await self._check_usage()
        lab.expect(f"a spent budget holds, {self.refusals} times", self.past_budget, [])
        await self._check_what_is_left()

    async def _check_sessions(self):
        lab, clerks, asked = self.lab, self.live + self.deleted, defaultdict(list)
        for each in lab.noted("books", "asked"):
            asked[label_of(each["value"])].append(each)
        shells = [event["shell"] for clerk in clerks for event in clerk.events]
        lost = sum(shell["restarted"] for shell in shells)
        for claim, wrongs in {
            f"{len(shells)} messages are heard in order": Clerk.wrong_answers,
            f"files and shells are as committed, after {lost} losses": Clerk.wrong_workspaces,
            "a chat has its replies, and one wording": lambda it: it.wrong_prompts(asked),
        }.items():
            lab.expect(claim, [wrong for clerk in clerks for wrong in wrongs(clerk)][:3], [])
        wrong = [wrong for clerk in self.live async for wrong in clerk.wrong_timelines()]
        lab.expect("each turn's account has each call once", wrong[:9], [])
        began = defaultdict(list)
        for each in lab.noted("books", "begin"):
            if each["object"]:
                began[each["session"]].append((each["fence"], each["t"]))
        late = [
            (session, fence, at)
            for session, fence, at in (tick.decode().split() for tick in self.ticks)
            if any(newer > int(fence) and t < float(at) for newer, t in began[session])
        ]
        claim = f"no old holder's program runs on, in {len(self.ticks)} ticks"
        lab.expect(claim, (bool(self.ticks), late[:3]), (True, []))

    async def _check_usage(self):
        lab = self.lab
        replies = [event["reply"] for clerk in self.live + self.deleted for event in clerk.events]
        served = {
            "red": {"mock": _sums(replies), "sandbox": [2 * len(replies), 0, 0]},
            "blue": {"mock": _sums(self.keyed.values())},
        }

        async def agree():
            return served == {tenant: await self.used(tenant) for tenant in served}

        await lab.until(agree, 30)
        await asyncio.sleep(5)
        for tenant, wanted in served.items():
            lab.expect(f"{tenant}'s usage is what was served", await self.used(tenant), wanted)
        mine = {label_of(each["value"]) for each in lab.noted("books", "asked")} - {*self.keyed}
        made = {label_of(e["value"]) for e in lab.noted("books", "made")} & mine
        most = sum("/" not in label for label in made) - (await self.used(SPENT))["mock"][0]
        counted = (await self.used("green"))["mock"][2] // 2
        claim = f"of {len(self.unkeyed)} answers without keys and {most} made, {counted} count"
        lab.expect(claim, 0 < counted <= most, True)
        for more, refused in (0, True), (1, False):
            budget = {"tokens_per_month": sum(served["red"]["mock"][1:]) + more}
            await lab.call("PATCH", "/v1/tenants/red", budget, "operator")
            is_refused = await self._is_refused_everywhere("red")
            lab.expect(f"  a budget with {more} left", is_refused, refused)

    async def _check_what_is_left(self):
        lab = self.lab
        while listed := (await lab.call("GET", "/v1/sessions", tenant="blue")).body["sessions"]:
            await asyncio.gather(
                *(lab.call("DELETE", f"/v1/sessions/{it['id']}", tenant="blue") for it in listed)
            )
        await lab.until(lambda: not blob_files(lab), 90)
        lab.expect("deleted sessions leave no blob", blob_files(lab)[:9], [])
        count = len(self.ticks)
        await asyncio.sleep(1)
        lab.expect("  and no program", self.ticks[count:][:3], [])


def _request(label):
    messages = [{"role": "user", "content": f"ask {label} 0.1"}]
    return {"model": "mock", "messages": messages, "stream": random.random() < 0.5}


def _sums(values):
    return [len(values), sum(map(tokens_of, values)), 2 * len(values)]


async def books_in_a_deploy(lab):
    async with Office(lab).open() as office:
        async with lab.storm(STORM_S, "deploy") as storm:
            await asyncio.wait_for(office.work(storm.done), STORM_S + FINISH_S)
        await office.check()
        versions = {clerk.events[-1]["version"] for clerk in office.live}
        lab.expect("every session has moved to the new version", versions, {"2"})


async def books_while_cells_change(lab):
    """A cell is added and the first is retired, all among faults."""

    async def among_faults(verb, number):
        changing = asyncio.create_task(cell(lab, verb, number))
        async with lab.storm(STORM_S / 2):
            pass
        began = time.time()
        await asyncio.wait_for(changing, FINISH_S)
        print(f"  `cell {verb}` ended {time.time() - began:.0f} s after the faults", flush=True)

    async with Office(lab).open() as office, second_cell(lab):
        office.reword(*lab.nodes("host"))
        working = asyncio.create_task(office.work((changed := asyncio.Event()).is_set))
        await among_faults("add", 1)
        lab.wire.hosts = {p.name: f"https://{p.address()}" for p in lab.plan.of("host") if p.cell}
        await among_faults("retire", 0)
        changed.set()
        await asyncio.wait_for(working, FINISH_S)
        retired = [lab.machine.nodes[p.name] for p in lab.plan.places if p.cell == 0]
        async with lab.machine.down(retired):
            for node in retired:
                await node.spoil_disk("empty")
            await office.check()


PROBES = [books_in_a_deploy, books_while_cells_change]
