"""Copies of Stoker with a safeguard taken out, to show that the audit notices, or in a hurry."""

import os
import shutil
from pathlib import Path

import stoker
from stoker.ledger.binary import find_etcd

_BARRIER = "await self._barrier(manager.shard, naming.key_of(manager.shard, request))"
EDITS = {
    "fence": [
        ("host/storage/committer.py", ".txn(guards, writes)", ".txn([], writes)"),
        ("host/storage/frame_writer.py", ".txn(guards, [tip", ".txn([], [tip"),
    ],
    "log-closing": [("ledger/frame_keys.py", "sorted(set(owners)) if owner]", "()]")],
    "frame-sync": [("frames/journal.py", "data)\n        self._files.sync(number)", "data)")],
    "moved-log": [("host/storage/records.py", 'b"deleted", b"log", ', 'b"deleted", ')],
    "take-fence": [("host/shards/heads.py", ".txn(guards, puts", ".txn([], puts")],
    "owner-versions": [("host/shards/heads.py", "puts + new_versions(new.items())", "puts")],
    "early-listing": [("host/serving/overview.py", "await ownership.prove(LIST_WAIT_S)", "[True]")],
    "blobs-first": [
        (
            "host/storage/spilling.py",
            "await blobs.put(parts)",
            "asyncio.create_task(blobs.put(parts))",
        )
    ],
    "chunks-first": [
        (
            "host/shards/compaction.py",
            "await self._blobs.put_chunks(unsent, can_wait)",
            "asyncio.create_task(self._blobs.put_chunks(unsent, can_wait))",
        )
    ],
    "blobs-under-way": [("host/storage/blobs.py", " - self._under_way", "")],
    "blob-epochs": [("host/storage/blobs.py", " and int(found[1]) <= self._epoch", "")],
    "file-rollback": [
        (
            "workspace/directory.py",
            "self._differing() |",
            "(set() if self._tree.stamps else self._differing()) |",
        )
    ],
    "groups": [("api/grants.py", "group_of(id) == self.group if", "True if")],
    "links": [("host/files/borrowing.py", "await self._make_links(names, found)", "pass")],
    "clone-times": [
        ("workspace/cloning.py", "divmod(item.mtime_ns,", "divmod(item.mtime_ns & ~1,")
    ],
    "link-tenants": [
        ("host/files/borrowing.py", "session.tenant, source.name", "None, source.name")
    ],
    "files-under-way": [("host/shards/compaction.py", "self._files_under_way(suspects)", "set()")],
    "early-ack": [
        (
            "host/serving/service.py",
            "await self._barrier(shard, session.id)\n        if isinstance",
            "if isinstance",
        )
    ],
    "early-refusal": [("host/serving/service.py", f"{_BARRIER}\n            raise\n", "raise\n")],
    "early-page": [("host/serving/service.py", "shard.log.applied >= fresh_seq and ", "")],
    "message-ids": [("host/storage/history.py", "self.message_ids[message_id] = digest", "pass")],
    "lease": [
        ("limits.py", "LEASE_S = 3.5", "LEASE_S = 60.0"),
        ("limits.py", "LEASE_WAIT_S = 4.0", "LEASE_WAIT_S = 0.0"),
    ],
    "every-promise": [("sandbox/grace.py", "return min(host.promise", "return max(host.promise")],
    "state": [("sandbox/state.py", "target.state_version != held.version", "not held.present")],
    "chat-digest": [
        ("control/chats.py", " or len(base.transcript.messages) > prompt.base_count:", ":")
    ],
    "early-end": [("workflow/replay/run.py", "elif not pending.open and not", "elif not")],
    "late-cancel": [("host/core/agents.py", "if future.cancels > child.last_cancel:", "if False:")],
    "unhandled": [("workflow/calls.py", "\nLOOP_RULES = ", "\nLOOP_RULES = 1  # ")],
    "whole-replies": [
        ("engines/endings.py", "if meaning in _KEPT:", "if meaning in (*_KEPT, ABORT):")
    ],
    "saved-state": [
        (
            "workflow/objects/lifecycle.py",
            "            held.state = state\n",
            "            held.state = held.state or state\n",
        )
    ],
    "tenants": [("host/serving/service.py", "request.tenant not in (None, found.tenant)", "False")],
    "blob-majority": [("blobs/quorum.py", "len(members) // 2 + 1", "1")],
    "blob-sync": [("blobs/batch.py", "files.sync(draft)", "pass")],
    "blob-folder-sync": [("blobs/batch.py", "files.sync(folder)", "pass")],
    "blob-root-sync": [("blobs/store.py", 'files.sync("")', "pass")],
    "blob-next-member": [("blobs/quorum.py", "self._members[::-1]", "self._members[:1]")],
    "blob-checksum": [("blobs/names.py", "return name.endswith(", "return True or name.endswith(")],
    "blob-catch-up": [("blobs/server.py", "wanted := await self._compare(peer)", "wanted")],
    "blob-link-check": [("blobs/store.py", "if mark in self._checked or", "if True or")],
    "blob-link-majority": [("blobs/quorum.py", "Link(some))).names:", "Link(some))).error:")],
    "blob-scrub": [("blobs/server.py", "self._keep_scrubbing, ", "")],
    "blob-own-log": [("blobs/quorum.py", "await self._settle(member.name, patient)", "pass")],
    "blob-deletes": [("blobs/server.py", "store.erase, now - KEEP_S", "store.erase, -1")],
    "billed-mark": [("host/shards/contents.py", "seq > self._billed and ", "")],
    "prompt-names": [("workflow/prompts.py", "= use, was\n", "= use, text\n")],
    "lost-shells": [
        (
            "workspace/ready.py",
            "if self._has_shell and not is_there",
            "if False",
        )
    ],
    "shell-refusals": [
        (
            "workspace/ready.py",
            "self._lost_shell = False\n",
            "self._lost_shell = False; self._shell_changed &= self._has_shell; "
            "self._held_back = ()\n",
        )
    ],
    "lost-cell": [
        ("cluster/data/admission.py", "if (founded or cell in atlas.cards) and", "if False and"),
        (
            "host/operations/service.py",
            "if isinstance(part, StokerError):",
            "if False:",
        ),
    ],
    "supervisor": [
        (
            "ledger/supervisor/shell.py",
            "word = self._folder.override() if",
            "word = StartMode.RESUME if",
        )
    ],
}
_THRESHOLDS = {
    "host/shards/manager.py": {
        "COMPACT_EVERY_S": 2.0,
        "EVICT_AFTER_S": 1.0,
        "SLICE_BYTES": 2000,
        "SWEEP_EVERY_S": 2.0,
    },
    "host/storage/log.py": {"SPILL_BYTES": 1000},
    "host/storage/chunks.py": {"INLINE_BYTES_MAX": 400},
    "host/shards/recovery.py": {"SLICE_BYTES": 10_000, "SLICE_GAP_S": 0.05, "READ_SESSIONS": 1},
    "host/shards/compaction.py": {"TRIM_KEYS": 10, "CHUNKS_MAX": 4},
    "host/shards/owned.py": {"PACED_SESSIONS_MIN": 2, "UNLOAD_SESSIONS": 1, "UNLOAD_GAP_S": 0.3},
    "host/storage/queues.py": {"RECORD_COST_MIN": 16_000},
    "host/core/sessions.py": {"CALLS_AT_ONCE": 2},
    "host/core/agents.py": {"LAUNCHES_MAX": 2},
    "host/core/timelines.py": {"STORE_AFTER_S": 0.2},
    "host/core/calls.py": {"STEPS_BEYOND_SLOTS": 2},
    "host/core/proposals.py": {"UNSETTLED_BYTES_MAX": 4000},
    "host/shards/reconciler.py": {"STEPS_A_SYNC": 8, "SLICE_KEYS": 2},
    "host/execution/incidents.py": {"TENANT_SUSPECT_S": 1.0, "SEVERE_SUSPECT_S": 2.0},
    "sandbox/worker/pace.py": {"CROWD": 2},
}
HURRY = [
    (file, f"\n{name} = ", f"\n{name} = {value}  # ")
    for file, values in _THRESHOLDS.items()
    for name, value in values.items()
]
"""Takes a small, short run down the paths that otherwise need a large or a long one."""


