import stat

import pytest
from click.testing import CliRunner

from stoker.cli.main import main
from stoker.cluster.configuration.configfile import read_config, write_config
from stoker.cluster.nodes.preflight import check_machine
from stoker.cluster.nodes.private import private_folders
from stoker.errors import ConfigError

GOOD = """\
app = "app.py:app"  # Ours.

[[ledgers]]
[[ledgers.members]]
name = "ledger"
client = "127.0.0.1:1"
peer = "127.0.0.1:2"
supervisor = "localhost:3"

[[nodes]]
name = "host"
role = "host"
address = "[::1]:4"
http = "127.0.0.1:5"

[[nodes]]
name = "models"
role = "instances"
address = "127.0.0.1:6"
[[nodes.instances]]
name = "gpu"
pool = "coder"
url = "http://gpu.example:8000"
"""
APART = GOOD.replace("app.py", "../elsewhere/app.py")


@pytest.fixture
def path(tmp_path):
    path = tmp_path / "cluster.toml"
    path.write_text(GOOD)
    return path


def stoker(*args):
    return CliRunner().invoke(main, [str(arg) for arg in args], catch_exceptions=False)


def test_paths_are_relative_to_the_file_and_survive_writing(path, tmp_path):
    config = read_config(path)
    assert (config.app, config.data) == (f"{tmp_path}/app.py:app", f"{tmp_path}/stoker-data")
    write_config(config, tmp_path / "elsewhere" / "copy.toml")
    assert read_config(tmp_path / "elsewhere" / "copy.toml") == config


def test_init_gives_each_cell_a_ledger_nodes_and_every_pool(tmp_path):
    machines, out = [f"10.0.0.{n}" for n in range(1, 11)], tmp_path / "new" / "cluster.toml"
    models = ["--model=one=http://a", f"--model=many={','.join(f'http://{n}' for n in 'bcde')}"]
    assert "at least 12 machines" in stoker("init", "app", *machines, "--cells=4").output
    assert not stoker("init", "app", *machines, *models, "--cells=3", "--out", out).exit_code
    cells = [read_config(out).of_cell(cell) for cell in range(3)]
    assert [sum(node.role == "host" for node in cell.nodes) for cell in cells] == [3, 3, 4]
    for pool, slots in ("one", [10, 10, 10]), ("many", [64, 32, 32]):
        assert [
            sum(it.slots for it in cell.instances if it.pool == pool) for cell in cells
        ] == slots
    good = out.read_text()
    for old, new, complaint in (
        ("cell = 1\n", "", "have the same `cell`"),
        ("cell = 1\n", "cell = 7\n", r"host-3: no \[\[ledgers]] table has `cell = 1`"),
        ('pool = "one"', 'pool = "many"', "cell 0 has no instance of the pool 'one'"),
    ):
        out.write_text(good.replace(old, new, 1))
        with pytest.raises(ConfigError, match=complaint):
            read_config(out)


def test_a_file_saved_on_windows(path):
    expected = read_config(path)
    path.write_bytes(GOOD.replace("\n", "\r\n").encode("utf-8-sig"))
    assert read_config(path) == expected
    path.write_text(GOOD, "utf-16")
    with pytest.raises(ConfigError, match="save it as UTF-8"):
        read_config(path)


@pytest.mark.parametrize(
    ("old", "new", "complaint"),
    [
        (
            "pool =",
            "poool =",
            r"nodes\[1\].instances\[0\]: unknown key `poool`. Did you mean `pool`",
        ),
        ("pool =", "shards = 8\npool =", "`shards`. It belongs at the top"),
        ("app =", "colour = 1\napp =", "unknown key `colour`. The keys are app, data"),
        ("app =", "tenants.a.admin = true\napp =", "unknown key `admin`. The keys are token_sha"),
        ('peer = "127.0.0.1:2"', "", "missing key `peer`"),
        ("app =", 'shards = "8"\napp =', "in shards: Expected `int`, got `str`"),
        ("app =", "shards = 0\napp =", "`shards` must be from 1"),
        ("app =", "speed = nan\napp =", "`speed` must be a number above 0"),
        ('"models"', "models", "not valid TOML.*line 17"),
        ('role = "host"', 'role = "hots"', "'hots'.*global, host, instances"),
        ('role = "host"', 'role = "global"', 'no node has role = "host"'),
        ('role = "instances"', 'role = "global"', 'needs role = "instances"'),
        ('"gpu"', '"host"', "the name host is used 2 times"),
        ('"ledger"', '"../etc"', "the name '../etc' must be"),
        (":6", ":5", "the address 127.0.0.1:5 is used 2 times"),
        ('"127.0.0.1:5"', '"http://127.0.0.1:5"', "`http` must be host:port"),
        ("127.0.0.1:6", "127.0.0.1", "`address` must be host:port"),
        ("127.0.0.1:6", "0.0.0.0:6", "cannot be 0.0.0.0"),
        ("http://gpu", "gpu", "needs a `url` such as"),
        ('pool = "coder"', "", "needs the `pool`"),
        ("pool =", 'api_key_env = "sk-secret"\npool =', "not the key itself$"),
        ("127.0.0.1:5", "0.0.0.0:5", r"beyond loopback, so the cluster needs a \[tls\]"),
        ("127.0.0.1:2", "192.0.2.1:2", "ledger listens on 192.0.2.1, beyond loopback"),
        ("app =", 'tenants.a.token_sha256 = "stk_secret"\napp =', "64 lower-case hex digits"),
    ],
)
def test_a_mistake_is_named(path, old, new, complaint):
    path.write_text(GOOD.replace(old, new, 1))
    with pytest.raises(ConfigError, match=complaint) as caught:
        read_config(path)
    assert str(caught.value).startswith(str(path)) and "secret" not in str(caught.value)


