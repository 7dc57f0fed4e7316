"""Groups and labels over HTTP, from the commands and without the client."""

import aiohttp

from tests.api.rig import running
from tests.cluster.test_operating import Shell


async def test_a_group_is_opened_and_listed():
    shell = Shell()
    async with running() as rig, aiohttp.ClientSession(rig.url) as http:
        shell.url = rig.url
        assert await shell("start echo --id a --group u --label 'title=é=&\"' --keep") == "u,a"
        await shell("start echo --id b --group u")
        await shell("start echo --id c")
        await shell("send u,a hello")
        rows = (await shell("list --group u --latest")).splitlines()[1:]
        assert [row.split()[0] for row in rows] == ["u,a", "u,b"]
        assert "u,b" not in (found := await shell("list --label 'title=é=&\"'")) and "u,a" in found
        assert "NAME=TEXT" in await shell("list --label title", code=2)
        for query in "labels=[1]", "labels={", "group=a,b", "order=updated&after=u,a":
            async with http.get(f"/v1/sessions?{query}") as reply:
                assert reply.status == 400, query
