"""Makes a host evict idle sessions at once, and note the bytes that each session stores and sends.

`waking.py` puts this folder on the hosts' `PYTHONPATH`.
"""

import os

from stoker.host.core.dispatch import Dispatch
from stoker.host.core.proposals import Proposals
from stoker.host.shards import manager
from stoker.host.storage import packing
from stoker.host.storage.blobs import ShardBlobs
from stoker.host.storage.log import is_large

manager.EVICT_AFTER_S = manager.COMPACT_EVERY_S = 0.3
NOTES = os.open(os.environ["NOTES"], os.O_WRONLY | os.O_APPEND | os.O_CREAT)


def note(uid, kind, size):
    os.write(NOTES, f"{uid.rpartition('~')[0].rpartition('/')[2]} {kind} {size}\n".encode())


def after(cls, name, then):
    inner = getattr(cls, name)

    def outer(self, *args, **options):
        then(result := inner(self, *args, **options), *args)
        return result

    setattr(cls, name, outer)


def proposed(_, session, record):
    """Each is compressed alone, which overstates the log. A large one is counted as a blob."""
    if not is_large(record):
        note(session.uid, "log", len(packing.pack(record)))


def prompted(delta, step, *_):
    note(step.session.uid, "sent", sum(map(len, delta.messages)))


after(Proposals, "propose", proposed)
after(ShardBlobs, "name", lambda _, uid, data: note(uid, "blobs", len(data)))
after(Dispatch, "_prompt", prompted)
