"""Commands refuse a file whose model servers would not serve as they are meant to."""

from functools import partial

import pytest

from stoker.cluster import admin
from stoker.cluster.configuration.configfile import write_config
from stoker.cluster.configuration.starter import spread
from stoker.cluster.configuration.validation import check_listed_once
from stoker.config import InstanceConfig, NodeConfig
from stoker.errors import ConfigError

URLS = {"a": "http://127.0.0.1:8000", "b": "http://127.0.0.1:8000/v1"}


def test_one_server_may_not_be_listed_twice_in_a_pool(tmp_path):
    models = [InstanceConfig(name=it, pool="coder", url=url) for it, url in URLS.items()]
    machines = [f"127.0.0.{n}" for n in "123"]
    write_config(spread("app", machines, models), file := tmp_path / "cluster.toml", editable=True)
    for command in (
        partial(admin.check, file),
        partial(admin.initialise, tmp_path / "new/cluster.toml", "app", machines, models),
        partial(admin.initialise_cell, file, [f"127.0.0.{n}" for n in "456"], models),
    ):
        with pytest.raises(ConfigError, match=r"a(\.1)? and b(\.1)? are both"):
            command()


def test_each_machine_may_have_a_server_at_the_same_local_address():
    models = [InstanceConfig(name=it, pool="coder", url=url) for it, url in URLS.items()]
    config = spread("app", [f"10.0.0.{n}" for n in "123"], [])
    config.nodes += [
        NodeConfig(name=f"gpu{n}", role="instances", address=f"10.0.1.{n}:7500", instances=[it])
        for n, it in enumerate(models)
    ]
    check_listed_once(config)
    config.nodes[-1].address = "10.0.1.0:7501"
    with pytest.raises(ConfigError, match="a and b are both"):
        check_listed_once(config)
