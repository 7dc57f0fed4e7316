"""No command that was meant for a lost shell runs in a new one, however the shell is lost."""

import asyncio
import contextlib

from audit.probes.founding import founded
from audit.probes.operations import emptied

ENTER, WIPE, WHERE = "cd build; X=1", "rm -rf *", "echo $PWD $X"
INSIDE, NOT_RUN = "/workspace/build 1\n", 125


class Terminal:
    def __init__(self, lab):
        self.lab, self.id, self._turns = lab, f"shell{lab.name()}-", 0

    async def open(self):
        await self.lab.open("terminal", self.id, label=self.id)
        await self.type(ENTER)
        return self

    async def type(self, *commands, allow=False):
        """Only the first command can allow a new shell."""
        self._turns += 1
        await self.lab.send(self.id, [[each, allow and not n] for n, each in enumerate(commands)])
        return (await self.lab.events(self.id, self._turns))[-1]

    def holder(self):
        instance = self.lab.noted(self.id, "begin")[-1]["instance"]
        return self.lab.machine.nodes[instance.removesuffix("-i")]

    async def check_lost(self, how, first=None):
        turns = [first or await self.type(WIPE, WIPE, WIPE), await self.type(WIPE)]
        codes = [each["exit_code"] for turn in turns for each in turn["outputs"][-3:]]
        got = codes, turns[0]["outputs"][0]["restarted"], turns[1]["files"]
        self.lab.expect(f"nothing runs {how}", got, ([NOT_RUN] * 4, True, ["build", "source"]))
        turn = await self.type(ENTER, WHERE, allow=True)
        self.lab.expect("  until a call allows it", turn["outputs"][1]["text"], INSIDE)


async def lost_shells(lab):
    async with founded(lab, app="audit.probes.terminals:app"):
        user = await Terminal(lab).open()
        for ending in "exit 3", "kill -9 $$", "set -e; false", "while :; do sleep 9 & done":
            await user.check_lost(f"behind `{ending}`", await user.type(ending, WIPE, WIPE, WIPE))
        for host in lab.nodes("host"):
            async with host.down():
                text = (await user.type(WHERE))["outputs"][0]["text"]
                lab.expect(f"the shell outlives {host.name}", text, INSIDE)
            await lab.wire.ready()
        for how, fault in _faults(lab).items():
            async with fault(user.holder()):
                await user.check_lost(f"once its sandbox {how}")
            await asyncio.sleep(5)
            if how != "is drained":  # A drain lets the running command finish.
                await _in_a_command(lab, user, how, fault)
        await user.type("exit")
        await lab.restart("host", "sandbox")
        codes = [each["exit_code"] for each in (await user.type(WIPE, WIPE))["outputs"]]
        lab.expect("the refusal outlives every host and sandbox", codes, [NOT_RUN] * 2)
        await user.type(ENTER, allow=True)
        file = lab.plan.folder / lab.name()
        lab.expect("a backup ends", (await lab.command("backup", lab.plan.config, file))[0], 0)
        async with emptied(lab):
            lab.expect("it restores", (await lab.command("restore", lab.plan.config, file))[0], 0)
        await user.check_lost("after a restore")


async def _in_a_command(lab, user, how, fault):
    count = len(lab.noted(user.id))
    typing = asyncio.create_task(user.type(f"sleep 20; {WIPE}", WIPE, WIPE))
    await lab.until(lambda: len(lab.noted(user.id)) > count)
    await asyncio.sleep(1)
    async with fault(user.holder()):
        await user.check_lost(f"if its sandbox {how} in a command", await typing)
    await asyncio.sleep(5)


def _faults(lab):
    @contextlib.asynccontextmanager
    async def drained(node):
        async def is_empty():
            return (await lab.call("PUT", path, tenant="operator")).body["remaining"] == 0

        path = f"/v1/drains/{node.name}"
        await lab.until(is_empty)
        yield
        await lab.call("DELETE", path, tenant="operator")

    return {
        "is killed": lambda node: node.down(),
        "is paused": lambda node: node.paused(),
        "loses its workers": lambda node: contextlib.nullcontext(node.kill_children()),
        "is drained": drained,
    }


PROBES = [lost_shells]