def _sleep_before(file, line, seconds):
    indent = line[: len(line) - len(line.lstrip())]
    return file, f"\n{line}", f"\n{indent}await __import__('asyncio').sleep({seconds})\n{line}"


ERASE = [
    ("blobs/interface.py", "\nKEEP_S = ", "\nKEEP_S = 0.1  # "),
    ("blobs/server.py", "\n_ERASE_EVERY_S = ", "\n_ERASE_EVERY_S = 0.2  # "),
]
"""Members erase what is deleted at once, so that a wrong deletion shows."""
DAWDLE = [
    _sleep_before("host/storage/blobs.py", "            await (self._batched if can_wait", 2),
    _sleep_before("host/storage/spilling.py", "                    log.on_spilled(", 0.7),
    _sleep_before("host/storage/blobs.py", "        listed = await", 2),
    (
        "host/shards/owned.py",
        "self._tasks.pop(number).cancel()",
        "self._rt.clock.call_later(3, self._tasks.pop(number).cancel)",
    ),
    *ERASE,
]
"""Makes seconds of the moments around a blob's write, and of a deposed host's last sweep."""


_installed = []


def changed(edits, source):
    """Makes the folder `source`, which holds a changed copy."""
    copy = source / "stoker"
    shutil.copytree(Path(stoker.__file__).parent, copy)
    for file, old, new in [*_installed, *edits]:
        text = (copy / file).read_text()
        assert old in text, f"{file} has changed: it no longer has {old!r}"
        (copy / file).write_text(text.replace(old, new))
    return str(source)


def install(edits, folder):
    """The nodes that this process starts from now on run a changed copy."""
    os.environ["STOKER_ETCD"] = find_etcd()
    paths = [changed(edits, folder / "sabotaged"), os.environ.get("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    _installed.extend(edits)  # A probe's own copies must lack the safeguard too.
