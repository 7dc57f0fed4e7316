"""A tool that works on a sandbox works in a rehearsal."""

import asyncio
import subprocess

import pytest

import stoker

app = stoker.App("real")


@app.tool(timeout=30)
def own_loop() -> int:
    return asyncio.run(asyncio.sleep(0, 3))


@app.tool(timeout=30)
async def polling() -> int:
    process = subprocess.Popen("sleep 0.5; exit 3", shell=True)  # noqa: ASYNC220
    while process.poll() is None:  # noqa: ASYNC110
        await asyncio.sleep(0.2)
    await asyncio.sleep(20)
    return process.returncode


@app.agent
async def use(tool: str) -> int:
    return await {"own_loop": own_loop, "polling": polling}[tool]()


@pytest.mark.parametrize("tool", ["own_loop", "polling"])
def test_a_tool_can_run_a_loop_or_poll_a_process(rehearse, tool):
    assert rehearse(app, use, {"tool": tool}).result == 3
