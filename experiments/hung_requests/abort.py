"""Aborts a silent request and sends it again, with a limit that doubles, in place of copying it.

Simulated. Run from the repository's root: python -m experiments.hung_requests.abort
"""

import asyncio
from functools import partial
from math import inf
from unittest.mock import patch

from stoker.control.driver import EngineDriver
from tests.control.test_stalls import on_fleet


def abort_and_resend(driver, request, controller, now):
    request.reply.cancel()
    request.reply = asyncio.ensure_future(driver.engine.complete(request.completion))
    request.reply.add_done_callback(partial(driver._on_reply, request.run))
    request.silence.copies, request.silence.copied_s = request.silence.copies + 1, now


async def measure(seconds, hangs, fleet):
    fleet[0].takes = lambda _: inf if len(fleet.requests) <= hangs else seconds
    _, took = await fleet.ask()
    print(f"  needs {seconds:5} s, hangs {hangs}: {took:4.0f} s, {len(fleet.requests)} requests")


def main():
    for name, copy in (("copy", EngineDriver._copy), ("abort", abort_and_resend)):
        print(name)
        with patch.object(EngineDriver, "_copy", copy):
            for case in ((0.3, 1), (45, 1), (45, 0), (150, 0), (600, 0)):
                on_fleet(1, partial(measure, *case))


if __name__ == "__main__":
    main()
