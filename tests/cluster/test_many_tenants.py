"""What the ledger records of a file's tenants may outgrow any transaction."""

from hashlib import sha256

from msgspec.structs import replace

from stoker.cluster.data.admission import copy_facts
from stoker.cluster.data.backup import back_up, restore
from stoker.cluster.data.served_with import ServedWith, read_evidence, record_served_with
from stoker.cluster.data.shape import check_shape
from stoker.config import TenantConfig
from stoker.host.storage.privacy import record_private
from stoker.ledger.memory import MemoryLedger
from tests.cluster.test_backup import EIGHT, fresh


def with_tenants(count):
    digests = (sha256(b"%d" % n).hexdigest() for n in range(count))
    tenants = {2 * it: TenantConfig(token_sha256=it, private_cache=True) for it in digests}
    return replace(EIGHT, tenants=tenants)


async def test_they_are_recorded_replaced_restored_and_copied_to_a_new_cell(tmp_path):
    await check_shape(ledgers := fresh(), 8)
    keys = []
    for config in map(with_tenants, (9000, 9001)):
        for ledger in ledgers:
            await record_served_with(ledger, config, serves_clients=True)
            await record_private(ledger, config)
        keys.append(len(ledgers[0].items))
    assert keys[0] == keys[1]
    await back_up(ledgers, 8, tmp_path / "backup")
    await restore(restored := fresh(), EIGHT, tmp_path / "backup")
    await copy_facts(restored[0], added := MemoryLedger(), 2)
    for ledger in (*restored, added):
        assert ServedWith.read(await read_evidence(ledger)).tenants == config.tenants
        assert await record_private(ledger, EIGHT) == config.tenants.keys()
