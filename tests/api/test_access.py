"""Tokens, tenants, other origins and HTTPS."""

import asyncio
import dataclasses
import ssl

import aiohttp
import pytest
from msgspec.structs import replace

from stoker.api.routes import ROUTES
from stoker.api.server import serve
from stoker.client import AsyncClient
from stoker.cluster.configuration.credentials import issue_certificates, tls_files
from stoker.config import split_address
from stoker.errors import BadRequest, ConfigError, Conflict, Forbidden, Unauthorized
from tests.api.rig import TENANTS, TOKENS


def bearer(name):
    return {"Authorization": f"Bearer {TOKENS[name]}"}


def path_of(route):
    query = {"drop_events": "?through=0", "answer_question": "?at=0"}.get(
        route.handler.__name__, "?path=a" * route.path.endswith("/content")
    )
    return route.path.format(id="s", message_id="m", seq=1, name="box-0") + query


def body_of(route):
    bodies = {"upload_file": {"data": b"a"}, "keep_files": {"json": {"name": "a"}}}
    return bodies.get(route.handler.__name__, {"json": {}})


@pytest.fixture
async def url(rig):
    return await rig.front(tenants=TENANTS)


@pytest.mark.parametrize("header", [None, "Bearer", "Bearer wrong-secret", "Basic wrong-secret"])
async def test_nothing_of_the_cluster_is_told_without_a_token(url, header):
    calls = [(route.method, path_of(route)) for route in ROUTES]
    calls += [("GET", "/metrics"), ("GET", "/metrics/cluster"), ("GET", "/v1/models")]
    async with aiohttp.ClientSession(url, headers=header and {"Authorization": header}) as http:
        for method, path in calls:
            response = await http.request(method, path)
            assert (response.status, response.headers["WWW-Authenticate"]) == (401, "Bearer")
            assert "wrong-secret" not in await response.text()
        for path in ("/health", "/ready", "/", "/openapi.json"):
            assert (await http.get(path)).status == 200


async def test_a_token_in_a_malformed_request_is_not_logged(url, caplog):
    caplog.set_level("DEBUG")
    reader, writer = await asyncio.open_connection(*split_address(url.removeprefix("http://")))
    writer.write(b"GET /v1/stats HTTP/1.1\r\nAuthorization: the-secret\x00\r\n\r\n")
    assert b" 400 " in await reader.readline()
    writer.close()
    assert "the-secret" not in caplog.text


async def test_a_tenant_can_neither_see_nor_touch_anothers_session(url):
    async with (
        AsyncClient(url, token=TOKENS["ann"]) as ann,
        AsyncClient(url, token=TOKENS["bob"]) as bob,
        aiohttp.ClientSession(url, headers=bearer("bob")) as http,
    ):
        session = await ann.open("echo", id="s")
        for route in ROUTES:
            if "{id}" in route.path and route.handler.__name__ != "open_session":
                assert (
                    await http.request(route.method, path_of(route), **body_of(route))
                ).status == (403 if route.for_operators else 404)
        with pytest.raises(Forbidden):
            await bob.session("s", tenant="ann").status()
        with pytest.raises(Forbidden):
            await bob.list(tenant="ann")
        assert await bob.list() == []
        await (await bob.open("echo", id="s")).delete()
        await session.send("bye")
        assert await session.result() == 0


async def test_only_operators_see_that_two_tenants_have_one_id(url):
    async with (
        AsyncClient(url, token=TOKENS["ann"]) as ann,
        AsyncClient(url, token=TOKENS["bob"]) as bob,
        AsyncClient(url, token=TOKENS["ops"]) as ops,
    ):
        for tenant in ann, bob:
            assert (await (await tenant.open("echo", id="s")).status()).id == "s"
        with pytest.raises(BadRequest):
            await bob.session("s~bob").status()
        for options in {}, {"tenant": "cy"}:
            with pytest.raises(Conflict):
                await ops.open("echo", id="s", **options)
        with pytest.raises(BadRequest):
            await ops.open("echo", id="t~bob")
        listed = [(status.id, status.tenant) for status in await ops.list()]
        assert listed == [("s", "ann"), ("s~bob", "bob")]
        assert [(await ops.session(id).status()).tenant for id, _ in listed] == ["ann", "bob"]
        assert (await ops.session("s", tenant="bob").status()).tenant == "bob"


