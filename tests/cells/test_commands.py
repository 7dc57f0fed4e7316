"""What the `cell` commands say."""

from unittest.mock import AsyncMock

import pytest
from click.testing import CliRunner

from stoker.cli.main import main
from stoker.cluster.configuration.configfile import write_config
from stoker.cluster.configuration.starter import spread
from stoker.cluster.growth import CellAdmin
from stoker.cluster.machine import folder


@pytest.fixture
def file(tmp_path):
    config = spread("app", [f"127.0.0.{n}" for n in range(1, 7)], [], 2)
    config.data = str(tmp_path)
    write_config(config, path := tmp_path / "cluster.toml", editable=True)
    return path


@pytest.mark.parametrize("advice", ["delete its tables", "Leave its tables"])
def test_a_retirement_gives_advice_that_the_next_start_accepts(file, advice, monkeypatch):
    monkeypatch.setattr(CellAdmin, "retire", AsyncMock())
    if advice.startswith("Leave"):
        folder.ledgers(file.parent, [], 2)
    assert advice in CliRunner().invoke(main, ["cell", "retire", str(file), "1"]).output


def test_a_capacity_that_would_overflow_is_refused(file, monkeypatch):
    monkeypatch.setattr(CellAdmin, "replan", AsyncMock(side_effect=OverflowError))
    result = CliRunner().invoke(main, ["cell", "balance", str(file), "0=1e308"])
    assert "a capacity is a number" in result.output
