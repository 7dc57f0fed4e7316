"""Sessions share a layer's bytes through links, and each deletes only its own names."""

import asyncio
import errno
import os
from itertools import count

import pytest

from stoker.blobs.interface import KEEP_S, BlobMissing
from stoker.blobs.local import FolderBlobs
from stoker.blobs.memory import MemoryBlobs
from stoker.blobs.names import body_of, layer_prefix, name_blob, name_link
from stoker.sim.disk import SimDisk
from tests.blobs.test_store import simulated
from tests.blobs.trial import Rig

DATA = bytes(range(256)) * 40
ORIGIN = name_blob(0, layer_prefix("origin", 1, 7) + "0", DATA)
SERIALS = count()


def links(number):
    return [name_link(n % 5, f"s{n}", 1, next(SERIALS), body_of(ORIGIN)) for n in range(number)]


def files(member):
    return len(set(map(member.disk.identity, member.disk.scan())))


async def shared(number):
    store = (rig := Rig()).client().blobs
    await store.put({ORIGIN: DATA})
    await asyncio.sleep(1)
    await store.link(names := links(number))
    await asyncio.sleep(1)
    return rig, store, names


async def a_body_lasts_until_its_last_name_is_deleted(store, erased):
    await store.put({ORIGIN: DATA})
    await store.link(names := links(20))
    await store.link(names[:2])
    await store.put(again := dict.fromkeys(links(3), DATA))  # as a restore does
    await erased()
    assert (await store.space()).used_bytes == len(DATA)
    await store.delete([ORIGIN, *names[1:], *again])
    await erased()
    assert await store.get([ORIGIN, f"9/{body_of(ORIGIN)}", names[0]]) == [DATA] * 3
    assert await store.list([f"{n}/" for n in range(5)]) == names[:1]
    assert await store.peek(ORIGIN, [(1, 4), (10_000, 99_999)]) == [DATA[1:4], DATA[10_000:]]
    await store.delete(names[:1])
    await erased()
    assert (await store.space()).used_bytes == 0 and not await store.peek(ORIGIN, [(0, 1)])
    with pytest.raises(BlobMissing):
        await store.link(links(1))


@simulated
async def test_members_keep_a_body_until_its_last_name_is_deleted():
    store = (rig := Rig()).client().blobs
    await a_body_lasts_until_its_last_name_is_deleted(store, lambda: asyncio.sleep(KEEP_S + 20))
    assert [files(member) for member in rig.members] == [0, 0, 0]


@pytest.mark.parametrize("kind", ["folder", "memory"])
async def test_a_lone_store_keeps_a_body_until_its_last_name_is_deleted(kind, tmp_path):
    store = FolderBlobs(tmp_path / "blobs", "") if kind == "folder" else MemoryBlobs()
    await a_body_lasts_until_its_last_name_is_deleted(store, lambda: asyncio.sleep(0))
    assert not [names for _, _, names in os.walk(tmp_path) if names]


async def test_a_file_with_all_the_links_that_it_may_have_is_copied_once(tmp_path, monkeypatch):
    def link(path, to, real=os.link):
        if os.stat(path).st_nlink >= 10:
            raise OSError(errno.EMLINK, "Too many links")
        real(path, to)

    monkeypatch.setattr(os, "link", link)
    await (store := FolderBlobs(tmp_path, "")).put({ORIGIN: DATA})
    await store.link(names := links(25))
    assert len({os.stat(tmp_path / name).st_ino for name in names}) == 3


@simulated
async def test_an_empty_member_copies_a_body_once():
    rig, store, names = await shared(300)
    with (member := rig.members[0]).stopped():
        member.disk = SimDisk()
    await store.await_copies()
    assert sorted(member.disk.scan()) == sorted([ORIGIN, *names]) and files(member) == 1
    assert (await store.members())[member.name].copied == 1


@simulated
async def test_a_rotten_body_is_not_linked_and_is_mended_as_one_file():
    rig, store, names = await shared(50)
    for member in rig.members[:2]:
        member.disk._file(ORIGIN).data = bytes(len(DATA))
        member.store.forget_checks()
    await store.link(new := links(1))
    assert sum(each.disk.after_any_power_cut(new[0]) == DATA for each in rig.members) >= 2
    await store.await_copies()
    for member in rig.members:
        assert {member.disk.read(name) for name in [ORIGIN, *names, *new]} == {DATA}
        assert files(member) == 1


@simulated
async def test_a_link_is_on_a_majority_even_if_its_body_was_not():
    store = (rig := Rig()).client().blobs
    rig.members[0].store.write({ORIGIN: DATA})
    await store.link(new := links(1))
    assert sum(each.disk.after_any_power_cut(new[0]) == DATA for each in rig.members) >= 2