async def test_a_tenant_that_becomes_an_operator_never_takes_anothers_session_for_its_own(rig, url):
    for name in "ann", "bob":
        async with AsyncClient(url, token=TOKENS[name]) as client:
            await client.open("echo", id="s")
    url = await rig.front(tenants=TENANTS | {"bob": replace(TENANTS["bob"], operator=True)})
    async with aiohttp.ClientSession(url, headers=bearer("bob")) as http:
        for route in ROUTES:
            if "{id}" in route.path and route.handler.__name__ != "open_session":
                response = await http.request(route.method, path_of(route), **body_of(route))
                assert response.status == 409
        for name in "ann", "bob":
            status = await (await http.get("/v1/sessions/s", params={"tenant": name})).json()
            assert status["tenant"] == name


async def test_the_fleet_is_for_operators(url):
    own = "/v1/sessions", "/v1/usage", "/v1/user-tokens"
    calls = [(route.method, path_of(route)) for route in ROUTES if not route.path.startswith(own)]
    calls += [("GET", f"/metrics{part}") for part in ("", "/cluster", "/usage")]
    async with aiohttp.ClientSession(url) as http:
        for method, path in calls:
            assert (await http.request(method, path, headers=bearer("ann"))).status == 403
            # The name is that of a sandbox in the file, and no body is sent.
            expected = 404 if "nodes" in path else 409 if "servers/" in path else 200
            expected = 400 if method in ("PATCH", "POST") and "enable" not in path else expected
            assert (await http.request(method, path, headers=bearer("ops"))).status == expected


async def test_an_operator_sees_every_tenant_and_may_act_for_one(url):
    async with AsyncClient(url, token=TOKENS["ops"]) as ops:
        await ops.open("echo", id="a", tenant="ann")
        await ops.open("echo", id="o")
        assert [status.tenant for status in await ops.list()] == ["ann", "ops"]
    async with AsyncClient(url, token=TOKENS["ann"]) as ann:
        assert [status.id for status in await ann.list()] == ["a"]
    async with AsyncClient(url, token="wrong") as nobody:
        with pytest.raises(Unauthorized):
            await nobody.list()


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "https://elsewhere.example"},
        {"Origin": "http://127.0.0.1:1"},
        {"Origin": "null"},
        {"Host": "rebound.example"},
        {"Host": "127.0.0.1.rebound.example", "Origin": "http://127.0.0.1.rebound.example"},
        {"Sec-Fetch-Site": "cross-site"},
        {"Sec-Fetch-Site": "same-site"},
    ],
    ids=str,
)
async def test_another_origin_cannot_drive_a_local_cluster(rig, http, headers):
    await http.put("/v1/sessions/s", json={"agent": "echo"})
    for method, path in [("POST", "/v1/sessions/s/close"), ("GET", "/v1/sessions")]:
        response = await http.request(method, path, headers=headers)
        assert response.status == 403
        assert "Access-Control-Allow-Origin" not in response.headers
    status = await http.get("/v1/sessions/s", headers={"Origin": rig.url})
    assert (await status.json())["state"] in ("working", "waiting")


async def test_one_tenants_waits_leave_room_for_the_others(rig, monkeypatch, until):
    monkeypatch.setattr("stoker.api.occupancy.REQUESTS_MAX", 4)
    async with aiohttp.ClientSession(await rig.front(tenants=TENANTS)) as http:

        async def follow(name):
            await http.put(f"/v1/sessions/{name}", json={"agent": "echo"}, headers=bearer(name))
            return await http.get(f"/v1/sessions/{name}/stream", headers=bearer(name))

        streams = [await follow(name) for name in ["ann"] * 4 + ["bob"] * 2]
        assert [stream.status for stream in streams] == [200, 200, 200, 503, 200, 503]
        assert (await http.get("/ready")).status == 200
        streams[0].close()

        async def room_again():
            return (await follow("bob")).status == 200

        await until(room_again)


async def test_a_form_cannot_pass_for_json(http):
    response = await http.put("/v1/sessions/s", data='{"agent": "echo"}')
    assert response.status == 400
    assert "Content-Type" in await response.text()


async def test_beyond_loopback_nothing_is_served_without_tokens(rig):
    node = replace(rig.ctx.node, http="0.0.0.0:7420")
    with pytest.raises(ConfigError, match="token"):
        await serve(dataclasses.replace(rig.ctx, node=node), rig.host)


async def test_https_needs_the_ca_and_no_client_certificate(rig, tmp_path):
    issue_certificates(tls := tls_files(tmp_path), [])
    url = await rig.front(tls=tls, tenants=TENANTS)
    trusting = ssl.create_default_context(cafile=tls.ca)
    async with AsyncClient(url, token=TOKENS["ann"], ssl=trusting) as client:
        assert await (await client.open("same", {"value": 1})).result() == 1
    async with AsyncClient(url, token=TOKENS["ann"]) as client:
        with pytest.raises(ConfigError, match="not trusted"):
            await client.list()
