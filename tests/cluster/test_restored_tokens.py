"""A restore does not bring back a token or a promotion that has ended."""

import asyncio
from functools import partial
from hashlib import sha256
from pathlib import Path
from unittest.mock import Mock

import aiohttp
import pytest
from msgspec.structs import replace

from stoker.client import AsyncClient
from stoker.cluster import admin
from stoker.cluster.configuration.layout import free_port
from stoker.cluster.data import backup, notes
from stoker.cluster.data.joining import join, start_afresh
from stoker.cluster.data.rights import recall_rights
from stoker.cluster.nodes.node import run_nodes
from stoker.config import ClusterConfig, NodeConfig, TenantConfig
from stoker.errors import Conflict
from stoker.ledger.memory import MemoryLedger
from stoker.ledger.tentative import TENTATIVE, TentativeChange
from stoker.membership import Membership
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry
from stoker.settings import Tenants
from tests.host.rig import reach

OLD, NEW = "a" * 64, "b" * 64
CHANGES = {
    "revoked": ({"acme/token_sha256": ""}, {}, True),
    "replaced": ({"acme/token_sha256": NEW}, {NEW: "acme"}, True),
    "removed": ({"acme/token_sha256": None, "acme/operator": None}, {}, False),
    "demoted": ({"acme/operator": False}, {OLD: "acme"}, False),
    "another added": ({"late/token_sha256": NEW}, {OLD: "acme"}, True),
}


async def change(ledger, settings):
    for name, value in settings.items():
        encoded = None if value is None else stored.encode(value)
        await Membership(ledger, "test").settings.change(f"tenant/{name}", encoded)


async def run_host(config, ledger, host="host"):
    """Return the tenants that a host starts with, once it has saved its note."""
    note = await recall_rights(config, host, ledger)
    await (membership := Membership(ledger, "")).refresh()
    note.follow(tenants := Tenants(config.tenants))
    saving = asyncio.create_task(note.keep_saving())
    tenants.follow(membership.settings)

    async def is_saved():
        return (await recall_rights(config, host, ledger)).entries == note.entries

    await reach(is_saved)
    saving.cancel()
    return tenants


async def backed_up(folder: Path, hosts=("host",), **tenants):
    nodes = [NodeConfig(name=name, role="host", address=f"{name}:1") for name in hosts]
    config = ClusterConfig(app="", shards=1, data=str(folder), tenants=tenants, nodes=nodes)
    for name in hosts:
        (folder / name).mkdir(exist_ok=True)
    await start_afresh(config, ledger := MemoryLedger())
    if not tenants:
        await change(ledger, {"acme/token_sha256": OLD, "acme/operator": True})
    await backup.back_up([ledger], 1, folder / "saved")
    return config, ledger


async def restored(config, starts=("host",)):
    await backup.restore([ledger := MemoryLedger()], config, Path(config.data, "saved"))
    return [await run_host(config, ledger, name) for name in starts][-1]


@pytest.mark.parametrize("in_file", [False, True])
@pytest.mark.parametrize("kind", CHANGES)
async def test_what_ended_after_the_backup_stays_ended(kind, in_file, tmp_path):
    settings, tokens, is_operator = CHANGES[kind]
    tenants = {"acme": TenantConfig(token_sha256=OLD, operator=True)} if in_file else {}
    config, ledger = await backed_up(tmp_path, **tenants)
    await run_host(config, ledger)
    await change(ledger, settings)
    await run_host(config, ledger)
    after = await restored(config)
    assert (after.by_digest, after["acme"].operator) == (tokens, is_operator)


async def test_a_removed_tenant_stays_removed_through_a_plain_restart(tmp_path):
    config, ledger = await backed_up(tmp_path)
    await change(ledger, CHANGES["removed"][0] | {"other/weight": 2})
    await run_host(config, ledger)
    assert list(await run_host(config, ledger)) == ["other"]


async def test_the_backup_of_another_cluster_keeps_its_tokens(tmp_path):
    await backed_up(tmp_path)
    (tmp_path / "saved").rename(tmp_path / "first")
    config, ledger = await backed_up(tmp_path)
    await change(ledger, CHANGES["revoked"][0])
    await run_host(config, ledger)
    (tmp_path / "first").rename(tmp_path / "saved")
    assert (await restored(config)).disabled == {OLD: "acme"}


async def test_an_older_backup_in_between_makes_a_host_forget_nothing(tmp_path):
    config, ledger = await backed_up(tmp_path)
    for token, name in (("", "saved"), (NEW, "later")):
        await change(ledger, {"acme/token_sha256": token})
        await backup.back_up([ledger], 1, tmp_path / name)
    await change(ledger, CHANGES["revoked"][0])
    await run_host(config, ledger)
    await restored(config)
    (tmp_path / "later").rename(tmp_path / "saved")
    assert not (await restored(config)).by_digest


