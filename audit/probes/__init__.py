"""The docs' claims that random faults do not reach, each tried on purpose."""

import asyncio
import traceback

from audit.machine import Machine
from audit.probes import (
    agents,
    blobs,
    books,
    cells,
    checkpoints,
    client,
    door,
    drafts,
    files,
    frames,
    frameworks,
    guards,
    large,
    ledger,
    neighbours,
    onebox,
    operations,
    questions,
    reuse,
    shells,
    silence,
    space,
    storms,
    talks,
    visitors,
    workflows,
)
from audit.probes.lab import Lab
from audit.record import note
from audit.runs import BOOT_S, beside, open_wire

_MODULES = (
    ledger,
    frames,
    blobs,
    space,
    guards,
    visitors,
    client,
    door,
    neighbours,
    workflows,
    operations,
    storms,
    onebox,
    drafts,
    silence,
    agents,
    reuse,
    large,
    files,
    checkpoints,
    shells,
    questions,
    books,
    talks,
    cells,
    frameworks,
)
PROBES = {probe.__name__: probe for module in _MODULES for probe in module.PROBES}
PROBE_S = 1500


async def run(plan, network, names):
    """Prints each claim, and returns whether each held."""
    async with open_wire(plan) as wire:
        lab = Lab(plan, wire, Machine(plan, 0, wire, network))
        note("run", ledgers=plan.ledgers, profile="probes")
        async with beside(lab.machine.keep()):
            for name in names:
                print(name, flush=True)
                try:
                    await asyncio.wait_for(wire.ready(), BOOT_S)
                    await asyncio.wait_for(PROBES[name](lab), PROBE_S)
                except Exception:
                    lab.expect("the probe finishes", traceback.format_exc(-3), None)
        return lab.held
