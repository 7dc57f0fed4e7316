"""The page shows users' numbers and text as they are, in a real browser."""

import json

from playwright.async_api import expect

from stoker.client import AsyncClient
from tests.api import conftest, test_page

rig, page = conftest.rig, test_page.page

VALUES = [
    2**63 - 1,
    {"z": [-(2**63), 2**64 - 1, 2**53 + 1], "2": 1.0, "1": -0.0, "value": {"result": None}},
    {"__proto__": [[], {}, [{}]], 'a"]': "\\", ":": ",", "": [0.1, True, 'say "value":']},
    0,
    False,
]


async def shown(rig, page, agent, id, **args):
    async with AsyncClient(rig.url) as client:
        session = await client.open(agent, args, id=id)
        if agent == "echo":
            await session.send(VALUES[1])
            await session.next_event()
    await page.goto(f"{rig.url}/#/session/{id}")
    await expect(page.locator("h1")).to_have_text(id)
    return await page.locator("section.card pre:not(.arguments)").inner_text()


async def test_numbers_and_the_order_of_keys_are_kept(rig, page):
    for number, value in enumerate(VALUES):
        text = await shown(rig, page, "same", f"s{number}", value=value)
        assert text == json.dumps(value, indent=2)
    assert await shown(rig, page, "echo", "event") == json.dumps(VALUES[1], indent=2)


async def test_text_keeps_its_spaces_and_is_cut_between_characters(rig, page):
    spaced = "two  spaces\n\tand a tab"
    assert await shown(rig, page, "same", "spaced", value=spaced) == spaced
    assert await shown(rig, page, "same", "long", value="a" + "😀" * 3000) == f"a{'😀' * 1999}…"
    await shown(rig, page, "fail", "failed", message=spaced)
    assert spaced in await page.locator(".warning").inner_text()
