"""How an event or a session's result is stored: plain JSON, and then its notes if it has any."""

NOTES_MARK = b"\x1e"
"""JSON never holds this byte, so no value of any age can be mistaken for one with notes."""
ENVELOPE_OPENING = b'{"$stoker":'
"""How an argument or a message begins that has notes."""


def split_output(output: bytes) -> tuple[bytes, bytes]:
    """Its JSON, and that of its notes, which may be empty."""
    json, _, notes = output.partition(NOTES_MARK)
    return json, notes