def test_leaving_loopback_takes_certificates_and_a_token(path, tmp_path):
    path.write_text(APART.replace("127.0.0.1:6", "192.0.2.1:6"))
    assert "stoker certs" in stoker("check", path).output
    stoker("certs", path)
    assert "stoker token" in stoker("check", path).output
    token = stoker("token", path, "acme.inc").output.strip()
    assert "192.0.2.1: models" in stoker("check", path).output
    assert token not in path.read_text() and "# Ours." in path.read_text()
    assert list(read_config(path).tenants) == ["acme.inc"]
    assert stoker("token", path, "acme.inc").exit_code == 1

    files = {file.name: file.read_bytes() for file in (tmp_path / "tls").iterdir()}
    stoker("certs", path)
    renewed = {name for name, old in files.items() if (tmp_path / "tls" / name).read_bytes() != old}
    assert renewed == {"node.crt", "node.key"}
    assert {stat.S_IMODE(key.stat().st_mode) for key in tmp_path.glob("tls/*.key")} == {0o600}


def test_what_would_look_like_a_silent_peer_is_named_at_the_start(path, monkeypatch):
    path.write_text(APART)
    stoker("certs", path)
    stoker("token", path, "acme")
    path.write_text(path.read_text().replace("127.0.0.1:6", "new.example:6"))
    assert "would be refused on new.example: Hostname mismatch" in stoker("check", path).output
    stoker("certs", path)
    assert stoker("check", path).exit_code == 0
    monkeypatch.setattr("socket.getaddrinfo", lambda *_: [(0, 0, 0, "", ("127.0.1.1", 0))])
    with pytest.raises(ConfigError, match="others cannot reach"):
        check_machine(read_config(path), "models")


def test_check_warns_of_a_missing_app_and_of_thin_pools(path, tmp_path, monkeypatch):
    said = stoker("check", path).output
    assert "there is no file" in said and "coder stops whenever the node models does" in said
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "thin.py").write_text("import stoker\napp = stoker.App('a')\napp.model('writer')")
    path.write_text(GOOD.replace("app.py", "thin.py"))
    assert "the app's pool writer has no server" in stoker("check", path).output


@pytest.mark.parametrize(
    ("old", "new", "complaint"),
    [
        ("app = ", "policy_options = {zz = 1}\napp = ", "policy_options: `zz = 1"),
        ("app = ", "policy_options = {admission = 2}\napp = ", "give 0 or 1"),
        ('pool = "coder"', 'pool = "coder"\nengine = "vlm"', "engine 'vlm' is not one of"),
        ("http://gpu", "http://me:secret@gpu", "no password or query"),
        ('http = "127.0.0.1:5"', 'http = "localhost:6"', "127.0.0.1:6 is used 2 times"),
        ("app.py:app", "broken.py", "SyntaxError"),
        ("app.py:app", "empty.py", "holds no stoker.App"),
    ],
)
def test_check_refuses_what_a_node_would(path, old, new, complaint, monkeypatch):
    monkeypatch.syspath_prepend(path.parent)
    path.with_name("broken.py").write_text("def")
    path.with_name("empty.py").write_text("")
    path.write_text(GOOD.replace(old, new))
    done = stoker("check", path)
    assert done.exit_code == 1 and complaint in done.output


def test_check_warns_of_a_key_that_is_not_set_here(path):
    path.write_text(GOOD + 'api_key_env = "NO_SUCH_KEY"')
    done = stoker("check", path)
    assert done.exit_code == 0 and "needs the variable NO_SUCH_KEY" in done.output


def test_init_writes_a_whole_file(tmp_path):
    out = tmp_path / "cluster.toml"
    machines = ["192.0.2.1", "b.example", "2001:db8::3", "192.0.2.4"]
    assert "at least 3" in stoker("init", "pkg.app", *machines[:2], "--out", out).output
    done = stoker("init", "pkg.app", *machines, "--model", "c=http://a,http://b", "--out", out)
    assert "STOKER_TOKEN=stk_" in done.output
    config = read_config(out)
    assert len(config.ledgers[0].members) == 3
    assert sum(node.role == "host" for node in config.nodes) == 4
    assert "exists already" in stoker("init", "pkg.app", *machines, "--out", out).output


def test_init_keeps_its_files_apart_from_the_app(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "apart.py").write_text("import stoker\napp = stoker.App('apart')")
    init = "init", "apart.py", "192.0.2.1", "192.0.2.2", "192.0.2.3"
    assert "Move cluster.toml to a folder" in stoker(*init, "--out", "cluster.toml").output
    assert stoker(*init).exit_code == 0 and not (tmp_path / "cluster.toml").exists()
    file = tmp_path / "stoker-cluster/cluster.toml"
    assert private_folders(read_config(file), file)[0] == str(file.parent)
    file.with_name("helper.py").touch()
    assert "they need the module" in stoker("check", file).output


@pytest.mark.parametrize(("machines", "shards"), [(3, 4096), (10, 4096)])
def test_a_new_file_states_its_shards_and_an_old_one_keeps_64(path, machines, shards):
    out = path.with_name("new.toml")
    stoker("init", "pkg.app", *(f"192.0.2.{n + 1}" for n in range(machines)), "--out", out)
    assert (read_config(out).shards, read_config(path).shards) == (shards, 64)
