"""Makes simulated model servers and sandboxes slow, and tells the runtime nothing."""

import asyncio
from collections.abc import Callable

from stoker.bench.kit import Setup, model_name, sandbox_name
from stoker.bench.planning.layout import PlannedFault
from stoker.standins.core import EngineCore

FACTOR = 5.0


async def slow(
    fault: PlannedFault, core_of: Callable[[int], EngineCore], setup: Setup, for_s: float | None
) -> list[str]:
    """Returns the victims once it is undone. With no `for_s`, only cancelling ends it."""
    sandboxes = [sandbox_name(index) for index in fault.sandboxes]

    def stretch(factor: float) -> None:
        for index in fault.models:
            core_of(index).slow_down(factor)
        for name in sandboxes:
            setup.slow_sandboxes[name] = setup.slow_sandboxes.get(name, 1.0) * factor

    stretch(FACTOR)
    await (asyncio.Event().wait() if for_s is None else asyncio.sleep(for_s))
    stretch(1 / FACTOR)
    return [*map(model_name, fault.models), *sandboxes]
