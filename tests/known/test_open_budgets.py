"""Bugs about budgets that are still open."""

from datetime import date

import pytest

from stoker.config import TenantConfig
from stoker.errors import Unavailable
from stoker.host.operations.budgets import Budgets
from stoker.settings import Tenants


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes no totals for no spending")
async def test_a_host_that_has_read_no_totals_lets_no_request_past_a_budget():
    async def read_month(name):
        raise Unavailable("the ledger has no majority")

    tenants = Tenants({"a": TenantConfig(tokens_per_day=1)})
    budgets = Budgets(tenants, read_month, date.today, has_ledger=lambda: False)
    try:
        refusal = await budgets.refusal("a")
    except Unavailable as error:
        refusal = str(error)
    assert refusal
