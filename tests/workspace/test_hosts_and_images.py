"""A workspace's list of hosts and its image. Every server here is the test's own."""

# ruff: noqa: F811

import os
import re
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from stoker import ConfigError
from stoker.workspace import firewall
from stoker.workspace.confinement import Confinement
from stoker.workspace.network import GATEWAY, MACHINE
from stoker.workspace.ready import Output
from tests.needs import cannot_run
from tests.workspace.test_commands import workspace  # noqa: F401


@pytest.fixture
def ports():
    """Two servers on the machine's loopback, by their ports."""
    programs = (shutil.which(it, path="/usr/bin:/usr/sbin") for it in ("slirp4netns", "nft"))
    if not (all(programs) and os.access("/dev/net/tun", os.R_OK | os.W_OK)):
        cannot_run("it needs slirp4netns, nftables and /dev/net/tun")
    address = "127.0.0.1", 0
    with socket.create_server(address) as one, socket.create_server(address) as other:
        yield [each.getsockname()[1] for each in (one, other)]


async def reaches(box, host, port):
    return not (await box.run(f": <>/dev/tcp/{host}/{port}")).exit_code


async def test_it_reaches_a_listed_port_and_nothing_else(workspace, ports):
    listed, other = ports
    box = workspace(hosts=[f"{MACHINE}:{listed}"], timeout_s=20)
    assert await reaches(box, MACHINE, listed)
    assert not await reaches(box, MACHINE, other) and not await reaches(box, GATEWAY, other)
    sent = await box.run(f"echo hello >/dev/udp/{MACHINE}/{listed}")
    assert "not permitted" in sent.text

    await box.run("PATH=$PATH:/usr/sbin; nft flush ruleset")
    assert not await reaches(box, MACHINE, other)


async def test_a_name_is_looked_up_until_it_has_an_address(workspace, ports, monkeypatch):
    addresses = {}
    monkeypatch.setattr(firewall, "_addresses_of", lambda host: addresses.get(host, []))
    box = workspace(hosts=[f"packages.test:{ports[0]}"], timeout_s=20)
    assert not await reaches(box, GATEWAY, ports[0])
    addresses["packages.test"] = [GATEWAY]
    assert await reaches(box, "packages.test", ports[0])

    addresses.clear()
    monkeypatch.setattr(firewall, "FRESH_S", 0)
    assert await reaches(box, "packages.test", ports[0])


async def test_no_command_runs_if_the_rules_cannot_be_set(workspace, ports, monkeypatch, tmp_path):
    monkeypatch.setattr(firewall, "_RULES", "nonsense")
    box = workspace(hosts=[f"{MACHINE}:{ports[0]}"])
    for _ in range(2):
        with pytest.raises(ConfigError, match="apt install nftables"):
            await box.run("touch ran")
    assert not (tmp_path / "files/ran").exists()


@pytest.mark.parametrize(
    "options",
    [
        *({"hosts": [it]} for it in ("*.test", "https://a.test", "a.test:0", "a.test:65536", 7)),
        *({"hosts": [it]} for it in ("localhost:8000", "127.0.0.1:8000", "a.localhost")),
        {"hosts": "a.test"},
        {"hosts": ["a.test"], "network": True},
        {"hosts": ["a.test"], "bubblewrap": False},
        {"image": "relative"},
        {"image": "/images/one", "bubblewrap": False},
    ],
)
def test_options_that_cannot_be_kept_to_are_refused(options):
    with pytest.raises(ConfigError):
        Confinement(**options)


@pytest.fixture
def image(tmp_path):
    """Bash and two programs, with their libraries, and no Python."""
    root, programs = tmp_path / "image", [shutil.which(it) for it in ("bash", "cat", "ls")]
    needs = subprocess.run(["ldd", *programs], capture_output=True, text=True).stdout
    places = {it: f"usr/bin/{Path(it).name}" for it in programs}
    places |= {it: it[1:] for it in re.findall(r"(/\S+) \(0x", needs)}
    for source, place in places.items():
        (root / place).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, root / place)
    (root / "bin").symlink_to("usr/bin")
    (root / "etc").mkdir()
    (root / "etc/os-release").write_text("ID=tiny\n")
    (root / "etc/passwd").symlink_to("/etc/group")
    return root


async def test_an_image_takes_the_place_of_the_machines_programs(workspace, image):
    box = workspace(image=image)
    await box.write("notes.txt", "é\n")
    await box.shell("kept=yes")
    assert await box.shell("cat /etc/os-release notes.txt; echo $kept") == Output(
        0, "ID=tiny\né\nyes\n"
    )
    assert await box.read("notes.txt") == "é\n"
    assert await box.run("ls /usr/bin") == Output(0, "bash\ncat\nls\n")
    assert (await box.run("cat /etc/passwd")).exit_code
    assert (await box.run("echo >/usr/bin/new")).exit_code


async def test_an_image_may_have_a_list_of_hosts(workspace, image, ports):
    (image / "etc/hosts").write_text("")
    box = workspace(image=image, hosts=[f"{MACHINE}:{ports[0]}"], timeout_s=20)
    assert await reaches(box, MACHINE, ports[0]) and not await reaches(box, MACHINE, ports[1])


@pytest.mark.parametrize("target", ["/usr/settings", "../usr/settings"])
async def test_an_images_etc_may_be_a_link(workspace, image, ports, target):
    (image / "etc/hosts").write_text("")
    (image / "etc").rename(image / "usr/settings")
    (image / "etc").symlink_to(target)
    box = workspace(image=image, hosts=[f"{MACHINE}:{ports[0]}"], timeout_s=20)
    assert await box.run("cat /etc/os-release") == Output(0, "ID=tiny\n")
    assert await reaches(box, MACHINE, ports[0])


async def test_a_path_that_cannot_be_shown_is_not_blamed_on_bubblewrap(workspace, image):
    for options in {"readable": ["/absent"]}, {"readable": ["/usr/share"], "image": image}:
        with pytest.raises(ConfigError, match="Each path in `readable`"):
            await workspace(**options).run("true")


async def test_a_missing_image_is_named(workspace, tmp_path):
    with pytest.raises(ConfigError, match="cannot be read"):
        await workspace(image=tmp_path / "absent").run("true")
