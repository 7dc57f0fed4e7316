"""An answer reaches its own question after any fault, and no other question after a restore."""

import asyncio

from audit import sabotage
from audit.probes.founding import founded
from audit.probes.operations import emptied


async def restored_questions(lab):
    async def ask(id, line):
        """Returns the path that answers the session's first question."""
        await lab.send(id, line)
        await lab.events(id, 1)
        [event] = (await lab.call("GET", f"/v1/sessions/{id}/events")).body["events"]
        return f"/v1/sessions/{id}/answers/{event['seq']}?at={event['at']}"

    async def answer(path, value):
        return (await lab.call("PUT", path, value)).status

    async with founded(lab, sabotage.HURRY, "audit.probes.terminals:app"):
        kept, forgetful, file = await lab.open("cautious"), await lab.open("cautious"), lab.name()
        arguments = lab.plan.config, lab.plan.folder / file
        early = await ask(kept, "ls")
        await asyncio.sleep(6)
        await lab.restart("host")
        lab.expect("a backup ends", (await lab.command("backup", *arguments))[0], 0)
        forgotten = await ask(forgetful, "ls")
        async with emptied(lab):
            lab.expect("it restores", (await lab.command("restore", *arguments))[0], 0)
        lab.expect("a question in the backup takes its answer", await answer(early, True), 200)
        lab.expect("  which arrives", await lab.events(kept, 2), ["ls", ["ls", True]])
        later = await ask(forgetful, "rm")
        lab.expect("a forgotten question's answer is refused", await answer(forgotten, True), 409)
        lab.expect("  so is a bare number", await answer(later.partition("?")[0], True), 400)
        lab.expect("the new question takes its own", await answer(later, False), 200)
        lab.expect("  which arrives", await lab.events(forgetful, 2), ["rm", ["rm", False]])
        lab.expect("the forgotten one is still refused", await answer(forgotten, False), 409)


PROBES = [restored_questions]
