"""Writing and checking a result is Stoker's work, so it is no part of its call's timeout."""

import asyncio

import pytest

from tests.sandbox.rig import failure, on, pids_in, sandboxes, until, value

APP = """
import asyncio, os, time, dataclasses, typing, pydantic, stoker
app = stoker.App("rows")

@dataclasses.dataclass
class Rows:
    gate: str
    def __post_init__(self):
        with open(self.gate + ".checking", "w") as file: print(os.getpid(), file=file)
        while not os.path.exists(self.gate): time.sleep(0.01)

@app.tool
def load(gate: str) -> Rows: return {"gate": gate}

@app.tool(shared=True)
async def load_shared(gate: str) -> Rows: return {"gate": gate}

@app.tool
async def leaves_a_task() -> list[int]:
    async def upload(): time.sleep(20)
    asyncio.create_task(upload())
    return [1]

@app.stateful
class Table:
    def load(self, gate: str) -> Rows: return {"gate": gate}
"""


def app_in(folder):
    (path := folder / "rows_app.py").write_text(APP)
    return str(path)


@pytest.mark.parametrize("ends", [True, False])
@pytest.mark.parametrize("name", ["load", "load_shared", "Table.load"])
async def test_a_results_check_has_a_limit_of_its_own(tmp_path, name, ends):
    async with sandboxes(app=app_in(tmp_path)) as rig:
        rig.bind()
        gate, now = tmp_path / "gate", asyncio.get_running_loop().time
        target = on(1) if "." in name else None
        answer = rig.call(name, {"gate": str(gate)}, target=target, timeout_s=50)
        await pids_in(tmp_path / "gate.checking")
        await until(lambda: all(t.when() > now() + 55 for t, _ in rig.boxes._due.values()), 20)
        if ends:
            gate.touch()
            assert value(await answer) == {"gate": str(gate)}
        else:
            rig.time_out()
            assert f"of {name} took more than" in failure(await answer).message


async def test_a_tools_own_work_after_its_return_times_out(tmp_path):
    async with sandboxes(app=app_in(tmp_path)) as rig:
        assert (
            "ran for more than 1 s"
            in failure(await rig.call("leaves_a_task", {}, timeout_s=1)).message
        )
