"""A run from start to end: load and faults, a time to finish, a blackout, and a last reading."""

import asyncio
import contextlib
import os

from audit.growth import Operator
from audit.machine import Machine, sleep_until
from audit.record import FOLDER_VARIABLE, note, now
from audit.users import FINISH_S, Users
from audit.wire import Wire

BOOT_S = 120


@contextlib.asynccontextmanager
async def beside(coroutine):
    async with asyncio.TaskGroup() as group:
        task = group.create_task(coroutine)
        yield
        task.cancel()


def open_wire(plan):
    records = plan.folder / "records"
    records.mkdir(exist_ok=True)
    os.environ[FOLDER_VARIABLE] = str(records)
    return contextlib.aclosing(Wire(plan))


async def on_one_machine(plan, network):
    async with open_wire(plan) as wire:
        machine, users = Machine(plan, 0, wire, network), Users(plan, wire)
        operator = Operator(plan, wire, machine) if plan.profile == "growing" else None
        ready = asyncio.create_task(operator.found() if operator else wire.ready())
        async with beside(machine.keep()):
            await asyncio.wait_for(ready, BOOT_S)
            start = now()
            note("run", ledgers=plan.ledgers, profile=plan.profile)
            harm = asyncio.create_task(machine.harm(start))
            async with beside(operator.meddle()) if operator else contextlib.nullcontext():
                await users.work(start)
            machine.mend()
            await asyncio.wait_for(harm, FINISH_S)
            if operator:
                await operator.retire()
            async with operator.without(0) if operator else contextlib.nullcontext():
                async with machine.down(machine.nodes.values()):
                    note("blackout")
                await users.read_back()


def _blackout_at(plan, start):
    return start + plan.seconds + FINISH_S + 2


async def one_of_several(plan, index, start):
    """Machines share no channel: the plan and the time `start` are all that they agree on."""
    async with open_wire(plan) as wire:
        machine, blackout = Machine(plan, index, wire), _blackout_at(plan, start)
        async with beside(machine.keep()):
            if now() < blackout:
                async with beside(machine.harm(start)):
                    await sleep_until(blackout - 1)
                    machine.mend()
                    await asyncio.sleep(1)
                async with machine.down(machine.nodes.values()):
                    await asyncio.sleep(2)
            await asyncio.sleep(2 * FINISH_S)


async def users_of_several(plan, start):
    async with open_wire(plan) as wire:
        users = Users(plan, wire)
        await asyncio.sleep(start - now())
        note("run", ledgers=plan.ledgers, profile=plan.profile)
        await users.work(start)
        await asyncio.sleep(_blackout_at(plan, start) + 1 - now())
        note("blackout")
        await users.read_back()
