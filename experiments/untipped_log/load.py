"""What the log in frames would cost with no tips, beside the one that is built.

    python experiments/untipped_log/load.py frames --faults starved

It takes the arguments of `benchmarks/log_load.py`, and applies to the commit that added it. A
round counts once a majority has synced its frame. etcd hears only of rounds with other writes, and
of every fiftieth frame, so that members can drop old ones.

IT IS NOT SAFE, and only gives that design's best case. A deposed host could still confirm a step.
The real thing must fence the log on a majority of the members, and agree on its last frame, which
makes them a second arbiter. See journal/log-in-frames.md.
"""

import sys
from pathlib import Path

from stoker.host.storage.frame_writer import FrameWriter
from stoker.ledger.frame_keys import open_put, tip_put
from stoker.ledger.interface import Guard
from stoker.ledger.retry import with_retries

FRAMES_A_TIP = 50
BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
tips = {}


async def move_tip_if_needed(self, log, number, guards, writes):
    if writes or number >= tips.get(log.name, 0) + FRAMES_A_TIP:
        tips[log.name], is_open = number, Guard(*open_put(log.name))
        puts = [tip_put(log.name, number), *writes]
        return (await with_retries(lambda: self._ledger.txn([is_open, *guards], puts))).ok
    return True


FrameWriter._move_tip = move_tip_if_needed  # The writers' processes import this file too.

if __name__ == "__main__":
    sys.path.insert(0, str(BENCHMARKS))
    import log_load

    log_load.run()
