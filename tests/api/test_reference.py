"""The reference names everything that a host serves."""

from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from stoker.api.routes import ROUTES
from stoker.cli import fleet, sessions

REFERENCE = (Path(__file__).parents[2] / "docs/reference.md").read_text()


def test_routes_and_commands():
    for route in ROUTES:
        assert f"`{route.method} {route.path}`" in REFERENCE
    for command in (*fleet.COMMANDS, *sessions.COMMANDS):
        assert f"`stoker {command.name}" in REFERENCE or f"`{command.name} ID`" in REFERENCE


async def test_metrics(http):
    for path in ("/metrics", "/metrics/cluster"):
        for family in text_string_to_metric_families(await (await http.get(path)).text()):
            assert (
                family.name.startswith("process_")
                or f"`{family.name.removesuffix('_created')}" in REFERENCE
            )
