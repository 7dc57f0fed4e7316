import pytest

from stoker.config import InstanceConfig
from stoker.engines.addresses import locate
from stoker.errors import ConfigError


@pytest.mark.parametrize("host", ["gpu-7..localhost", ".localhost", "a" * 64 + ".localhost"])
def test_a_name_that_no_resolver_would_take_is_refused(host):
    with pytest.raises(ConfigError, match="url must be like"):
        locate(InstanceConfig(name="m", pool="model", url=f"http://{host}:8000"))
