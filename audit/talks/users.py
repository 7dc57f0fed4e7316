"""A user who takes turns with the assistant, and the viewers who note all that they are shown.

A viewer with `late` in its name began in mid-conversation, so it may lack a reply altogether.
"""

import asyncio
import contextlib
import itertools
import json
import random

import stoker
from audit.record import note
from audit.sessions import LIVE
from audit.wire import BROKEN


async def _batches(response):
    """Yields each `id` with the frames that it covers. A browser holds them until it has the id."""
    held, fields = [], {}
    while (line := await response.content.readline()).endswith(b"\n"):
        if line != b"\n":
            name, _, text = line.decode()[:-1].partition(": ")
            fields[name] = text
            continue
        if fields.get("event") in ("tokens", "message"):
            held.append(json.loads(fields["data"]))
        if "id" in fields:
            yield fields["id"], held
            held = []
        fields = {}


def _team():
    """For each developer, the words of each of its replies. Most teams get a standby's copy."""
    return [
        random.choices([3, 20, 60, 200], [4, 6, 2, 0.5], k=random.choice([2, 10, 14]))
        for _ in range(random.choice([0, 2, 2, 3]))
    ]


class Talk:
    def __init__(self, lab, session):
        self.lab, self.session, self.id = lab, session, session.id
        self.turn = self.ended = self.seq = 0
        self._stoppable = set()
        """The turns whose long reply some viewer has begun to see."""
        self._viewers = (f"{self.id}-late{n}" for n in itertools.count())

    @contextlib.asynccontextmanager
    async def watched(self):
        joined = asyncio.Event()
        async with asyncio.TaskGroup() as group:
            viewers = self._by_client(), self._by_hand(f"{self.id}-browser", 0, joined)
            tasks = [*map(group.create_task, [*viewers, self._latecomers()])]
            await joined.wait()
            await asyncio.sleep(2)  # The client does not say when its stream has begun.
            yield
            for task in tasks:
                task.cancel()

    async def take_turn(self, kind):
        """`work` runs to its end, `stop` presses the Stop button, and `bug` parks the session."""
        self.turn += 1
        words = random.choice([5, 60])
        await self.session.send({"turn": self.turn, "kind": kind, "words": words, "team": _team()})
        if kind == "stop":
            await self.lab.until(lambda: self.turn in self._stoppable)
            await asyncio.sleep(random.uniform(0, 3))
            await self.session.send({"stop": True})
        while self.ended < self.turn:
            await asyncio.sleep(0.3)
            looks = kind == "bug" or random.random() < 0.1
            if looks and (status := await self.session.status()).state not in LIVE:
                assert kind == "bug" and f"{self.id}/{self.turn}" in str(status.error), status
                await self.session.resume(abandon_turn=True)
                return
        after, data = self.seq, await self.session.files("main").read("lines")
        note("download", session=self.id, after=after, lines=data.decode().split())

    async def read_back(self):
        viewer = next(self._viewers)
        for seq, value in enumerate(await self.lab.events(self.id, self.seq), 1):
            self._event(viewer, seq, None, value, ())

    def _piece(self, viewer, future, offset, text):
        note("piece", session=self.id, viewer=viewer, future=future, offset=offset, text=text)
        if "/long#" in text:
            self._stoppable.add(int(text.split("/")[1]))

    def _event(self, viewer, seq, at, value, covers):
        note("seen", session=self.id, viewer=viewer, seq=seq, at=at, value=value, covers=[*covers])
        self.seq, self.ended = max(self.seq, seq), max(self.ended, value.get("ended", 0))

    async def _by_client(self):
        """Parking ends the client's stream, so the one after that is a late viewer's."""
        for viewer in itertools.chain([f"{self.id}-client"], self._viewers):
            live = set()
            with contextlib.suppress(stoker.SessionFailed):
                async for item in self.session.stream(after=self.seq):
                    if not isinstance(item, stoker.Provisional):
                        live -= (covers := {*filter(item.covers, live)})
                        self._event(viewer, item.seq, item.at, item.value, covers)
                    elif not item.tool:
                        live.add(item.future)
                        self._piece(viewer, item.future, item.offset, item.text)
            await asyncio.sleep(0.3)

    async def _by_hand(self, viewer, after, joined):
        """As a browser does, but it often hangs up, and asks any host again."""
        last, live, wire = "", set(), self.lab.wire
        while True:
            path = f"/v1/sessions/{self.id}/stream?tokens=1" + f"&after={after}" * (not last)
            headers = {"Last-Event-ID": last} if last else {}
            with contextlib.suppress(*BROKEN):
                async with (
                    asyncio.timeout(random.choice([0.3, 1, 2, 4])),
                    wire.request("GET", wire.pick(), path, "red", headers=headers) as response,
                ):
                    assert response.status in (200, 503), await response.text()
                    async for id, items in _batches(response):
                        last = id
                        joined.set()
                        for item in items:
                            self._show(viewer, item, live)
            await asyncio.sleep(random.choice([0.05, 0.05, 0.5]))

    def _show(self, viewer, item, live):
        if "seq" in item:
            gone = tuple(f"{future}." for future in item.get("replaces", ()))
            live -= (covers := {future for future in live if f"{future}.".startswith(gone)})
            self._event(viewer, item["seq"], item["at"], item["value"], covers)
        elif not item.get("tool"):
            live.add(item["future"])
            self._piece(viewer, item["future"], item["offset"], item["text"])

    async def _latecomers(self):
        for viewer in self._viewers:
            await asyncio.sleep(random.uniform(0, 6))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._by_hand(viewer, self.seq, asyncio.Event()), 5)
