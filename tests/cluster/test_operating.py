"""An operator's days on real processes, through the command line, the client and the page."""

import asyncio
import json
import re
import signal

import aiohttp
import pytest
from click.testing import CliRunner
from playwright.async_api import expect

from stoker import Forbidden, OverBudget, Unauthorized
from stoker.cli.main import main
from stoker.client import AsyncClient
from stoker.standins.server import FleetSpec, Served, serving
from tests.api.test_page import page  # noqa: F401

APP = """
import stoker

app = stoker.App("desk")
coder = app.model("coder")
SYSTEM = app.prompt("system", "Be brief.")

@app.tool
def look_up(text: str) -> str:
    return text

@app.agent
async def desk() -> None:
    chat = coder.chat(system=SYSTEM, max_tokens=4)
    while True:
        reply = await chat.reply("Plain words.", look_up(await stoker.receive(str)))
        stoker.emit(reply.usage._asdict())
"""
SHARED = "--shared-cache", "--stream", "trusted"


class Shell:
    """Runs the commands that talk to a cluster in this process."""

    url = token = None

    async def __call__(self, line, code=0):
        env = {"STOKER_URL": self.url, "STOKER_TOKEN": self.token}
        done = await asyncio.to_thread(CliRunner().invoke, main, line, env=env)
        assert done.exit_code == code, done.output
        return done.output.strip()

    async def until(self, line, pattern):
        async with asyncio.timeout(60):
            while not re.search(pattern, said := await self(line)):  # noqa: ASYNC110
                await asyncio.sleep(0.2)
        return said


async def say(url, token=None, after=0):
    async with AsyncClient(url, token=token) as client:
        session = await client.open("desk", id="only")
        session.cursor = after
        await session.send("Hello")
        return (await session.next_event()).value


async def test_shipping_a_change(stoker, ready, ended, etcd, page, tmp_path):  # noqa: F811
    shell, run = Shell(), ("app.py", "--port", "0", "--sandboxes", "1")
    (tmp_path / "reworded.py").write_text(
        reworded := APP.replace("Be brief.", "Be very brief. " * 20)
    )
    (tmp_path / "strays.py").write_text(strays := APP.replace("Plain words.", "Other words."))
    (tmp_path / "app.py").write_text(APP)
    live = stoker("up", *run, "--hosts", "1")
    first = await say(await ready(live))
    check = "upgrade", "check", "stoker-data/cluster.toml"
    good, bad = stoker(*check, "reworded.py"), stoker(*check, "strays.py")
    assert await ended(good) == (0, "0 of 1 live session would park.")
    code, said = await ended(bad)
    assert code == 1 and "desk: only" in said and "app.prompt" in said
    for source in (strays, reworded):
        live.signal(signal.SIGTERM)
        await ended(live)
        (tmp_path / "app.py").write_text(source)
        shell.url = await ready(live := stoker("up", *run))
        if source is strays:
            await shell.until("status", warning := "Parked sessions: 1|cannot run 1 of")
            await page.goto(shell.url)
            await expect(page.locator("main")).to_contain_text(re.compile(warning))
            await page.goto("about:blank")
    assert (await say(shell.url, after=1))["prompt_tokens"] > first["prompt_tokens"] + 60


