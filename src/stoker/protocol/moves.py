"""Messages between local controllers that move a queued step."""

from stoker.protocol.steps import Run, Wire


class Offer(Wire):
    source: str
    target: str
    move: int
    run: Run


class Answer(Wire):
    source: str
    target: str
    key: str
    move: int
    accepted: bool
