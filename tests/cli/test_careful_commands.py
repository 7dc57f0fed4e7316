"""Commands that write an operator's files refuse what would do harm, and say why."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

from stoker.cli.main import main
from stoker.cluster.configuration.configfile import read_config, write_config
from stoker.cluster.data.backup_file import creating
from stoker.errors import ConfigError

MACHINES = [f"127.0.0.{n}" for n in range(1, 7)]


def stoker(*words):
    return CliRunner().invoke(main, list(map(str, words)))


def init(path, *more):
    return stoker("init", "some.app", *MACHINES[:3], "--out", path, *more)


@pytest.fixture
def file(tmp_path):
    path = tmp_path / "cluster" / "cluster.toml"
    assert init(path).exit_code == 0
    return path


@pytest.mark.parametrize("flag", ["--api-key-env", "--model-name"])
def test_a_flag_that_is_given_twice_is_refused(file, tmp_path, flag):
    twice = flag, "A", f"{flag}=B"
    assert f"{flag} is given 2 times" in init(tmp_path / "other" / "c.toml", *twice).output
    assert f"{flag} is given 2" in stoker("cell", "init", file, *MACHINES[3:], *twice).output


def test_the_key_of_the_authority_is_never_replaced(file):
    key = (file.parent / "tls/ca.key").read_bytes()
    (file.parent / "tls/ca.crt").unlink()
    assert "cannot sign with" in stoker("certs", file).output
    assert (file.parent / "tls/ca.key").read_bytes() == key


def test_another_clusters_certificate_is_never_replaced(file):
    key = (file.parent / "tls/node.key").read_bytes()
    other = file.with_name("staging.toml")
    assert "another cluster's" in init(other).output
    assert (file.parent / "tls/node.key").read_bytes() == key and not other.exists()


def test_a_new_cell_does_not_turn_tls_on(file):
    (config := read_config(file)).tls = None
    write_config(config, file)
    assert stoker("cell", "init", file, *MACHINES[3:]).exit_code == 0
    assert read_config(file).tls is None


@pytest.mark.parametrize("name", ["cluster.toml", "tls/ca.key"])
def test_a_backup_replaces_no_other_kind_of_file(file, name):
    held = (path := file.parent / name).read_bytes()
    with pytest.raises(ConfigError, match="not a Stoker backup"), creating(path):
        pass
    assert path.read_bytes() == held


def test_a_backup_replaces_an_empty_file_or_another_backup(tmp_path):
    (path := tmp_path / "nightly").touch()
    for content in b"first", b"second":
        with creating(path) as backup:
            backup.write(content)
        assert path.read_bytes().endswith(content)


def test_sizes_that_no_node_could_use_are_refused(file):
    text = file.read_text()
    file.write_text(text + f"\n[tenants.{'a' * 100_000}]\n")
    assert "over 128 characters" in stoker("check", file).output
    file.write_text(text)
    (config := read_config(file)).ledgers[0].quota_bytes = 5 * 10**14
    write_config(config, file)
    assert "16 TiB" in stoker("check", file).output


def test_harmful_settings_are_refused(file, tmp_path):
    text = file.read_text()
    file.write_text(text + '\n[tenants."acme/eu"]\n')
    assert "has a slash" in stoker("check", file).output
    file.write_text(f'directories = "{file.parent}/data/kept"\n{text}')
    assert "the durable directories in" in stoker("check", file).output
    assert "ASCII" in init(tmp_path / "other" / "c.toml", "b\xfcro.invalid").output


def test_an_error_of_the_system_is_a_message(file):
    assert "Error: " in init(file / "below" / "cluster.toml").output


def test_a_character_that_the_terminal_lacks_is_escaped():
    code = "from stoker.cli import main, text; main.main.callback(); text.echo('\\u4e2d')"
    env = os.environ | {"PYTHONIOENCODING": "latin-1"}
    assert subprocess.check_output([sys.executable, "-c", code], env=env) == b"\\u4e2d\n"


def test_a_backup_goes_through_a_link_and_replaces_no_pipe(tmp_path):
    (link := tmp_path / "link").symlink_to("target")
    with creating(link) as out:
        out.write(b"new")
    assert link.readlink() == Path("target") and link.read_bytes().endswith(b"new")
    os.mkfifo(tmp_path / "pipe")
    with pytest.raises(ConfigError, match="regular file"), creating(tmp_path / "pipe"):
        pass


def test_a_certificate_that_cannot_be_written_keeps_its_key(file):
    key = (file.parent / "tls/node.key").read_bytes()
    (file.parent / "tls/node.crt").unlink()
    (file.parent / "tls/node.crt").mkdir()
    assert stoker("certs", file).exit_code == 1
    assert (file.parent / "tls/node.key").read_bytes() == key