async def test_tenants_usage_and_servers(stoker, ready, ended, page, tmp_path):  # noqa: F811
    async with (
        serving(FleetSpec([Served("a"), Served("b")])) as urls,
        aiohttp.ClientSession() as http,
    ):
        shell, run = Shell(), ("dev", "app.py", "--port", "0", "--model", f"coder={urls['a']}")
        (tmp_path / "app.py").write_text(APP)

        async def call(path, token, body=None):
            method, headers = "POST" if body else "GET", {"Authorization": f"Bearer {token}"}
            async with http.request(method, shell.url + path, json=body, headers=headers) as reply:
                return reply.status, await reply.text()

        async def chat(token, pool="coder"):
            body = {"model": pool, "max_tokens": 4, "messages": [{"role": "user", "content": "Hi"}]}
            return await call("/v1/chat/completions", token, body)

        async def stop(child):
            child.kill()
            await ended(child)

        shell.url = await ready(live := stoker(*run))
        assert "stoker token CONFIG" in await shell("tenant token acme", code=1)
        await shell("tenant set ops")
        assert "shared_cache" in await shell("tenant set second", code=1)
        await stop(live)
        shell.token = await shell("token stoker-data/cluster.toml ops --operator")
        shell.url = await ready(live := stoker(*run, *SHARED))

        # Tenants and tokens
        for line, said in (
            ("tenant revoke ops", "only operator"),
            ("tenant remove ops", "in the cluster's file"),
            ("tenant revoke nobody", "no tenant"),
            ("tenant set acme --weight 0", "weight"),
            ("tenant set acme --tokens-per-day lots", "whole number"),
            ("usage --since 2000-01-01", "24 months"),
            ("server add b coder ftp://b", "needs a `url`"),
            (f"server add b coder {urls['b']} --engine mine", "not one of"),
            (f"server add b coder {urls['b']} --api-key-env HOME", "STOKER_KEY_"),
        ):
            assert said in await shell(line, code=1 + ("lots" in line))
        old, token = [await shell("tenant token acme") for _ in range(2)]
        in_file, shell.token = shell.token, await shell("tenant token ops")
        with pytest.raises(Unauthorized):
            await say(shell.url, old)

        # Usage
        used, direct = await say(shell.url, token), json.loads((await chat(token))[1])["usage"]
        await chat(shell.token)
        prompt = used["prompt_tokens"] + direct["prompt_tokens"]
        output = used["output_tokens"] + direct["completion_tokens"]
        rows = rf"acme +coder +2 +{prompt} +0 +{output} .*\nacme +sandbox +1 .*\nops +coder +1 "
        await shell.until("usage", rows)
        metrics = (await call("/metrics/usage", shell.token))[1]
        assert f'stoker_used_output_tokens_total{{pool="coder",tenant="acme"}} {output}' in metrics
        assert (await call("/metrics/usage", token))[0] == 403

        # Budgets
        await shell(f"tenant set acme --weight 2 --tokens-per-month {prompt + output}")
        status, said = await chat(token)
        assert status == 402 and f"has used {prompt + output} tokens" in said
        async with AsyncClient(shell.url, token=token) as client:
            assert {row.tenant for row in (await client.usage(by_day=True)).rows} == {"acme"}
            with pytest.raises(OverBudget):
                await client.open("desk")
            for request in (
                client.usage(tenant="ops"),
                client.set_tenant("acme", tokens_per_month=None),
                client.add_server("b", "coder", urls["b"]),
            ):
                with pytest.raises(Forbidden):
                    await request
        await page.goto(f"{shell.url}/#/usage")
        await page.get_by_label("Bearer token").fill(shell.token)
        await page.keyboard.press("Enter")
        await expect(page.locator("main")).to_contain_text(f"a month{prompt + output}used up")
        await expect(page.locator("main")).to_contain_text(f"acmecoder2{prompt}0{output}")
        await page.get_by_role("link", name="acme").first.click()
        await expect(page.locator("h1")).to_have_text("Usage of acme")

        # Servers
        by_name = "dns+" + urls["b"].replace("127.0.0.1", "localhost")
        await shell(f"server add pods other {by_name} --shared-cache")
        await shell.until("server list", up := r"pods@127.0.0.1 +\S+ +up")
        await page.get_by_role("link", name="Overview").click()
        await expect(page.locator('[data-instance="pods@127.0.0.1"]')).to_be_visible()

        # All of it outlasts a kill, a backup and a restore.
        await stop(live)
        assert (await ended(stoker("backup", "stoker-data/cluster.toml", "saved")))[0] == 0
        shell.url = await ready(
            copy := stoker(*run, *SHARED, "--data", "new", "--restore", "saved")
        )
        assert (await chat(token))[0] == 401
        async with AsyncClient(
            shell.url, token=copy.log.read_text().split("TOKEN=")[1].split()[0]
        ) as client:
            await client.enable_tokens()
        assert [(await chat(each))[0] for each in (in_file, old, token)] == [401, 401, 402]
        assert re.search(rows, await shell("usage"))
        await shell.until("server list", up)
        await shell("tenant set acme --tokens-per-month none")
        assert (await chat(token, "other"))[0] == 200
        assert re.search(r"acme +yes +no +no +2 +- +-", await shell("tenant list"))
        await shell("drain pods")
        await shell("server remove pods")
        await shell("tenant remove acme")
        assert (await chat(token))[0] == 401
        assert "pods" not in await shell.until("status --instances", "No warnings")