def test_a_change_that_turns_out_not_to_stand_leaves_the_note():
    key, by = "tenant/acme/token_sha256", "tenant/boss/token_sha256"
    sound, void = (TableEntry(at_us, stored.encode(it)) for at_us, it in ((1, OLD), (5, NEW)))
    made = TentativeChange({by: TableEntry(1, stored.encode("c"))}, {key: sound}, {key: void.value})
    (tenants := Tenants({})).hear({key: void, TENTATIVE: TableEntry(5, stored.encode(made))})
    assert (noted := tenants.rights_since({})) == {key: void}
    tenants.hear({by: TableEntry(3, stored.encode(""))})
    assert tenants.rights_since(noted)[key] == sound


@pytest.mark.parametrize("in_file", [False, True])
async def test_with_no_note_tokens_stay_disabled_through_restarts_and_restores(tmp_path, in_file):
    tenants = {"acme": TenantConfig(token_sha256=OLD, token_made_at=2**33)} if in_file else {}
    config, _ = await backed_up(tmp_path, **tenants)
    for _ in range(2):
        after = await restored(config, ["host", "host"])
        assert (after.by_digest, after.disabled) == ({}, {OLD: "acme"})


async def test_only_every_host_s_note_proves_that_a_token_was_not_revoked(tmp_path):
    config, ledger = await backed_up(tmp_path, ["host", "other"])
    await change(ledger, {"acme/token_sha256": NEW})
    await run_host(config, ledger)
    await run_host(config, ledger, "other")
    assert (await restored(config, ["host", "other"])).by_digest == {NEW: "acme"}
    await change(ledger, {"acme/token_sha256": ""})
    await run_host(config, ledger, "other")
    assert not (await restored(config)).by_digest
    assert not (await restored(replace(config, nodes=config.nodes[:1]))).by_digest
    after = await restored(config, ["host", "other"])
    assert (after.hold, after.by_digest) == (None, {})


@pytest.mark.parametrize("joined_before_the_backup", [False, True])
async def test_notes_prove_nothing_once_a_host_has_joined(tmp_path, joined_before_the_backup):
    """It may have been alone in seeing a revocation."""
    config, ledger = await backed_up(tmp_path)
    await run_host(config, ledger)
    assert (await restored(config)).by_digest == {OLD: "acme"}
    pod = NodeConfig(name="pod", role="host", address=f"127.0.0.1:{free_port()}")
    its_config = replace(config, nodes=[*config.nodes, pod], allow_open=True)
    await join(its_config, [pod], [ledger], {}, is_newcomer=True)
    if joined_before_the_backup:
        await backup.back_up([ledger], 1, tmp_path / "saved")
    else:
        await run_host(config, ledger)
    assert not (await restored(config)).by_digest


async def test_a_note_that_could_not_be_saved_proves_nothing(tmp_path, monkeypatch):
    config, ledger = await backed_up(tmp_path)
    tenants = await run_host(config, ledger)
    monkeypatch.setattr(notes, "durable_file", Mock(side_effect=OSError(28, "No space")))
    tenants.hear({"tenant/acme/token_sha256": TableEntry(2**60, stored.encode(""))})
    await tenants.save_note()
    monkeypatch.undo()
    assert not (await restored(config)).by_digest


async def test_an_operator_sorts_out_the_tokens_with_the_one_that_was_printed(tmp_path):
    (tmp_path / "app.py").write_text("import stoker\napp = stoker.App('a')\n")
    names = "boss", "gone", "one", "rest"
    tenants = {
        name: TenantConfig(token_sha256=sha256(name.encode()).hexdigest(), operator=name == "boss")
        for name in names
    }
    config, _ = await backed_up(tmp_path, **tenants)
    url = "http://" + (http := f"127.0.0.1:{free_port()}")
    host = NodeConfig(name="new", role="host", address=f"127.0.0.1:{free_port()}", http=http)
    config = replace(config, app=str(tmp_path / "app.py"), nodes=[host], hide_node_files=False)
    for _ in range(2):  # The first may have been cut short before it printed its token.
        printed = (
            (await admin.restore_backup(config, tmp_path / "saved")).split("TOKEN=")[1].split()[0]
        )

    async def accepted(*tokens):
        async with aiohttp.ClientSession() as session:
            asked = partial(session.get, f"{url}/v1/sessions")
            return [it for it in tokens if (await asked(headers={"X-Api-Key": it})).status == 200]

    running = asyncio.create_task(run_nodes(config, [host], (ready := asyncio.Event()).set))
    try:
        await asyncio.wait_for(ready.wait(), 120)
        async with AsyncClient(url, token=printed) as client:
            assert await accepted(*names) == []
            assert all(each.token_disabled for each in await client.tenants())
            with pytest.raises(Conflict, match="only operator"):
                await client.revoke_token("boss")
            await client.revoke_token("gone")
            await client.enable_tokens("one")
            late = await client.issue_token("late")
            assert await accepted(*names, late) == ["one", late]
            await client.enable_tokens()
            assert await accepted(*names) == ["boss", "one", "rest"]
            boss = await client.issue_token("boss")
            assert await accepted(printed, "boss", boss) == [boss]
    finally:
        running.cancel()
        await asyncio.wait([running])
