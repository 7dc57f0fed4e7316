"""A command or a client acts on what it was told to, and an empty name is not taken for none."""

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from stoker.cli.connection import _read_hosts
from stoker.cli.main import main
from stoker.client import Client
from stoker.cluster.configuration.configfile import write_config
from stoker.cluster.configuration.layout import free_port
from stoker.errors import BadRequest
from tests.api.rig import running_aside


@pytest.fixture(scope="module")
def rig():
    with running_aside() as rig:
        yield rig


def test_an_empty_tenant_or_state_is_refused(rig):
    with pytest.raises(BadRequest, match="tenant"):
        Client(rig.url, tenant="").close()
    with Client(rig.url, tenant="ann") as client:
        for call in (
            lambda: client.session("s", tenant=""),
            lambda: client.open("same", tenant=""),
            lambda: client.list(tenant=""),
            lambda: client.list(state=""),
        ):
            with pytest.raises(BadRequest):
                call()


@pytest.mark.parametrize(
    ("args", "env", "cause"),
    [
        (["start", "same", "--id", ""], {}, "session id"),
        (["list", "--tenant", ""], {}, "tenant"),
        (["list", "--url", ""], {}, "at least one host"),
        (["list"], {"STOKER_URL": ""}, "STOKER_URL is empty"),
        (["list"], {"STOKER_URL": None, "STOKER_CONFIG": ""}, "STOKER_CONFIG is empty"),
    ],
)
def test_an_empty_option_is_refused(rig, monkeypatch, tmp_path, args, env, cause):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("stoker.cli.connection.DEFAULT_URL", rig.url)
    result = CliRunner().invoke(main, args, env={"STOKER_URL": rig.url, **env})
    assert result.exit_code
    assert cause in result.stderr


@pytest.mark.parametrize("args", [["start", "same"], ["send", "s", "hello"]])
def test_a_change_that_was_not_served_says_how_to_repeat_it(args):
    nowhere = ["--url", f"127.0.0.1:{free_port()}", "--timeout", "0"]
    assert "give --id " in CliRunner().invoke(main, [*args, *nowhere]).stderr


@pytest.mark.parametrize(
    ("http", "address", "url"),
    [
        ("0.0.0.0:7420", "10.0.0.5:7421", "http://10.0.0.5:7420"),
        ("[::]:7420", "[fd00::5]:7421", "http://[fd00::5]:7420"),
        ("front.example:7420", "10.0.0.5:7421", "http://front.example:7420"),
    ],
)
def test_a_host_on_every_interface_is_dialled_at_its_address(rig, tmp_path, http, address, url):
    node = replace(rig.ctx.node, http=http, address=address)
    write_config(replace(rig.ctx.cluster, nodes=[node]), tmp_path / "cluster.toml")
    assert _read_hosts(tmp_path / "cluster.toml")[0] == url
