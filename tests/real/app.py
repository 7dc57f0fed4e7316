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
    asks = [model.ask(f"Tell story {n}.", max_tokens=96, ignore_eos=True) for n in range(count)]
    return await asyncio.gather(*asks)
