"""No reply of a model other than the pool's is committed."""

import pytest
from aiohttp import web

from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import ask, engine_on, failure, said


def listing(owner, *ids, adapters=()):
    cards = [{"id": id} for id in ids] + [{"id": id, "parent": ids[0]} for id in adapters]
    return {"/v1/models": {"data": [card | {"owned_by": owner} for card in cards]}}


def by_name(*known):
    async def answer(request):
        if (await request.json())["model"] in known:
            return web.json_response(said())
        return web.json_response({"error": {"message": "no such model"}}, status=404)

    return answer


@pytest.mark.parametrize("named", [True, False])
@pytest.mark.parametrize(
    ("kind", "first"), [("sglang", "p"), ("llamacpp", "p"), ("llamacpp", "a.gguf")]
)
async def test_another_model_at_the_address_is_noticed_with_no_probe(kind, first, named):
    async with engine_on(kind=kind * named, pages=listing(kind, first)) as (engine, mock):
        assert (await ask(engine)).status is OutcomeStatus.OK
        mock.pages |= listing(kind, "tiny")
        assert failure(await ask(engine)) == ("EngineDown", Retry.FREE)
        asked = len(mock.chats)
        for _ in range(2):
            assert await engine.describe() is None and not engine.answering
        assert f"it serves 'tiny', and not {first!r}" in engine.trouble(0)
        assert len(mock.chats) == asked
        mock.pages |= listing(kind, first)
        assert await engine.describe()
        assert (await ask(engine)).status is OutcomeStatus.OK


@pytest.mark.parametrize(
    ("kind", "model", "sent"),
    [
        ("sglang", "base", "base"),
        ("sglang", "base:sql", "base:sql"),
        ("sglang", "sql", "base:sql"),
        ("sglang", "other:sql", None),
        ("sglang", "base:poems", None),
        ("sglang", "", None),
        ("llamacpp", "base", "base"),
        ("llamacpp", "other", None),
        ("llamacpp", "", "p"),
        ("vllm", "sql", "sql"),
        ("openai", "an-alias", "an-alias"),
    ],
)
async def test_a_server_that_takes_any_name_must_list_the_model(kind, model, sent):
    pages = listing(kind, "base", adapters=["sql"])
    async with engine_on(kind=kind, pages=pages, model=model) as (engine, mock):
        assert bool(mock.instance) == bool(sent)
        if sent:
            await ask(engine)
            assert [chat["model"] for chat in mock.chats] == [sent]
        else:
            assert "set `model`" in engine.trouble(0)


@pytest.mark.parametrize(
    ("before", "after", "answer", "serves", "requests"),
    [
        (["p-0513"], ["p-0513", "p-0806"], by_name("p"), True, 0),
        (["p-0513"], ["p-0806"], by_name("p"), True, 3),
        (["p"], ["p-0806"], by_name("p"), True, 3),
        (["p"], [], by_name("p"), True, 0),
        (["base", "p"], ["base"], by_name("base"), False, 2),
        (["p"], ["tiny"], said(), False, 1),
        (["large"], ["tiny"], said(), False, 1),
    ],
)
async def test_a_server_whose_list_loses_a_model_must_show_that_it_goes_by_names(
    before, after, answer, serves, requests
):
    async with engine_on(answer, pages=listing("someone", *before)) as (engine, mock):
        mock.pages |= listing("someone", *after)
        for _ in range(2):
            assert bool(await engine.describe()) == serves
    assert len(mock.chats) == requests


@pytest.mark.parametrize("kind", ["sglang", "llamacpp", "openai"])
@pytest.mark.parametrize("status", [400, 401, 403])
@pytest.mark.parametrize("refusals", [1, 2])
async def test_a_spell_of_refusing_everything_proves_no_model(kind, status, refusals):
    spell = []

    async def answer(request):
        if spell:
            return web.json_response({"error": {"message": "refused"}}, status=spell.pop())
        return web.json_response(said())

    async with engine_on(answer, kind=kind, pages=listing(kind, "p")) as (engine, mock):
        mock.pages |= listing(kind, "tiny")
        spell += [status] * refusals
        for _ in range(2):
            assert await engine.describe() is None
        assert "it serves 'tiny', and not 'p'" in engine.trouble(0)
