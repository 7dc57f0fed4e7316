"""A user of the OpenAI-compatible routes, who retries with an idempotency key."""

import asyncio
import json
import random
import secrets

from audit.plan import TENANTS
from audit.record import digest, note

PATH = "/v1/chat/completions"


class Chat:
    def __init__(self, wire, id):
        self.wire, self.id = wire, id
        self.tenant = random.choice(TENANTS)
        self.headers = random.choice(
            [{}, {"X-Session-ID": id}, {"X-Session-ID": id, "X-Agent-ID": "a"}]
        )
        self.messages = [{"role": "system", "content": "Be brief. " * 50}]
        self.calls = []

    async def turn(self):
        if len(self.messages) > 3 and random.random() < 0.2:
            del self.messages[1:3]
        if random.random() < 0.3:
            return await self._without_key()
        label = f"{self.id}/{len(self.calls)}"
        text = f"ask {label} {random.choice([0, 0.1, 0.5, 2])}"
        messages = [*self.messages, {"role": "user", "content": text}]
        note("prompt", label=label, digest=digest(messages))
        self.calls.append((label, messages))
        copies = [self._call(label, messages) for _ in range(random.choice([1, 1, 2]))]
        if answer := (await asyncio.gather(*copies))[0]:
            self.messages = [*messages, {"role": "assistant", "content": answer}]
        label, messages = random.choice(self.calls)
        if random.random() < 0.3:
            await self._call(label, messages)
        elif random.random() < 0.2:
            await self._call(label, [{"role": "user", "content": f"ask {label} 0"}], misuse=True)

    async def _without_key(self):
        """One try, which is often abandoned. The chat must then go on as if it had not been."""
        label = f"{self.id}/once{secrets.token_hex(4)}"
        messages = [*self.messages, {"role": "user", "content": f"ask {label} 0.4"}]
        note("prompt", label=label, digest=digest(messages))
        reply = await self.wire.once("POST", PATH, self.tenant, _body(messages), self.headers)
        if reply.status not in (0, 503) and (answer := self._note(label, reply, keyed=False)):
            self.messages = [*messages, {"role": "assistant", "content": answer}]

    async def read_back(self):
        for label, messages in self.calls:
            await self._call(label, messages)

    async def _call(self, label, messages, misuse=False):
        headers = {**self.headers, "Idempotency-Key": label}
        while True:
            reply = await self.wire.insist("POST", PATH, self.tenant, _body(messages), headers)
            if (answer := self._note(label, reply, misuse)) or reply.status not in (200, 429):
                return answer
            await asyncio.sleep(0.3)

    def _note(self, label, reply, misuse=False, keyed=True):
        answer = content(reply.body) if reply.status == 200 else None
        about = {"session": self.id, "label": label, "named": bool(self.headers), "misuse": misuse}
        seen = {"status": reply.status, "value": answer, "body": None if answer else reply.body}
        note("chat", since=reply.since, keyed=keyed, **about, **seen)
        return answer


def _body(messages):
    stream = random.random() < 0.5
    return {"model": "mock", "messages": messages, "temperature": 0.5, "stream": stream}


def content(body):
    """None for a stream that ended with an error, or too soon."""
    if isinstance(body, dict):
        return body["choices"][0]["message"]["content"]
    lines = [line[5:].strip() for line in body.splitlines() if line.startswith("data:")]
    chunks = [json.loads(line) for line in lines if line != "[DONE]"]
    if "[DONE]" not in lines or any("error" in chunk for chunk in chunks):
        return None
    choices = [choice for chunk in chunks for choice in chunk["choices"]]
    return "".join(choice["delta"].get("content") or "" for choice in choices)
