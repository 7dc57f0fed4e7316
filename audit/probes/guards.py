"""Access, limits, and the refusals of the OpenAI-compatible routes."""

import asyncio
import contextlib
import json
import ssl
import time
import tomllib

import tomli_w

from audit.record import padded
from audit.wire import BROKEN, frames

MIB = 1 << 20


async def access(lab):
    id = await lab.open("echo")
    session = f"/v1/sessions/{id}"
    for path in (session, "/v1/sessions", "/v1/models", "/metrics", "/v1/overview"):
        statuses = [(await lab.call("GET", path, tenant=who)).status for who in ("", "wrong")]
        lab.expect(f"{path} needs a token", statuses, [401, 401])
    for method, path in [
        ("GET", "/v1/overview"),
        ("GET", "/v1/stats"),
        ("GET", "/metrics"),
        ("GET", "/metrics/cluster"),
        ("PUT", "/v1/drains/host-0"),
        ("DELETE", "/v1/drains/host-0"),
        ("GET", f"{session}?tenant=red"),
        ("GET", "/v1/sessions?tenant=red"),
    ]:
        reply = await lab.call(method, path, tenant="blue")
        lab.expect(f"{method} {path} is for operators", reply.status, 403)
    same = await lab.call("PUT", session, {"agent": "echo", "args": {}}, "blue")
    own = await lab.call("GET", session, tenant="red")
    tenants = [same.body.get("tenant"), own.body["tenant"]]
    lab.expect("another tenant gets a session of its own under that id", tenants, ["blue", "red"])
    distinct = same.body.get("generation") != own.body["generation"]
    lab.expect("  which is not the first", distinct, True)
    lab.expect(
        "an operator sees all", (await lab.call("GET", session, None, "operator")).status, 200
    )
    logs = "".join(path.read_text() for path in (lab.plan.folder / "records").glob("*.log"))
    lab.expect("no token is logged", [t for t in lab.plan.tokens.values() if t in logs], [])
    member, host = lab.plan.of("ledger")[0], lab.plan.of("host")[0]
    for place, port in [*((member, port) for port in member.ports), (host, host.ports[1])]:
        answer = await _answer_without_certificate(lab, place.ip, port)
        lab.expect(f"{place.name}:{port} needs a certificate", answer, b"")


async def _answer_without_certificate(lab, ip, port):
    trust = ssl.create_default_context(cafile=lab.plan.folder / "tls" / "ca.crt")
    with contextlib.suppress(ssl.SSLError, ConnectionResetError):
        reader, writer = await asyncio.open_connection(ip, port, ssl=trust)
        with contextlib.closing(writer):
            writer.write(b"GET /health HTTP/1.0\r\n\r\n")
            return await asyncio.wait_for(reader.read(100), 10)
    return b""


async def limits(lab):
    for id, status in [("x" * 128, 200), ("x" * 129, 400), ("a%20b", 400), ("a%2Fb", 400)]:
        reply = await lab.call("PUT", f"/v1/sessions/{id}", {"agent": "echo"})
        lab.expect(f"the id {id[:8]} of {len(id)} characters", reply.status, status)
    id = await lab.open("echo")
    for query in ("events?wait_s=61", "events?wait_s=nan", "events?after=-1", "events?after=x"):
        lab.expect(query, (await lab.call("GET", f"/v1/sessions/{id}/{query}")).status, 400)
    lab.expect("a page of 5,001", (await lab.call("GET", "/v1/sessions?limit=5001")).status, 400)
    odd = ["\u2028\n\r\0 data: \U0001f525", 2**70, 0.1, {"": None}, json.loads("[" * 64 + "]" * 64)]
    largest = padded("largest", 16 * MIB)[: 16 * MIB - 2]
    statuses = [await lab.send(id, value) for value in [*odd, largest]]
    lab.expect("odd values, 64 levels and 16 MiB are taken", statuses, [200] * 6)
    lab.expect("65 levels are not", await lab.send(id, [odd[-1]]), 413)
    lab.expect("a byte more is not", await lab.send(id, largest + "x"), 413)
    for text in (b"{", b"NaN", b'"\xff"', b'"\\ud800"', b"1e999", b""):
        lab.expect(f"the message {text!r} is refused", await lab.send(id, text), 400)
    await lab.send(id, "last")
    await lab.restart()
    await lab.send(id, "bye")
    lab.expect("the session lives on", await lab.result(id), None)
    events = await lab.events(id)
    lab.expect("odd values come back whole", events[:5], odd)
    lab.expect("so does 16 MiB, after a blackout", events[5:] == [largest, "last"], True)

    id = await lab.open("sleeper", label=lab.name(), seconds=3600)
    slots = asyncio.Semaphore(30)

    async def send(number):
        async with slots:
            return await lab.send(id, number, f"m{number}")

    statuses = await asyncio.gather(*map(send, range(1020)))
    lab.expect("1,000 unread messages", [statuses.count(200), statuses.count(413)], [1000, 20])
    lab.expect("a repeat is still taken", await send(statuses.index(200)), 200)


