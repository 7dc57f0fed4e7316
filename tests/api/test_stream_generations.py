"""A stream follows one session, whatever happens to its id."""

import re

from stoker.api import routes

PATH = "/v1/sessions/s"


async def test_a_stream_does_not_go_on_in_the_next_session(http, monkeypatch):
    await http.put(PATH, json={"agent": "echo"})
    await http.put(f"{PATH}/messages/1", json="first")
    page = await (await http.get(f"{PATH}/events?wait_s=30")).json()
    write, reused = routes.write, []

    async def write_slowly(*args):
        await write(*args)
        if not reused:
            reused.append(await http.delete(PATH))
            await http.put(PATH, json={"agent": "count", "args": {"to": 4}})

    monkeypatch.setattr(routes, "write", write_slowly)
    response = await http.get(f"{PATH}/stream")
    lines = re.findall(r"^(?:id|event): .*", await response.text(), re.MULTILINE)
    assert lines == ["event: message", "id: 1", "event: deleted", "id: deleted"]
    assert response.headers["Stoker-Generation"] == page["status"]["generation"] != ""
    again = await http.get(f"{PATH}/stream", headers={"Last-Event-ID": "deleted"})
    assert again.status == 404
