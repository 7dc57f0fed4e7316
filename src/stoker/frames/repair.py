"""Copying the frames that other members have and this one lacks.

The same rounds fill a running member's gaps and an empty member's disk. A round copies from all
peers at once, newest frames first. Each request to a peer is followed by a rest.
"""

import asyncio
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from itertools import islice

from stoker.frames import codec, runs
from stoker.frames.client import CONFIRM_S, ask
from stoker.frames.journal import Journal
from stoker.frames.messages import (
    CopyFrames,
    FrameServerLink,
    FramesUnavailable,
    HeldFrames,
    ListFrames,
)
from stoker.frames.needs import Needs
from stoker.frames.runs import Runs

ROUND_GAP_S = 0.5
_ARRIVAL_S = 0.1
"""What another member has only just been sent is probably on its way here too."""
_LISTING_S = 2.0
_FRAMES_A_COPY = 200
_COPIES_AT_ONCE = 2
"""From each peer, so that it reads one while this member syncs the other."""
_UNLOADED_S_MAX = 15.0
"""Until it has loaded its files, it lists no frames for the others and drops none."""
_REST_SHARE = 0.25
"""Of the time that a copy took. So a peer that is busy with live work is asked less."""


class Repair:
    def __init__(
        self, journal: Journal, peers: Sequence[FrameServerLink], needs: Callable[[], Needs]
    ) -> None:
        self.copied = self.lacking = 0
        self._journal = journal
        self._peers = peers
        self._clock = asyncio.get_running_loop().time
        self._began_s = self._clock()
        self._settled_s = self._began_s + 1.1 * CONFIRM_S
        """By then each frame that an earlier disk confirmed has its majority, or never will."""
        self._needs = needs
        self._uncopied = [peer.name for peer in peers]
        self._asked: dict[str, Runs] = {}
        """By log: the frames that are on their way from some peer."""
        self._lacks: dict[str, int] = {}
        self._lacks_unread = False

    @property
    def awaited(self) -> list[str]:
        """With this member they would make a majority, which may have confirmed a frame alone."""
        return list(self._uncopied) if 2 * len(self._uncopied) >= len(self._peers) else []

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._journal.load(self._await_use_of_files))
            for peer in self._peers:
                tasks.create_task(self._follow(peer))

    async def _await_use_of_files(self) -> None:
        """Files that hold nothing that it lacks would only take the disk from its copying."""
        until_s = self._began_s + _UNLOADED_S_MAX
        while self.lacking and not self._lacks_unread and self._clock() < until_s:  # noqa: ASYNC110
            await asyncio.sleep(_ARRIVAL_S)

    async def _follow(self, peer: FrameServerLink) -> None:
        while True:
            with suppress(FramesUnavailable):
                counts = self._clock() > self._settled_s
                listed = (await ask(peer, ListFrames(), _LISTING_S)).logs
                await self._copy_all(peer, listed)
                if counts and peer.name in self._uncopied:
                    self._uncopied.remove(peer.name)
            await asyncio.sleep(ROUND_GAP_S)

    async def _copy_all(self, peer: FrameServerLink, listed: dict[str, HeldFrames]) -> None:
        """Return once this member has each of those frames that is needed and that the peer can
        still read. The logs take turns, so that the newest frames of all come first."""
        pause_s = _ARRIVAL_S
        while wanted := [log for log, held in listed.items() if self._wanted(log, held)]:
            await asyncio.sleep(pause_s)
            lacking = {log: self._wanted(log, listed[log]) for log in wanted}
            self._note(peer, sum(map(runs.count, lacking.values())))
            unread, turns = self._journal.unread, iter(wanted)
            self._lacks_unread = any(runs.intersection(lacking[it], unread(it)) for it in wanted)
            lanes = (self._copy_some(peer, listed, turns) for _ in range(_COPIES_AT_ONCE))
            outcomes = await asyncio.gather(*lanes, return_exceptions=True)
            for outcome in outcomes:
                if isinstance(outcome, BaseException):
                    raise outcome
            pause_s = 0.0 if any(outcomes) else _ARRIVAL_S
        self._note(peer, 0)

    async def _copy_some(
        self, peer: FrameServerLink, listed: dict[str, HeldFrames], logs: Iterator[str]
    ) -> bool:
        """One batch of each log. Returns whether there was any to ask for."""
        has_asked = False
        for log in logs:
            coming = runs.union([*self._asked.get(log, ()), *self._journal.unread(log)])
            unasked = runs.without(self._wanted(log, listed[log]), coming)
            if batch := runs.of_numbers(islice(runs.newest_first(unasked), _FRAMES_A_COPY)):
                has_asked = True
                if not await self._copy(peer, log, batch):
                    listed[log].runs = runs.without(listed[log].runs, batch)
        return has_asked

    def _wanted(self, log: str, held: HeldFrames) -> Runs:
        lacking = runs.without(held.runs, self._journal.index.runs_of(log))
        return lacking and runs.intersection(lacking, self._needs().of(log, held.birth))

    def _note(self, peer: FrameServerLink, lacking: int) -> None:
        self._lacks[peer.name] = lacking
        self.lacking = max(self._lacks.values())

    async def _copy(self, peer: FrameServerLink, log: str, batch: Runs) -> bool:
        """Returns whether the peer still had any of them."""
        if not self._journal.has_room:
            raise FramesUnavailable("this member has no room")
        loop = asyncio.get_running_loop()
        self._asked[log] = runs.union([*self._asked.get(log, ()), *batch])
        try:
            began = loop.time()
            copies = (await ask(peer, CopyFrames(log, batch))).frames
            frames = [(label, data) for data in copies if (label := codec.label_of(data))]
            if len(frames) < len(copies):
                raise FramesUnavailable("a frame was damaged on its way")
            rest_s = _REST_SHARE * (loop.time() - began)
            if frames:
                synced: asyncio.Future[str] = loop.create_future()
                self._journal.append(frames, synced.set_result)
                if trouble := await asyncio.shield(synced):
                    raise FramesUnavailable(trouble)
        finally:
            if left := runs.without(self._asked.pop(log), batch):
                self._asked[log] = left
        self.copied += len(frames)
        await asyncio.sleep(rest_s)
        return bool(frames)
