"""Other frameworks' agents, with parallel tools, through faults and reworded instructions."""

import asyncio
import random

from audit.probes.founding import founded
from audit.record import label_of

AGENTS = ("in_langgraph", "in_openai_agents", "in_pydantic_ai")
STORM_S = 60


async def frameworks_in_a_storm(lab):
    answers = {}

    async def turn(id):
        number, path = len(answers[id]), f"/v1/sessions/{id}/events"
        random.choice(lab.nodes("host")).variables["AUDIT_WORD"] = random.choice(["ask", "say"])
        await lab.send(id, f"ask {id}/{number}", f"m{number}")
        while not (page := (await lab.call("GET", f"{path}?after={number}&wait_s=5")).body)[
            "events"
        ]:
            assert page["status"]["state"] in ("working", "waiting"), page
        answers[id].append(page["events"][0]["value"].split())

    async def talk(id, storm):
        while not storm.done():
            await asyncio.gather(turn(id), asyncio.sleep(1))

    def wrong_prompts(id):
        """An answer is a new value, and then those of its two tools."""
        for asked in lab.noted(f"{id}/", "asked"):
            number = int(label_of(asked["value"]).split("/")[1])
            earlier = [it for answer in answers[id][:number] for it in (*answer[1:], *answer)]
            if asked["inputs"] not in (earlier, earlier + answers[id][number][1:]):
                yield asked

    async def steps():
        rows = (await lab.call("GET", "/v1/usage")).body["rows"]
        return {row["pool"]: row["steps"] for row in rows}

    async with founded(lab, app="audit.probes.framed:app"):
        answers |= {await lab.open(agent, history=[]): [] for agent in 2 * AGENTS}
        async with lab.storm(STORM_S, "thinkers") as storm:
            await asyncio.wait_for(asyncio.gather(*(talk(id, storm) for id in answers)), 300)
        await lab.restart("host")
        await asyncio.gather(*map(turn, answers))
        turns = sum(map(len, answers.values()))
        wrong = [asked for id in answers for asked in wrong_prompts(id)]
        lab.expect(f"in {turns} turns, each prompt has just what was committed", wrong[:1], [])
        wanted = {"mock": 2 * turns, "sandbox": 2 * turns}

        async def agree():
            return await steps() == wanted

        await lab.until(agree, 30)
        lab.expect("no finished call is made again", await steps(), wanted)


PROBES = [frameworks_in_a_storm]
