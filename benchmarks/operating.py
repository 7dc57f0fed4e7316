"""What usage and history cost a step, and how operators' requests scale with tenants.

python benchmarks/operating.py [TENANTS]
"""

import asyncio
import re
import subprocess
import sys
import tempfile
import time
import timeit
from pathlib import Path
from random import Random
from statistics import median

import stoker
from stoker.host.storage.bills import UsageCounts
from stoker.host.storage.packing import pack
from stoker.protocol.outcomes import OK, Timing
from stoker.protocol.requests import Span

APP = """
import stoker
app = stoker.App("a")
model = app.model("m", max_tokens=1)

@app.agent
async def ask(times: int) -> int:
    return sum([(await model.chat().reply("Hi")).usage.prompt_tokens for _ in range(times)])
"""


def costs_of_a_step() -> None:
    draw, tally = Random(0).random, UsageCounts()

    def span(n: int) -> Span:
        timing = Timing(f"coder-{n % 7}", draw(), draw(), 0.0, int(1e5 * draw()), 900 * n, 3 * n)
        times = [1.8e9 + 5 * n + draw() for _ in range(4)]
        known = {"timing": timing, "unsent_s": draw(), "cause": n - 1, "sent_at": times[3]}
        return Span("0.3", n, "model", "coder", (n - 1,), *times[:3], OK, **known)

    spans = [*map(span, range(40))]
    count_s = min(timeit.repeat(lambda: tally.count("t", "coder", spans[1].timing), number=10**4))
    pack_s = min(timeit.repeat(lambda: pack(spans), number=100))
    print(f"counting a step: {count_s * 100:.2f} us")
    print(f"storing its span: {pack_s * 250:.2f} us, {len(pack(spans)) / 40:.0f} bytes")


async def timed(label: str, request, times: int = 9) -> None:
    took_ms = []
    for _ in range(times):
        began = time.perf_counter()
        await request()
        took_ms.append(1e3 * (time.perf_counter() - began))
    print(f"  {label}: {median(took_ms):.1f} ms, at worst {max(took_ms):.1f}", flush=True)


async def requests(client: stoker.AsyncClient, most: int) -> None:
    expected, rng = dict[str, int](), Random(0)

    async def use(tenant: str) -> None:
        times = min(int(rng.paretovariate(1.5)), 30)
        session = await client.open("ask", {"times": times}, tenant=tenant)
        expected[tenant] = await session.result()

    for count in (10, most):
        names, began = [f"t{n}" for n in range(len(expected), count)], time.perf_counter()
        for name in names:
            await client.set_tenant(name, tokens_per_month=10**9, weight=2)
        print(f"{count:,} tenants, added in {time.perf_counter() - began:.1f} s")
        for at in range(0, len(names), 25):
            await asyncio.gather(*map(use, names[at : at + 25]))
        began = time.perf_counter()
        async with asyncio.timeout(60):
            while {it.tenant: it.prompt_tokens for it in (await client.usage()).rows} != expected:  # noqa: ASYNC110
                await asyncio.sleep(0.2)
        print(f"  the totals were exact after {time.perf_counter() - began:.1f} s")
        await timed("change a tenant", lambda: client.set_tenant("t0", weight=1 + rng.random()))
        await timed("one tenant's usage", lambda: client.usage(tenant="t0"))
        await timed("all usage", client.usage)
        for label, pick in ("a budget", lambda: rng.choice([*expected])), ("none", lambda: "other"):
            await timed(
                f"open, with {label}",
                lambda pick=pick: client.open("ask", {"times": 0}, tenant=pick()),
            )


async def main(url: str) -> None:
    async with stoker.AsyncClient(url) as client:
        await requests(client, int(sys.argv[1]) if sys.argv[1:] else 1000)


if __name__ == "__main__":
    costs_of_a_step()
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "app.py").write_text(APP)
        command = [sys.executable, "-um", "stoker", "up", "app.py", "--port", "0"]
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                lines = (re.search(r"Ready at (\S+)\. ", line) for line in cluster.stdout)
                asyncio.run(main(next(filter(None, lines))[1]))
            finally:
                cluster.terminate()
