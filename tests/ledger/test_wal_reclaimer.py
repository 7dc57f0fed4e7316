import contextlib
import os

import psutil
import pytest

from stoker.ledger.supervisor.wal_reclaimer import STEP_BYTES_MIN, WalReclaimer

SIZE = 3 * STEP_BYTES_MIN


@pytest.fixture
def wal(tmp_path):
    folder = tmp_path / "member" / "wal"
    folder.mkdir(parents=True)
    for name in "012":
        with (folder / f"{name}.wal").open("wb") as file:
            file.truncate(SIZE)
    return folder


@pytest.fixture
def wal_reclaimer(tmp_path, wal):
    with contextlib.closing(WalReclaimer(tmp_path)) as wal_reclaimer:
        wal_reclaimer.step()
        yield wal_reclaimer


def test_a_deleted_segment_goes_in_steps(wal, wal_reclaimer):
    with (wal / "0.wal").open("rb") as file:
        (wal / "0.wal").unlink()
        descriptors = psutil.Process().num_fds()
        for left in (2, 1):
            wal_reclaimer.step()
            assert os.fstat(file.fileno()).st_size == left * STEP_BYTES_MIN
        wal_reclaimer.step()
        assert psutil.Process().num_fds() < descriptors
    assert [path.stat().st_size for path in wal.iterdir()] == [SIZE, SIZE]


def test_a_segment_that_has_any_name_is_left_whole(tmp_path, wal, wal_reclaimer):
    (wal / "0.wal").rename(tmp_path / "moved")
    (tmp_path / "linked").hardlink_to(wal / "1.wal")
    (wal / "1.wal").unlink()
    wal_reclaimer.step()
    for path in (tmp_path / "moved", tmp_path / "linked", wal / "2.wal"):
        assert path.stat().st_size == SIZE
