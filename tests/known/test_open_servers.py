"""Bugs about model servers that are still open."""

from contextlib import suppress

import pytest

from stoker.cluster.admin import add_tenant
from stoker.errors import ConfigError
from tests.sandbox.test_tenants_apart import CLUSTER, app_in

HOSTED = """
[[nodes]]
name = "models"
role = "instances"
address = "127.0.0.1:7003"
instances = [{ name = "hosted", pool = "coder", url = "http://127.0.0.1:7004", engine = "openai" }]
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file does not say what it is")
def test_a_second_tenant_in_the_file_is_refused_beside_a_hosted_api(tmp_path):
    app_in(tmp_path)
    (file := tmp_path / "cluster.toml").write_text(CLUSTER + HOSTED)
    add_tenant(file, "first", False)
    with suppress(ConfigError):
        add_tenant(file, "second", False)
    assert "second" not in file.read_text()
