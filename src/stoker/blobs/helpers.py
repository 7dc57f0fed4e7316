"""Helper processes that make a busy blob server's system calls. See journal/blob-groups.md.

A thread gives up the interpreter's lock at each call, and a file takes nine. Beside an event loop
that decrypts, handing that lock over costs more than the calls do. A helper has its own.
"""

import errno
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from stoker.blobs.batch import FileBatches, Survey
from stoker.blobs.files import DiskFiles
from stoker.system.parent_death import dying_with_parent

HELPERS_MAX = 6
"""While all are busy, as on a disk that hangs, a thread does its own work."""
FILES_MIN = 8
"""Fewer are not worth the journey, so a quiet server starts no helper."""
IDLE_S = 60.0
SURVEYED_ALONE = 20_000
"""Files. The helpers survey the rest, since a million on a cold disk would take a minute."""
_FOLDERS_A_PART = 16
_SIZE_BYTES = 8


def _send(channel: socket.socket, value: object) -> None:
    data = msgspec.msgpack.encode(value)
    channel.sendall(len(data).to_bytes(_SIZE_BYTES))
    channel.sendall(data)


def _receive(channel: socket.socket) -> Any:
    return msgspec.msgpack.decode(_read(channel, int.from_bytes(_read(channel, _SIZE_BYTES))))


def _read(channel: socket.socket, size: int) -> bytes:
    """Nearly always in one system call."""
    data = b""
    while len(data) < size:
        if not (more := channel.recv(size - len(data), socket.MSG_WAITALL)):
            raise ConnectionResetError(errno.ECONNRESET, "a helper of the blob server has ended")
        data += more
    return data


class _Helper:
    def __init__(self, root: Path) -> None:
        """The thread that starts it must last, as those of the event loop's pool do."""
        self.channel, theirs = socket.socketpair()
        self.used_s = 0.0
        with theirs:
            command = dying_with_parent([sys.executable, "-P", "-m", __name__, str(root)])
            self._process = subprocess.Popen(command, stdin=theirs.fileno())

    def close(self) -> None:
        self.channel.close()
        self._process.kill()
        self._process.wait()


class _DiskBatches(FileBatches):
    def __init__(self, files: DiskFiles, root: Path) -> None:
        super().__init__(files)
        self._root = root

    def survey_folders(self, folders: Sequence[str]) -> Survey:
        listed = ((folder, os.listdir(self._root / folder)) for folder in folders)
        return self._surveyed(f"{folder}/{name}" for folder, names in listed for name in names)


class HelpedBatches(_DiskBatches):
    """Calls may come from several threads."""

    def __init__(self, files: DiskFiles, root: Path) -> None:
        super().__init__(files, root)
        self._idle: list[_Helper] = []
        """The one that was used last comes last."""
        self._lock = threading.Lock()
        self._places = threading.Semaphore(HELPERS_MAX)

    def survey(self) -> Iterator[Survey]:
        """It must be the only call that is under way."""
        folders, size = [each.name for each in self._root.glob("[0-9]*/")], _FOLDERS_A_PART
        parts, count = [folders[at : at + size] for at in range(0, len(folders), size)], 0
        while parts and count < SURVEYED_ALONE:
            yield (survey := self.survey_folders(parts.pop()))
            count += len(survey[0])
        try:
            with ThreadPoolExecutor(HELPERS_MAX) as threads:
                yield from threads.map(partial(self._run, "survey_folders"), parts)
        finally:
            self.close_idle(0)  # They end with those threads.

    def write_synced(self, contents: Mapping[str, bytes | str]) -> None:
        self._run("write_synced", contents)

    def sync_folders(self, folders: Sequence[str]) -> None:
        self._run("sync_folders", folders)

    def read_uncached(self, paths: Sequence[str]) -> dict[str, bytes]:
        return dict(self._run("read_uncached", paths))

    def close_idle(self, idle_s: float = IDLE_S) -> None:
        with self._lock:
            old = [each for each in self._idle if each.used_s <= time.monotonic() - idle_s]
            self._idle = [each for each in self._idle if each not in old]
        for helper in old:
            helper.close()

    def _run(self, step: str, files: Mapping[str, object] | Sequence[str]) -> Any:
        if len(files) < FILES_MIN or not self._places.acquire(blocking=False):
            return getattr(super(), step)(files)
        try:
            with self._lock:
                helper = self._idle.pop() if self._idle else None
            return self._ask(helper or _Helper(self._root), step, files)
        finally:
            self._places.release()

    def _ask(self, helper: _Helper, step: str, files: object) -> Any:
        """A helper that has failed is ended, which closes the files that it had not synced."""
        try:
            _send(helper.channel, (step, files))
            result, failure = _receive(helper.channel)
            if failure:
                raise OSError(*failure)
        except BaseException:
            helper.close()
            raise
        helper.used_s = time.monotonic()
        with self._lock:
            self._idle.append(helper)
        return result


def _serve(batches: FileBatches, channel: socket.socket) -> None:
    answer: tuple[object, object]
    while True:
        try:
            step, files = _receive(channel)
        except ConnectionError:
            return
        try:
            answer = getattr(batches, step)(files), None
        except OSError as error:
            answer = None, (error.errno, error.strerror)
        _send(channel, answer)


if __name__ == "__main__":
    _serve(_DiskBatches(DiskFiles(root := Path(sys.argv[1])), root), socket.socket(fileno=0))
