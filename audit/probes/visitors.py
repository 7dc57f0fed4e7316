"""User tokens, while nodes fail: each reaches its own group and no other, until it ends."""

import asyncio
import hashlib
import itertools
import random
import secrets
import time

TENANT, STORM_S, GROUPS = "shop", 60, 4
REFUSALS = (401, 403)
NO_ANSWER = (0, 503)


async def _new_tenant_token(lab):
    """It ends the last one, and so every user token that was minted with that."""
    token = secrets.token_hex(24)
    change = {"token_sha256": hashlib.sha256(token.encode()).hexdigest()}
    reply = await lab.call("PATCH", f"/v1/tenants/{TENANT}", change, "operator")
    assert reply.status == 200, reply
    return token


async def _mint(lab, backend, group, ttl_s=3600):
    grant = {"group": group, "agents": ["echo"], "ttl_s": ttl_s}
    return (await lab.call("POST", "/v1/user-tokens", grant, backend)).body


def _requests(group, generation):
    """All that a user may do to a group that is its own."""
    path = f"/v1/sessions/{group},chat"
    return [
        ("GET", f"/v1/sessions?group={group}", None),
        ("GET", path, None),
        ("GET", f"{path}/events", None),
        ("PUT", f"{path}/messages/{secrets.token_hex(4)}?{generation}", "intruder"),
        ("POST", f"{path}/close?{generation}", None),
        ("PUT", f"{path}-2?{generation}", {"agent": "echo", "args": {}}),
    ]


async def user_tokens_in_a_storm(lab):
    backend, groups = await _new_tenant_token(lab), [lab.name() for _ in range(GROUPS)]
    tokens = {group: (await _mint(lab, backend, group))["token"] for group in groups}
    brief = await _mint(lab, backend, groups[0], ttl_s=STORM_S / 4)
    generations, sent, tries = {}, {group: [] for group in groups}, []
    for group, token in tokens.items():
        path = f"/v1/sessions/{group},chat"
        await lab.call("PUT", path, {"agent": "echo", "args": {}}, token)
        generations[group] = await lab.generation(path, token)

    async def talk(group):
        for turn in itertools.takewhile(lambda _: not storm.done(), itertools.count()):
            path = f"/v1/sessions/{group},chat/messages/m{turn}?{generations[group]}"
            if (await lab.wire.insist("PUT", path, tokens[group], f"{group} {turn}")).status == 200:
                sent[group].append(f"{group} {turn}")
            await asyncio.sleep(0.3)

    async def stray(token, targets, until):
        while not until():
            group = random.choice(targets)
            method, path, body = random.choice(_requests(group, generations[group]))
            reply = await lab.wire.once(method, path, token, body, limit_s=2)
            tries.append((method, path, reply.status))
            await asyncio.sleep(0.05)

    async with lab.storm(STORM_S) as storm, asyncio.TaskGroup() as tasks:
        for group, token in tokens.items():
            tasks.create_task(talk(group))
            tasks.create_task(stray(token, [it for it in groups if it != group], storm.done))
        await asyncio.sleep(brief["expires_at"] + 1 - time.time())
        await stray(brief["token"], groups[:1], storm.done)
    await lab.wire.ready()
    for group, token in tokens.items():

        async def has_heard_all(group=group, token=token):
            path = f"/v1/sessions/{group},chat/events"
            events = (await lab.call("GET", path, tenant=token)).body["events"]
            return bool(events) and [each["value"] for each in events] == sent[group]

        lab.expect("a user sees all its own, and only that", await lab.until(has_heard_all), True)
        listed = (await lab.call("GET", f"/v1/sessions?group={group}", tenant=token)).body
        ids = [each["id"] for each in listed["sessions"]]
        lab.expect("  and lists only its own", ids, [f"{group},chat"])
    async with lab.nodes("host")[0].paused():  # It sleeps through the change.
        await _new_tenant_token(lab)
    until_s = time.time() + 5
    await stray(tokens[groups[0]], groups[:1], lambda: time.time() > until_s)
    served = [each for each in tries if each[2] not in (*REFUSALS, *NO_ANSWER)]
    lab.expect("no token reaches another group, or outlasts its end", served, [])
    lab.expect("  and both refusals were seen", {*REFUSALS} - {it[2] for it in tries}, set())
    await lab.call("DELETE", f"/v1/tenants/{TENANT}", tenant="operator")


PROBES = [user_tokens_in_a_storm]
