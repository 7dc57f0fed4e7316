"""A server's numbers are refused before they can reach the ledger."""

import pytest

from stoker.cluster.configuration.validation import check_instance
from stoker.config import InstanceConfig
from stoker.errors import ConfigError


@pytest.mark.parametrize(
    ("field", "number"),
    [("slots", 2**64), ("cache_tokens", 2**64), ("rank", 2**64), ("rank", -1), ("timeout_s", -1)],
)
def test_a_number_out_of_range_is_refused(field, number):
    with pytest.raises(ConfigError, match=field):
        check_instance(InstanceConfig(name="m", pool="p", url="http://m", **{field: number}))