async def call_limits(lab):
    args = {"label": lab.name(), "size": 16 * MIB}
    lab.expect("a result", await lab.run("call", tool="work", options={}, args=args), "TooLarge")
    lab.expect("32 nested agents", await lab.run("nest", depth=32), 32)
    lab.expect("40 nested agents", (await lab.run("nest", depth=40))[0], "failed")
    lab.expect("10,000 calls", await lab.run("fan", label=lab.name(), count=10_000), 10_000)
    lab.expect("10,001 calls", (await lab.run("fan", label=lab.name(), count=10_001))[0], "failed")
    lab.expect("256 MiB", await lab.run("hoard", label=lab.name(), size=15 * MIB), ["TooLarge", 17])


async def gateway(lab):
    async def chat(text, tenant="red", key="", **fields):
        body = {"model": "mock", "messages": [{"role": "user", "content": text}], **fields}
        headers = {"X-Session-ID": "shared"} | ({"Idempotency-Key": key} if key else {})
        reply = await lab.call("POST", "/v1/chat/completions", body, tenant, headers)
        return (
            reply.body["choices"][0]["message"]["content"] if reply.status == 200 else reply.status
        )

    text = f"ask {lab.name()} 0"
    red, blue = await chat(text, "red", "k"), await chat(text, "blue", "k")
    lab.expect("tenants do not share keys", red != blue and "#" in blue, True)
    lab.expect("other options are another request", await chat(text, key="k", temperature=1), 422)
    lab.expect("a field that is not passed on", await chat(text, unheard_of=1), 400)
    squat = await lab.call("PUT", "/v1/sessions/chat:red:later", {"agent": "echo"}, "blue")
    lab.expect("a tenant cannot take another's gateway id", squat.status, 403)
    lab.expect("n above 1", await chat(text, n=2), 400)
    lab.expect("logprobs", await chat(text, logprobs=True), 400)
    lab.expect("an unknown model", await chat(text, model="other"), 404)
    failing = f"ask {lab.name()} 0 bad {time.time() + 3}"
    lab.expect("an engine's refusal", await chat(failing, key="f"), 400)
    await asyncio.sleep(3)
    lab.expect("a failure is not remembered", "#" in str(await chat(failing, key="f")), True)
    for key, count in (("", 0), ("kept", 1)):
        label = lab.name()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(chat(f"ask {label}/ 4 none 0", key=key), 1)
        await asyncio.sleep(5)
        claim = f"a disconnect with the key {key!r} leaves {count} calls to finish"
        lab.expect(claim, len(lab.noted(f"{label}/", "made")), count)
    for batch in range(0, 2200, 20):
        keys = range(batch, batch + 20)
        await asyncio.gather(*(chat(f"ask many/{n} 0", key=f"many-{n}") for n in keys))
    await lab.restart()
    lab.expect("a key outlives 2,200 calls and a blackout", await chat(text, key="k"), red)


async def slow_clients(lab):
    host, id = lab.plan.of("host")[0], await lab.open("echo")
    for _ in range(4):
        await lab.send(id, padded("slow", 8 * MIB))
    trust = ssl.create_default_context(cafile=lab.plan.folder / "tls" / "ca.crt")
    head = f"HTTP/1.1\r\nHost: {host.ip}\r\nAuthorization: Bearer {lab.plan.tokens['red']}\r\n"
    body = "Content-Type: application/json\r\nContent-Length: 9\r\n\r\n1"

    async def dropped(request, idle_s):
        reader, writer = await asyncio.open_connection(host.ip, host.ports[0], ssl=trust)
        with contextlib.closing(writer):
            writer.write(request.encode())
            await asyncio.sleep(idle_s)
            try:
                await asyncio.wait_for(reader.read(), 10)
            except OSError as error:
                return not isinstance(error, TimeoutError)
            return True

    clients = {
        "a reader that stalls": dropped(f"GET /v1/sessions/{id}/stream {head}\r\n", 65),
        "a sender that stalls": dropped(f"PUT /v1/sessions/{id}/messages/x {head}{body}", 65),
        "half a request line": dropped("GET /hea", 80),
        "a connection that says nothing": dropped("", 80),
    }
    for claim, closed in zip(clients, await asyncio.gather(*clients.values()), strict=True):
        lab.expect(f"{claim} is disconnected", closed, True)


