"""No record can take a commit past the ledger's limit, whichever of its fields is large."""

from random import Random

import pytest

from stoker.host.storage import chunks
from stoker.host.storage import records as r
from stoker.host.storage.log import ShardLog, logged_size
from stoker.ledger.interface import check_txn
from stoker.limits import SESSION_BLOBS_MAX
from stoker.protocol.outcomes import OK, Entry, Failure, Holds


def with_files(text):
    labels = (text[at : at + 40] for at in range(0, min(len(text), 40 * SESSION_BLOBS_MAX), 40))
    names = tuple(f"{label}-1-{label[::-1]:0<32.32}" for label in labels)
    return Entry("0", 0, 0, OK, b"", 0, holds=Holds(0, (1,), names))


MAKERS = {
    "value": lambda text: Entry("0", 0, 0, OK, text.encode(), 0),
    "state": lambda text: Entry("0", 0, 0, OK, b"", 0, state=text.encode()),
    "stop": lambda text: Entry("0", 0, 0, OK, b"", 0, stop=text),
    "finish_reason": lambda text: Entry("0", 0, 0, OK, b"", 0, finish_reason=text),
    "files": with_files,
    "opened": lambda text: r.Opened("u", "t", "a", text.encode(), "1", 5, 0),
    "posted": lambda text: r.Posted("m", text.encode()),
    "schema": lambda text: r.EventEmitted("0", 0, 0, 0, b"1", text.encode()),
    "restarted": lambda text: r.Restarted("0", text.encode(), 0, 0),
    "finished": lambda text: r.Finished("done", text.encode(), 0),
    "halted": r.Halted,
    "left": lambda text: r.Left("0", r.LooseEnds(0, (Failure("Error", text),))),
    "answer": lambda text: r.QuestionAnswered(1, text.encode(), 0, 0),
}


@pytest.mark.parametrize("field", MAKERS)
def test_every_commit_fits_and_can_be_read(field):
    rng, log = Random(field), ShardLog(0, r.Head(1, "host", 1), lambda _: None)
    log.on_large = lambda spill: log.on_spilled(spill, ("blob",), 1)
    sizes = [rng.choice([100, 31_000, 33_000, 400_000, 3_000_000]) for _ in range(20)]
    for n, size in enumerate(sizes):
        record = MAKERS[field](rng.randbytes(size // 2).hex())
        log.append((f"s{n}", record), logged_size(record))
    read = 0
    while log.pending:
        commit = log._build(200_000)
        check_txn(commit.guards, commit.writes, ())
        for _, items in chunks.read_log(commit.writes):
            read += sum(isinstance(record, r.Record) for _, record in items)
    assert read == len(sizes)
