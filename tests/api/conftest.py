import aiohttp
import pytest

from tests.api.rig import running


@pytest.fixture
async def rig():
    async with running() as rig:
        yield rig


@pytest.fixture
async def http(rig):
    async with aiohttp.ClientSession(rig.url) as http:
        yield http
