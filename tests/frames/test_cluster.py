"""The log in frames, on real hosts and members."""

import re
import shutil
from functools import partial

import aiohttp
import pytest
from msgspec.structs import replace

from stoker.cluster import members
from stoker.cluster.configuration.layout import plan
from stoker.cluster.data import backup
from stoker.cluster.data.lost_frames import give_up_lost_frames
from stoker.cluster.data.sessions import live_sessions
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.ledger.frame_keys import FRAME_KEYS
from tests.frames.cells import HOSTS, SESSIONS, SHARDS, A, B, C, all_run, frame_server
from tests.ledger.conftest import Members


async def restart_hosts(cluster, frame_log):
    cluster.config.frame_log = frame_log
    for host in HOSTS:
        cluster.crash(host)
        await cluster.bring_up(host)


async def test_a_cell_goes_from_keys_to_frames_and_back_and_its_backup_is_whole(start, tmp_path):
    tallies = await start(frame_log=False, secure=True)
    cluster = tallies.cluster
    await tallies.add(3)
    assert not await tallies.keys(FRAME_KEYS) and not frame_server(cluster, A)
    async with tallies.busy():
        await restart_hosts(cluster, frame_log=True)
    await tallies.add_until_framed()

    await backup.back_up([cluster.client], SHARDS, tmp_path / "backup")
    saved = backup.load(tmp_path / "backup")[1]
    assert not saved.scan(FRAME_KEYS)
    counts = [each.history.event_count for each in live_sessions(saved, SHARDS)]
    assert counts == [tallies.count] * SESSIONS

    async with tallies.busy():
        await restart_hosts(cluster, frame_log=False)
    await tallies.add()


async def test_frames_outlast_every_disk_that_first_held_them(start, until):
    tallies = await start(frame_log=True)
    cluster = tallies.cluster
    await tallies.add_until_framed()
    cluster.crash(*HOSTS)  # So nothing compacts.
    for name in A, B, C:
        await until(partial(all_run, cluster))
        cluster.crash(name)
        if name == C:
            shutil.rmtree(cluster.data / name / "frames")
        else:
            cluster.wipe(name)
        await cluster.bring_up(name)
    await until(partial(all_run, cluster))
    cluster.crash(A)
    frame_server(cluster, B).suspend()
    await cluster.bring_up(*HOSTS)
    await tallies.add(2)  # As keys, since only one frame server answers.

    async def warns():
        await tallies.add()
        return "went to etcd as keys" in str(await tallies.client.stats())

    await until(warns)


async def test_a_survivor_that_lacks_frames_waits_until_they_are_given_up(start, until):
    tallies = await start(frame_log=True)
    cluster = tallies.cluster
    await tallies.add_until_framed()
    await until(partial(all_run, cluster))
    cluster.crash(C)
    await cluster.bring_up(C)
    await until(partial(all_run, cluster))  # It has all the frames so far.
    frame_server(cluster, C).suspend()
    kept = tallies.count
    await tallies.add_until_framed()
    await cluster.copy_of(C)
    cluster.crash(*HOSTS, A, B, C)

    members.force_start(cluster.config, C, alone=True)
    await cluster.bring_up(C)
    await cluster.renew_client()
    cluster.start(*HOSTS)
    log = cluster.data / "logs/host-0.log", cluster.data / "logs/host-1.log"
    await until(lambda: any("give-up-frames" in each.read_text() for each in log))
    with pytest.raises(ConfigError, match="must be stopped first"):
        await give_up_lost_frames(cluster.config, 0)
    cluster.crash(*HOSTS)
    assert "Cut the logs" in await give_up_lost_frames(cluster.config, 0)
    assert "nothing was changed" in await give_up_lost_frames(cluster.config, 0)

    await cluster.bring_up(*HOSTS)
    possible = {tallies.total(count) for count in range(kept, tallies.count + 1)}
    for n in range(SESSIONS):
        await (session := tallies.client.session(f"s{n}")).send(0)
        assert await session.result(int) in possible


async def test_frames_outlast_a_member_that_is_lost_and_replaced_under_another_name(start, until):
    tallies = await start(frame_log=True)
    cluster = tallies.cluster
    await tallies.add_until_framed()
    await until(partial(all_run, cluster))
    cluster.crash(*HOSTS, C)  # So nothing compacts.
    frame_server(cluster, B).kill()  # The next one cannot compare its frames with the lost member.
    elsewhere = plan(ClusterConfig(app="unused")).ledgers[0].members[2]
    cluster.config.ledgers[0].members[2] = replace(elsewhere, name="new")
    await cluster.renew_client()
    cluster.start("new")
    assert "Removed" in await members.replace(cluster.config, "new")
    for name in A, B:
        cluster.crash(name)
        await cluster.bring_up(name)
    await until(partial(all_run, cluster))
    cluster.crash(A)
    shutil.rmtree(cluster.data / A / "frames")
    await cluster.bring_up(A)
    cluster.crash(B)
    await cluster.bring_up(*HOSTS)
    await tallies.add()


async def test_the_metrics_show_each_frame_server(start):
    tallies = await start(frame_log=True)
    await tallies.add_until_framed()
    async with aiohttp.request("GET", f"{tallies.cluster.urls[0]}/metrics/cluster") as response:
        text = await response.text()
    for name in "used_bytes", "appended_total", "syncs_total", "sync_seconds_total", "has_room":
        values = re.findall(rf"(?m)^stoker_frames_{name}{{.*}} (\S+)$", text)
        assert len(values) == 3 and all(map(float, values)), name


async def test_frame_servers_start_before_any_host_asks(etcd, tmp_path, until):
    config = plan(ClusterConfig(app="unused", data=str(tmp_path), frame_log=True))
    cluster = Members(config)
    try:
        await cluster.bring_up()
        await until(lambda: all(frame_server(cluster, name) for name in cluster.members))
    finally:
        await cluster.client.close()
        cluster.crash(*cluster.members)
