from stoker.standins.server import FleetSpec, Served, serving
from tests.cluster.conftest import APP

FILE = """
app = "../service/app.py"
[[nodes]]
name = "models"
role = "instances"
address = "127.0.0.1:1"
instances = [{{ name = "gpu", pool = "gateway-only", url = "{url}", engine = "openai" }}]
"""


async def test_an_import_may_run_a_loop_and_move_and_the_gateway_keeps_its_pool(
    stoker, add, tmp_path
):
    for name in ("service", "stoker-data"):
        (tmp_path / name).mkdir()
    first = "import asyncio, os\nasyncio.run(asyncio.sleep(0))\nos.chdir(os.path.dirname(__file__))"
    (tmp_path / "service/app.py").write_text(first + APP)
    async with serving(FleetSpec([Served("gpu", 0)])) as urls:
        (file := tmp_path / "stoker-data/cluster.toml").write_text(FILE.format(url=urls["gpu"]))
        assert await add(stoker("dev", "service/app.py", "--port", "0"), 1, 0) == 2
    assert "gateway-only" in file.read_text()
