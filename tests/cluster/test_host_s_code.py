"""The app's code that a host runs in its own process is that which it started with."""

import os
import signal

from tests.cluster.test_private_files import layout, running

AT_IMPORT = """
import pathlib, signal
def in_the_host(*_):
    import late
    pathlib.Path(__file__).with_name(f"edition {late.EDITION}").touch()
signal.signal(signal.SIGRTMIN, in_the_host)
"""


async def test_a_host_s_own_process_imports_the_old_release(tmp_path, until):
    (late := tmp_path / "late.py").write_text("EDITION = 1")
    config = layout(tmp_path, AT_IMPORT)
    async with running(config, secured=False) as (cluster, _):
        late.write_text("EDITION = 22")
        (host,) = (node.name for node in config.nodes if node.role == "host")
        os.kill(cluster.children[host].pids()[0], signal.SIGRTMIN)
        await until(lambda: list(tmp_path.glob("edition *")))
    assert [each.name for each in tmp_path.glob("edition *")] == ["edition 1"]
