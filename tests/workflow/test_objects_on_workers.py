"""On real workers, what a method changes outside its object is that object's, and is restored."""

import pytest

from tests.sandbox.rig import on, sandboxes, value

APP = """
import stoker
app = stoker.App("variables")
calls = 0

class Base:
    lines = []
    async def write(self, line: str) -> list:
        global calls
        calls += 1
        self.lines.append(line)
        return [self.lines, calls]

@app.stateful
class Own(Base): ...

@app.stateful(shared=True)
class Shared(Base): ...
"""


@pytest.mark.parametrize("name", ["Own", "Shared"])
async def test_class_attributes_and_globals_follow_their_object(name, tmp_path):
    (path := tmp_path / "variables_app.py").write_text(APP)
    write = f"{name}.write"
    async with sandboxes(app=str(path)) as rig:
        rig.bind()
        first = await rig.call(write, {"line": "a"}, target=on(1))
        other = await rig.call(write, {"line": "b"}, target=on(1, object_id="other"))
        assert value(other)[0] == ["b"]
    async with sandboxes(app=str(path)) as rig:
        rig.bind()
        again = await rig.call(write, {"line": "c"}, target=on(2, first, send_state=True))
        assert value(again) == [["a", "c"], 2 if name == "Own" else 1]
