"""`stoker node --join` on real processes. `tests/host/test_joining.py` has its rules."""

import aiohttp
import pytest
from click.testing import CliRunner
from cryptography import x509

from stoker.cli.main import main
from stoker.client import AsyncClient
from stoker.cluster import admin
from stoker.cluster.configuration.configfile import read_config, write_config
from stoker.cluster.configuration.credentials import secure
from stoker.cluster.configuration.layout import free_port, plan
from stoker.cluster.configuration.newcomer import Newcomer
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.errors import ConfigError
from stoker.net.tls import client_context


async def test_each_kind_joins_at_an_address_that_no_certificate_names(
    stoker, tmp_path, etcd, until, ended
):
    base = ClusterConfig(app=f"{tmp_path}/app.py", data=f"{tmp_path}/data", shards=4)
    token = secure(config := plan(base, hosts=1, globals=0, members=1))
    ssl, http = client_context(config.tls), f"127.0.0.1:{free_port()}"

    def join(name, kind, *more):
        where = f"--address=127.0.1.7:{free_port()}"
        return stoker("node", str(cluster.config_path), name, "--join", kind, where, *more)

    async with (
        LocalCluster(config) as cluster,
        AsyncClient(cluster.urls, token=token, ssl=ssl) as client,
        AsyncClient(f"https://{http}", token=token, ssl=ssl) as through_pod,
        aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}) as scraper,
    ):
        pods = [join("a", "sandbox", "--slots=3"), join("b", "host", "--http", http)]
        pods.append(join("c", "models"))
        await client.add_server("gpu", "coder", f"http://127.0.0.1:{free_port()}", engine="vllm")

        async def have_joined():
            seen, (server,) = await client.overview(), await client.servers()
            has_a_sandbox = any(it.slots == 3 for it in seen.pools)
            return has_a_sandbox and len(seen.hosts) == 2 and server.instances

        await until(have_joined, 120)
        session = await through_pod.open("tally", {"ask": False})
        await session.send(4)
        assert (await session.next_event()).value == 8
        assert (await session.status()).usage["sandbox"].steps == 1
        async with scraper.get(f"https://{http}/metrics/cluster", ssl=ssl) as reply:
            assert 'stoker_pool_slots_wanted{pool="sandbox"}' in await reply.text()
        async with scraper.get(f"https://{http}/metrics", ssl=ssl) as reply:
            assert 'stoker_turn_slowdown_bucket{le="+Inf"}' in await reply.text()
        for name, said in ("a", "already has a a, running at"), ("gpu", "a server named gpu"):
            code, log = await ended(join(name, "sandbox"))
            assert code and said in log
        await pods[1].stop(25)
        assert pods[1].exit_code == 0
        assert not any(
            "Hosts that do not answer" in it for it in (await client.overview()).warnings
        )


@pytest.mark.parametrize(
    ("name", "changes", "said"),
    [
        ("host-0", {}, "the file already has a host-0"),
        ("box", {}, "the file already has a box"),
        ("a/b", {}, "must be 1 to 63 letters"),
        ("pod", {"address": "127.0.0.1"}, "must be host:port"),
        ("pod", {"address": "0.0.0.0:7500"}, "cannot be 0.0.0.0"),
        ("pod", {"address": "10.1.2.3:7500"}, r"needs a \[tls\] table"),
        ("pod", {"kind": "host"}, "needs --http"),
        ("pod", {"cell": 5}, "has `cell = 5`"),
        ("pod", {"cell": None}, "say which to join"),
    ],
)
def test_a_mistake_is_named(name, changes, said):
    config = plan(ClusterConfig(app="app"), [[InstanceConfig(name="box")]], ledgers=2)
    usual = {"kind": "sandbox", "address": "127.0.0.1:7", "http": "", "cell": 0}
    with pytest.raises(ConfigError, match=said):
        Newcomer(**usual | changes, slots=1, memory_bytes=0).added_to(config, name)


@pytest.mark.parametrize(
    ("options", "said"),
    [
        ("--address a:1", "--address goes only with --join"),
        ("--join host", "--join needs --address"),
        ("--join host --address a:1 --slots 2", "--slots goes only with --join sandbox"),
    ],
)
def test_an_option_that_would_do_nothing_is_refused(options, said):
    assert said in CliRunner().invoke(main, ["node", "file", "pod", *options.split()]).output


def test_a_certificate_has_the_names_that_clients_use(tmp_path):
    secure(config := plan(ClusterConfig(app="app", data=str(tmp_path))))
    config.tls.names = ("*.stoker.example", "10.9.8.7")
    write_config(config, path := tmp_path / "cluster.toml")
    admin.certify(path)
    certificate = x509.load_pem_x509_certificate((tmp_path / "tls/node.crt").read_bytes())
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert {*config.tls.names} <= {str(each.value) for each in names}
    config.tls.names = ("stoker.example:443",)
    write_config(config, path)
    with pytest.raises(ConfigError, match="with no port"):
        read_config(path)
