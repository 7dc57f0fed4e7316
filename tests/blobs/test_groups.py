"""Small writes share syncs, and a member that catches up copies from every peer."""

import asyncio
import threading
from collections import Counter

from stoker.blobs.messages import Get, PutBlob
from stoker.blobs.store import Store
from stoker.sim.disk import SimDisk
from tests.blobs.test_store import simulated, stored
from tests.blobs.trial import Rig


@simulated
async def test_writes_that_wait_go_together_and_a_bad_one_fails_alone():
    rig, sizes = Rig(), []
    store, server = rig.members[0].store, rig.members[0].server
    write = store.write
    store.write = lambda blobs, *rest: sizes.append(len(blobs)) or write(blobs, *rest)
    for spoiled in (), (20,):
        sent = [rig.blob() for _ in range(40)]
        for number in spoiled:
            sent[number] = dict.fromkeys(sent[number], b"other bytes")
        answers = await asyncio.gather(*(server.answer(PutBlob(blobs=each)) for each in sent))
        assert tuple(number for number, each in enumerate(answers) if each.error) == spoiled
        assert sorted(sizes[:3]) == [1, 1, 38]
        for blobs, answer in zip(sent, answers, strict=True):
            ((name, data),) = blobs.items()
            assert rig.members[0].disk.after_any_power_cut(name) == (None if answer.error else data)


@simulated
async def test_an_empty_member_copies_each_blob_once_from_all_peers_and_newest_first(monkeypatch):
    monkeypatch.setattr("stoker.blobs.store._GENERATION_WRITES", 100)
    rig, served = Rig(), Counter()
    await stored(rig, *[10] * 3000)
    store, newest = await stored(rig, *[10] * 100)

    def counting(member, answer):
        async def counted(request):
            served[member.name] += len(request.names) if isinstance(request, Get) else 0
            return await answer(request)

        return counted

    for member in rig.members[1:]:
        member.server.answer = counting(member, member.server.answer)
    with (empty := rig.members[0]).stopped():
        empty.disk = SimDisk()
    while len(empty.store) < 1000:  # noqa: ASYNC110
        await asyncio.sleep(0.0001)
    assert all(name in empty.store for name in newest) and len(empty.store) < 2000
    while not (await store.members())[empty.name].caught_up:  # noqa: ASYNC110
        await asyncio.sleep(0.1)
    copied = (await store.members())[empty.name].copied
    assert len(empty.store) == 3100 and copied < 3500 and min(served.values()) > 1000


@simulated
async def test_an_erasure_that_waits_for_the_disk_holds_up_no_other_write():
    rig, disk, began, may_end = Rig(), SimDisk(), threading.Event(), threading.Event()
    store, remove = Store(disk, 0), disk.remove
    store.write(old := rig.blob())
    store.delete(old, 0.0)
    new = next(
        blob
        for blob in iter(rig.blob, None)
        if store._file_lock(*blob) is not store._file_lock(*old)
    )

    def slow_remove(path):
        if path in old:
            began.set()
            assert may_end.wait(60)
        remove(path)

    disk.remove = slow_remove
    (erasing := threading.Thread(target=store.erase, args=(0.0,))).start()
    began.wait()
    store.write(new)
    assert erasing.is_alive()
    may_end.set()
    erasing.join()
    assert [*disk.scan()] == store.names() == [*new]


@simulated
async def test_two_members_that_have_restarted_do_not_copy_each_others_garbage():
    rig = Rig()
    (first, second, _), (store, kept) = rig.members, await stored(rig, *[10] * 100)
    _, garbage = await stored(rig, *[10] * 200)
    await store.delete([*garbage])
    with first.stopped():  # It forgets the deletion, and still has the files.
        pass
    with second.stopped():
        second.disk = SimDisk()
    await asyncio.sleep(5)
    assert (await store.members())[second.name].caught_up
    assert set(second.store.names()) == set(kept)


@simulated
async def test_a_member_whose_disk_is_slow_queues_a_bounded_amount(monkeypatch):
    monkeypatch.setattr("stoker.blobs.server._BACKLOG_BYTES_MAX", 1000)
    rig, answers = Rig(), []
    (member := rig.members[0]).slow_s = 10_000
    for _ in range(300):
        answers.append(asyncio.create_task(member.server.answer(PutBlob(blobs=rig.blob()))))
        await asyncio.sleep(0.1)
    assert 45 < sum(not each.done() for each in answers) < 55
    assert {each.result().error for each in answers[60:]} == {"its disk is too slow"}
