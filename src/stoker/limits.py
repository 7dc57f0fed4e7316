"""Stated limits and the timings that safety rests on."""

MIB = 1 << 20

VALUE_BYTES_MAX = 16 * MIB
"""One encoded argument list, result, message, event or state snapshot."""
CHAT_BYTES_MAX = 32 * MIB
PASSED_CHATS_BYTES_MAX = 64 * MIB
"""The limit on all the chats among one agent's arguments."""
RESTART_BYTES_MAX = 48 * MIB
"""The limit on a restart's other arguments, which may hold a framework's history."""
SESSION_BYTES_MAX = 256 * MIB
"""A session's live journals, events and unread messages together. A full session has as much again
in reserve, to read files, emit and restart."""
RESERVE_MESSAGE_BYTES_MAX = 64 << 10
"""A full session still takes messages of this size, until half of its reserve is spent."""
GATEWAY_REPLY_BYTES_MAX = 256 * MIB
"""A gateway session keeps this much of its newest events, and may be larger by as much."""
DIRECTORY_BYTES_MAX, DIRECTORY_FILES_MAX = 16 << 30, 500_000
"""The most that a class may allow its durable directory, and the most files and folders in one."""
SESSION_BLOBS_MAX = 4096
"""Of all a session's durable directories. Its row lists them."""
CHECKPOINTS_MAX = 1000
"""That one session keeps at a time, with its files by reference."""
UPLOAD_BYTES_MAX = 2 << 30
"""One uploaded file."""
FRAME_BYTES_MAX = 64 * MIB
DIRECT_REQUEST_BYTES_MAX = FRAME_BYTES_MAX - 2 * MIB
"""A gateway request, which goes to its model's node in one frame."""
CHAT_FILES_BYTES_MAX = 96 * MIB
"""All the files that one request to a model names."""
CALL_FILES_MAX, CALL_FILES_BYTES_MAX = 100, 30 * MIB
"""The files that one call of a tool may save, and the bytes that it may save or read."""
PENDING_CALLS_MAX = 10_000
"""Unsettled calls of one agent."""
AGENT_DEPTH_MAX = 32
LABELS_BYTES_MAX = 1024
"""A session's labels as JSON. Its host keeps them in memory for as long as it is stored."""
GROUP_WORKING_MAX = 100
"""A group's sessions all have one host, which it must not swamp."""
INBOX_MESSAGES_MAX = 1_000
OPEN_QUESTIONS_MAX = 100
NAME_CHARS_MAX = 128
"""Session ids, message ids and tenants."""
RETRY_AFTER_MAX_S = 60.0
PASSED_S = 30.0
"""A refused session takes turns with those that first asked this much later, room or not."""

LEASE_S = 3.5
"""A sandbox may serve its sessions for this long after it *sent* a read of its revocations."""
LEASE_WAIT_S = 4.0
"""A host waits this long after a revocation commits. The margin covers clock rates and a kill."""
RIGHTS_LEASE_S = 0.4
"""A host pushes live text for this long after it began a read of the tenants' tokens."""
SILENCE_S = 1.25
"""A node that has been silent for this long is treated as lost. A wrong guess only costs time."""
