"""Open bugs of deploys and upgrades."""

import asyncio
import subprocess
import sys

from stoker.workflow.objects.graph import stored
from tests.host.rig import reach_state, simulated
from tests.host.test_changed_code import release, waiting_session
from tests.host.test_shipping import deploy
from tests.known.test_open_agents import open_bug
from tests.workflow.processes import nodes, source, write


@open_bug("a session's rest is stored a second after its turn")
@simulated()
async def test_a_deploy_straight_after_a_turn_ends_no_session(c):
    session = await waiting_session(c)
    await deploy(c, release("return"))
    await asyncio.sleep(20)
    assert (await session.status()).state == "parked"


@open_bug("a halt names only its host's code")
@simulated()
async def test_a_rollback_of_sandboxes_alone_lifts_their_refusal(c):
    session = await waiting_session(c)
    sound = c.app.routines["work"]
    c.app.routines["work"] = release("refusal").routines["work"]
    await session.send(1)
    await reach_state(session, "parked")
    c.app.routines["work"] = sound
    await deploy(c, c.app, only=[name for name in c.running if name not in c.hosts])
    await asyncio.sleep(60)
    assert (await session.status()).state != "parked"


@open_bug("Python asks nothing of a value that is compared with `is`")
def test_a_lost_member_is_not_taken_for_another(tmp_path):
    answers, state = [], None
    with nodes(1) as [node]:
        for name in "PAID", "SETTLED":
            use = f"return vars(self).setdefault('it', State.{name}) is State.{name}"
            write(
                tmp_path, main=source(f"import enum\nclass State(enum.Enum): {name} = 1", "", use)
            )
            answers, state = node.run(tmp_path, "a", state)
    assert answers != [False]


@open_bug("a host checks no data file when it imports the app again")
def test_a_hosts_second_import_reads_no_newer_data(tmp_path):
    app = "import stoker\napp = stoker.App(open('name').read())"
    (tmp_path / "shop.py").write_text(app)
    load = (
        "import os; from stoker.workflow.sources import Sources\n"
        "print(Sources(os.open('copies', os.O_RDWR | os.O_CREAT)).load('shop.py').name)"
    )
    for name in "old", "new":
        (tmp_path / "name").write_text(name)
        line = [sys.executable, "-c", load]
        done = subprocess.run(line, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "new" not in done.stdout


@open_bug("format 3 does not tell a deleted field of the object from one that a deploy has added")
def test_a_field_that_was_deleted_under_0_4_stays_deleted(tmp_path):
    body = "coupons: list = dataclasses.field(default_factory=list)"
    write(tmp_path, main=source("@dataclasses.dataclass", body, "return hasattr(self, 'coupons')"))
    graph = stored.Graph({stored.SELF: [0]}, [stored.GraphNode("object")], home="main")
    state = stored.encode(stored.Snapshot(graph, stored.Construction()))
    with nodes(1) as [node]:
        assert node.run(tmp_path, "a", state, rules=3)[0] != [True]
