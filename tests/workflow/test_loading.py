"""Which of a file's apps is served."""

import pytest

from stoker.errors import ConfigError
from stoker.workflow.loading import load_app


def load(tmp_path, source, name=""):
    (path := tmp_path / "release.py").write_text(f"from stoker import App\n{source}")
    return load_app(f"{path}{name}")


@pytest.mark.parametrize(
    "source",
    [
        "app = App('a'); newer = App('a', '3', [app])",
        "old = App('a'); app = App('a', '3', [old])",
        "old = App('a'); new = App('a', '3', [old])",
        "app = App('a'); second = App('a', '2', [app]); third = App('a', '3', [second])",
        "app = App('a', '3'); other = App('b')",
    ],
)
def test_an_app_gives_way_to_one_that_has_it_as_previous(source, tmp_path):
    assert load(tmp_path, source).version == "3"


def test_unless_it_is_asked_for_by_name(tmp_path):
    assert load(tmp_path, "app = App('a'); newer = App('a', '2', [app])", ":app").version == "1"


def test_two_successors_are_refused(tmp_path):
    with pytest.raises(ConfigError, match="several apps"):
        load(tmp_path, "app = App('a'); x = App('a', '2', [app]); y = App('a', '3', [app])")


def test_a_failed_import_is_placed_in_the_apps_own_file(tmp_path):
    with pytest.raises(ConfigError, match=r"release\.py, line 3"):
        load(tmp_path, "import json\njson.loads('{')")


@pytest.mark.parametrize("union", ["Cat | Dog", "list[int] | list[str]", "Decimal | str"])
def test_a_union_that_cannot_be_read_names_its_fix(union, tmp_path):
    source = f"""
from dataclasses import make_dataclass
from decimal import Decimal
Cat, Dog = make_dataclass("Cat", [("name", str)]), make_dataclass("Dog", [("name", str)])
app = App("a")
@app.tool
def feed(pet: {union}) -> None: ...
"""
    with pytest.raises(ConfigError, match=r"annotations of feed .* Pydantic models that have tags"):
        load(tmp_path, source)
