"""Open bugs of deploys and upgrades."""

import socket
from functools import cached_property

import stoker
from stoker.host.replay_check import why_parks
from stoker.host.storage.history import History
from stoker.host.storage.records import Opened
from tests.known.test_open_agents import open_bug
from tests.sandbox.rig import sandboxes, value
from tests.sandbox.test_deploys import evaluate, release, write


@open_bug("nothing shows whether a deploy or a tool has changed a file")
async def test_a_tool_reads_the_data_files_of_its_own_release(tmp_path):
    release(tmp_path, 1)
    write(data := tmp_path / "edition.txt", "1")
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        await rig.until_no_worker_is_starting()
        release(tmp_path, 22)
        write(data, "22")
        read = value(await evaluate(rig, f"open({str(data)!r}).read()"))
    assert read == "1"


@open_bug("the check runs no method, and cannot know which will be called")
def test_the_check_finds_a_resource_that_a_cached_property_will_be_refused():
    app = stoker.App("rig")

    @app.stateful
    class Cache:
        @cached_property
        def connection(self) -> socket.socket:
            return socket.socket()

        def get(self) -> int:
            return self.connection.fileno()

    @app.agent
    async def main() -> int:
        await stoker.receive()
        return await Cache().get()

    history = History.begin(Opened("s~0", "a", "main", b"{}", app.version, 3, 0.0))
    assert why_parks("s", history, True, app.versions(), "new")
