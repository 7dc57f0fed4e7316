"""Lets a member whose etcd was seen to stop prove that its disk is the one that it stopped on.

With that proof Raft is safe by itself, so the member needs neither a barrier nor every report. The
proof must not go back in time with the disk, so it is kept in other supervisors' memory:

- When etcd exits, its supervisor gives a token, which includes a digest of the log, to as many
  running members as make a majority with it. Its disk names those *witnesses*. It does so only if
  the log is as etcd left it. See `tail`.
- It may start if all of them hand that token back, which they do only once.
- Before it resumes in any other way, it takes its tokens back from enough members to include one of
  any set of witnesses. So a token never outlives the stop that it was made at. A member that the
  cluster has removed need not answer, unless the disk names it.
- A start with no majority counts on exactly a majority running, so it takes back everyone's.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Iterable, Mapping, Set

import msgspec
from msgspec import Struct

from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.admission import SupervisorReport
from stoker.ledger.supervisor.etcd_process import MemberSetting
from stoker.system.durable import durable_file

_ROOM_BYTES = 1 << 10


class WitnessedStop(Struct):
    nonce: str
    witnesses: list[str]


class Witnesses:
    def __init__(self, setting: MemberSetting) -> None:
        ledger, member, self._folder, self._tls, _ = setting
        self._name = member.name
        self._peers = {each.name: each for each in ledger.members if each != member}
        self._needed = len(ledger.members) // 2
        self._file = self._folder.data / "stop"
        self._room = self._folder.path / "reserved"
        self._told: WitnessedStop | None = None
        """What the file is to hold, in case the disk did not take it."""

    def reserve_room(self) -> None:
        """Reserve room for the record of the next stop, which a full disk may cause."""
        with contextlib.suppress(OSError):
            self._room.touch(0o600)
            self._room.write_bytes(secrets.token_bytes(_ROOM_BYTES))

    async def tell(self, digest: str) -> None:
        """Of a log that holds all that this member ever confirmed. Failure only costs the proof."""
        nonce = secrets.token_hex(16)
        told = (
            reports.leave_token(peer, self._tls, self._name, nonce + digest)
            for peer in self._peers.values()
        )
        keeping = zip(self._peers, await asyncio.gather(*told), strict=True)
        witnesses = [name for name, keeps in keeping if keeps][: self._needed]
        self._told = WitnessedStop(nonce, witnesses)
        with contextlib.suppress(OSError), durable_file(self._file, self._room) as file:
            file.write(msgspec.json.encode(self._told))

    def at_hand(self, gathered: Mapping[str, SupervisorReport | None]) -> WitnessedStop | None:
        """The member's last stop, if all of its witnesses run."""
        if (stop := self._last_stop()) is None:
            return None
        running = {name for name in self._peers if (each := gathered[name]) and each.running}
        return stop if len(running.intersection(stop.witnesses)) == self._needed > 0 else None

    async def vouch(self, stop: WitnessedStop) -> bool:
        """Whether the member may start now. This spends the proof."""
        digest = await asyncio.to_thread(self._folder.digest_log)
        tokens = await self._take(stop.witnesses, self._name)
        if None not in tokens:
            self._forget()
        return set(tokens) == {stop.nonce + digest}

    async def spend(self) -> bool:
        """Whether the disk's own witnesses have vouched for it, so that no other need answer."""
        stop = self._last_stop()
        return bool(stop and len(stop.witnesses) == self._needed > 0 and await self.vouch(stop))

    async def retract(self) -> bool:
        """Take back what this supervisor has told. False if one of those witnesses is silent."""
        if self._told and None in await self._take(self._told.witnesses, self._name):
            return False
        self._forget()
        return True

    async def dismiss(self, whose: str, unseated: Set[str] = frozenset()) -> None:
        """Take back a member's tokens, or those of `EVERYONE`. Raises `LedgerUnavailable`."""
        tokens = await self._take(self._peers, whose)
        silent = [name for name, token in zip(self._peers, tokens, strict=True) if token is None]
        named = stop.witnesses if (stop := self._last_stop()) else []
        silent = [name for name in silent if name in named or name not in unseated]
        if silent and len(silent) >= self._needed:
            raise LedgerUnavailable(f"the supervisor of {', '.join(silent)} does not answer")
        self._forget()

    def _forget(self) -> None:
        self._told = None
        with contextlib.suppress(OSError):
            self._file.unlink()

    def _last_stop(self) -> WitnessedStop | None:
        try:
            return self._told or msgspec.json.decode(self._file.read_bytes(), type=WitnessedStop)
        except (OSError, ValueError, msgspec.DecodeError):
            return None

    async def _take(self, witnesses: Iterable[str], whose: str) -> list[str | None]:
        asked = (reports.take_token(self._peers[name], self._tls, whose) for name in witnesses)
        return await asyncio.gather(*asked)