async def streams(lab):
    """Each session is followed at every host. When one is cut off, no stream may sit silent."""
    ids, wire = [await lab.open("echo") for _ in range(9)], lab.wire
    victim, healthy, _ = wire.hosts

    async def follow(id, host):
        with contextlib.suppress(*BROKEN):
            async with wire.request("GET", host, f"/v1/sessions/{id}/stream", "red") as response:
                await anext(frames(response), None)

    readers = [asyncio.create_task(follow(id, host)) for id in ids for host in wire.hosts]
    await asyncio.sleep(2)
    others = [place.name for place in lab.plan.places if place.name != victim]
    with lab.machine.network.cut([link for o in others for link in ((victim, o), (o, victim))]):
        for id in ids:
            await wire.insist("PUT", f"/v1/sessions/{id}/messages/m", "red", 1, host=healthy)
        _, silent = await asyncio.wait(readers, timeout=10)
        lab.expect("each gives the event, or closes", len(silent), 0)
        ready = await wire.once("GET", "/ready", "", host=victim, limit_s=5)
        lab.expect("the cut-off host is not ready", ready.status, 503)


async def refusals_to_start(lab):
    good, path = tomllib.loads(lab.plan.config.read_text()), lab.plan.config.with_stem("other")
    faulty = {
        "another shard count": good | {"shards": 32},
        "no TLS beyond loopback": {key: good[key] for key in good.keys() - {"tls"}},
        "no token beyond loopback": {key: good[key] for key in good.keys() - {"tenants"}},
        "an unknown key": good | {"shard": 64},
    }
    node = lab.nodes("host")[0]
    async with node.down():
        for claim, config in faulty.items():
            path.write_text(tomli_w.dumps(config))
            prefix = lab.machine.network.prefixes[node.name]
            code, text = await lab.command(
                "node", path, node.name, prefix=["timeout", "20", *prefix]
            )
            traceback = "".join(text.partition("Traceback")[1:])
            lab.expect(f"{claim}: {text.strip()[-70:]}", [code, traceback], [1, ""])


async def private_caches(lab):
    tenants, nodes = lab.setting("tenants"), lab.setting("nodes")
    tenants["red"]["private_cache"] = True
    async with lab.configured(tenants=tenants):
        label = f"{lab.name()}/"
        outcome = await lab.run("ask", text=f"ask {label} 0", options={})
        lab.expect("an engine without salts", [outcome, lab.noted(label)], ["NoPrivateCache", []])
    for instance in (each for node in nodes for each in node.get("instances", ())):
        instance |= {"engine": "vllm"} if "url" in instance else {}
    async with lab.configured(tenants=tenants, nodes=nodes):
        for tenant in ("red", "blue"):
            text = f"ask {label}{tenant} 0 none 0"
            body = {"model": "mock", "messages": [{"role": "user", "content": text}]}
            await lab.call("POST", "/v1/chat/completions", body | {"cache_salt": "own"}, tenant)
        await lab.run("ask", text=f"ask {label}red 0 none 0", options={"cache_salt": "own"})
        salts = [[e["salt"] for e in lab.noted(f"{label}{t}", "salted")] for t in ("red", "blue")]
        salted = [len(salts[0]), len({*salts[0]} - {"own"})]
        lab.expect("only its own salt goes with a private tenant's calls", salted, [2, 1])
        salted = [len(salts[1]), len({*salts[1]} - {"own", *salts[0]})]
        lab.expect("another tenant's gateway calls have another", salted, [1, 1])


PROBES = [
    access,
    limits,
    streams,
    refusals_to_start,
    private_caches,
    slow_clients,
    call_limits,
    gateway,
]
