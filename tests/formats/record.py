"""Records the newest format's fixtures, in place of any that it has.

python -m tests.formats.record

A released format's fixtures are evidence of what users hold, so they are never recorded again.
Raise `RELEASED` with each release, and `FORMAT` with the first stored change after it.
"""

import json
import sys
import tempfile

from stoker import sim
from stoker.gateway.agent import app as gateway_app
from stoker.protocol.stored import FORMAT
from tests.formats import test_long_lived_sessions as long_lived
from tests.formats.app import app
from tests.formats.test_old_ledgers import FOLDER, fill_gateway, fill_ledger, record
from tests.formats.test_old_snapshots import CLASSES, two_calls

RELEASED = 6


def record_snapshots():
    states = {name: two_calls(name)[1] for name in CLASSES}
    found = {k: {"snapshot": v, "answers": two_calls(k, v)[0]} for k, v in states.items()}
    (FOLDER / f"snapshots-{FORMAT}.json").write_text(json.dumps(found, indent=1) + "\n")


if __name__ == "__main__":
    if FORMAT <= RELEASED:
        sys.exit(f"format {FORMAT} has been released, so its fixtures must stay as they are")
    sim.run(record(f"ledger-{FORMAT}.json", app, fill_ledger))
    sim.run(record(f"gateway-{FORMAT}.json", gateway_app, fill_gateway))
    record_snapshots()
    for log in "keys", "frames":
        with tempfile.TemporaryDirectory() as folder:
            sim.run(long_lived.record(f"disks-{log}-{FORMAT}.json", folder, log == "frames"))
