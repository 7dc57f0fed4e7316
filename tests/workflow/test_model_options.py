"""Options and tools are encoded once, and always as a first call would encode them."""

import json
from array import array

import pytest

import stoker
from stoker.workflow import model_options
from stoker.workflow.calls import LOOP_RULES
from stoker.workflow.encoding.signatures import Signature
from stoker.workflow.model_options import encode_options
from stoker.workflow.rules import following
from tests.workflow.driver import Driver, model

app = stoker.App("options")


@app.tool
def search(query: str, limit: int = 3) -> str:
    """Look it up."""
    return query


def as_dict(**parameters):
    return {"type": "function", "function": {"name": "own", "parameters": parameters}}


@pytest.fixture(autouse=True)
def empty_cache(monkeypatch):
    monkeypatch.setattr(model_options, "_cache", model_options._Cache())


def test_a_schema_is_built_once_for_many_calls(monkeypatch):
    built, plain = [], Signature.schema
    monkeypatch.setattr(Signature, "schema", lambda self: built.append(self.name) or plain(self))

    async def main():
        for _ in range(5):
            model.chat().reply("a", tools=[search, as_dict(type="object")], temperature=0)

    d = Driver(main)
    assert built == ["search"]
    tools = [search.schema(), as_dict(type="object")]
    assert d.args(0) == d.args(4) == {"temperature": 0, "tools": tools}


@pytest.mark.parametrize("rules", range(1, LOOP_RULES + 1))
def test_tools_are_written_and_marked_as_their_schemas_are(rules):
    tools = [as_dict(enum=["a"]), search, search.options(retries=1)]
    with following(rules):
        schemas = [tools[0], search.schema(), tools[2].schema()]
        expected = model_options._encode({"seed": 1, "tools": schemas})
        assert encode_options({"seed": 1}, tools) == encode_options({"seed": 1}, tools) == expected


def test_a_dict_that_has_changed_is_sent_as_it_now_is():
    tool = as_dict(default=1)
    for value in (1, True, 1.0, "1", [1], 1):
        tool["function"]["parameters"]["default"] = value
        sent = json.loads(encode_options({}, [tool]).data)["tools"][0]["function"]["parameters"]
        assert repr(sent["default"]) == repr(value)


def test_a_value_that_is_refused_is_not_taken_for_its_bytes():
    encode_options({"stop": b"a"})
    with pytest.raises(stoker.BadRequest):
        encode_options({"stop": array("b", b"a")})


def test_what_is_kept_is_bounded():
    for number in range(20):
        encode_options({"stop": f"{number}" + "x" * 1_000_000})
    kept = sum(len(each.data) for each in model_options._cache.entries.values())
    assert 0 < kept <= model_options.KEPT_BYTES_MAX
