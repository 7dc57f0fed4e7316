"""A restore does not bring back a token or a promotion that a host has seen end."""

import asyncio
from pathlib import Path

import pytest

from stoker.cluster.data import backup
from stoker.cluster.data.joining import start_afresh
from stoker.cluster.data.rights import recall_rights
from stoker.config import ClusterConfig, TenantConfig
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


async def run_host(config, ledger):
    """Return the tenants that a host starts with, once it has saved its note."""
    note = await recall_rights(config, "host", ledger)
    await (membership := Membership(ledger, "")).refresh()
    note.follow(tenants := Tenants(config.tenants))
    saving = asyncio.create_task(note.keep_saving())
    tenants.follow(membership.settings)

    async def is_saved():
        return (await recall_rights(config, "host", ledger)).entries == note.entries

    await reach(is_saved)
    saving.cancel()
    return tenants


async def backed_up(folder: Path, **tenants):
    config = ClusterConfig(app="", shards=1, data=str(folder), tenants=tenants)
    (folder / "host").mkdir(exist_ok=True)
    await start_afresh(config, ledger := MemoryLedger())
    if not tenants:
        await change(ledger, {"acme/token_sha256": OLD, "acme/operator": True})
    await backup.back_up([ledger], 1, folder / "saved")
    return config, ledger


async def restored(config):
    await backup.restore([ledger := MemoryLedger()], config, Path(config.data, "saved"))
    return await run_host(config, ledger)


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
    assert (await restored(config)).by_digest == {OLD: "acme"}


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
