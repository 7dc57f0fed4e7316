import asyncio

from msgspec import Struct

import stoker

app = stoker.App("real")
model = app.model("small", temperature=0)

SYSTEM = "You are a helpful assistant who answers in one short sentence."


class Verdict(Struct):
    good: bool


class Work(Struct):
    answers: list[str]
    prompt_tokens: list[int]
    cached_tokens: list[int]


@app.agent
async def researcher(country: str) -> Work:
    chat, work = model.chat(SYSTEM, max_tokens=16), Work([], [], [])
    for question in (f"What is the capital of {country}?", "Name a river there.", "And a dish?"):
        call = chat.ask(question)
        work.answers.append(await call)
        work.prompt_tokens.append(call.timing.prompt_tokens)
        work.cached_tokens.append(call.timing.cached_tokens)
    return work


@app.agent
async def survey(countries: list[str]) -> list[Work]:
    works = await asyncio.gather(*map(researcher, countries))
    verdict = await model.ask("Is Paris in France?", returns=Verdict, max_tokens=64)
    stoker.emit(verdict)
    return works


@app.agent
async def essays(count: int) -> list[str]:
    asks = [model.ask(f"Tell story {n}.", max_tokens=64, ignore_eos=True) for n in range(count)]
    return await asyncio.gather(*asks)


async def outcome(call) -> str:
    try:
        await call
    except stoker.CallFailed as failure:
        return failure.kind
    return "given"


@app.agent
async def limits(context_tokens: int) -> dict[str, str]:
    nearly_full = "word " * (context_tokens - 50)
    calls = {
        "cut as asked": model.ask("Tell a story.", max_tokens=4, ignore_eos=True),
        "cut by the context": model.ask(nearly_full, ignore_eos=True),
        "no room": model.ask(nearly_full, max_tokens=200, ignore_eos=True),
        "cut value": model.ask("Is Paris in France?", returns=Verdict, max_tokens=2),
        "too long": model.ask(nearly_full * 2, max_tokens=4),
        "bad option": model.ask("Hello.", max_tokens=4, tool_choice="sometimes"),
    }
    return {name: await outcome(call) for name, call in calls.items()}
